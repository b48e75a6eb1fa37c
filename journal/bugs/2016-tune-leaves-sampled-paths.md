# 2016: A tuned file keeps a sample's relative paths

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** A sweep drew `cycle.file` from two tables. Its tuned copy, in another folder, was refused, or read like-named tables there.

**Cause.** `tune` rewrote the paths of `base`, `cases`, tables and the grid. Samples came later, and were missed.

**Fix.** One walk over dotted names serves the grid and the sample, however the TOML nests them. These five are all the places in which a scenario file names another.

**Cost.** None.

**Test.** `test_a_written_sample_draws_the_same_files`, in `tests/client/tuning/test_what_is_compared.py`.
