# 3025: A prompt "t in minutes" was ignored, and "Min 0" was taken for minutes

**How it showed.** The first, on another column, left the times in seconds. The second, as the times' error text, refused a sound file. Found by a tester (a model) of the table readers' fixes.

**Cause.** Since the fix of 2747, prompts elsewhere counted only with a word such as "time", and error texts counted too.

**Fix.** A prompt also counts if it says "t" or "column". "Min" before a number and "max" is no unit, unless it follows "in" or a number.

**Cost.** Such a prompt about another column needs `time_unit`. One that names the times in yet other words is still taken to speak of its own cells.

**Test.** In `tests/scenario/read/tables/test_prompts.py`, by this bug's number.
