# 387: A plain rerun was refused for a doubt that was added later

**How it showed.** A stored run with a constant `posLft` could not be repeated once `ft` counted as an ending. Found by a tester (a model)
of the readers.

**Cause.** Only a plan of edition 0 was taken as it had been read. Any other went through today's guesses about names and titles again.

**Fix.** A plain rerun carries the units that its columns were found to have. Headings, titles and the names of recorded states are not
judged again, and a check that no longer fits does not refuse it.

**Cost.** A rerun repeats a misreading, as it must to give the same bits. `--current-models` and a new submission apply today's rules.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
