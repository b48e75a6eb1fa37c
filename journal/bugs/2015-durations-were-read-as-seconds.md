# 2015: A workbook's durations were read as seconds

**How it showed.** Under the format `[SS]`, or the built-in format 33 of Japanese and Chinese Excel, a schedule of 30 s was over after 0.35 ms. Found by a review of 7361b0ec with directed tests.

**Cause.** A duration is stored in days. It was left to openpyxl to say which cells are durations. It knows only lower-case brackets, a format's first section, and the Western built-in formats.

**Fix.** `number_formats.py`, which already parses formats, decides for every cell. A format that is a date in some language, or a duration only under a condition, is refused where the cell is used.
So is a plain fraction among durations, which has probably lost its format. The library also rounded durations to milliseconds, so 0.5 ms became 0. Exact multiples of 10 µs are now kept.

**Cost.** It empties one private attribute of openpyxl's workbook. The test of 0.5 ms fails if that stops working.

**Test.** In `tests/scenario/read/tables/test_meant_times.py`, by this bug's number.
