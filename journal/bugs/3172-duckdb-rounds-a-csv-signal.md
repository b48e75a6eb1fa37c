# 3172: DuckDB rounds a CSV signal that rests at first

**How it showed.** Found by a tester of the clients. A Float64 was 0 for 30,000 rows, and then 0.4. DuckDB gave its maximum as 0 from the CSV file, and as 0.4 from Parquet.

**Cause.** A whole double is written as `0`. DuckDB guesses an integer from the first rows, and rounds later ones.

**Fix.** None; it is a limit by design. The file has every bit, in the documented form. `sample_size = -1` was tried, gives 0.4, and is now in the manual.

**Cost.** None.

**Test.** None, as the reader does the rounding.

**Other options.** Writing `0.0`, even in the first row alone, changes the bytes of nearly every export, as time begins at 0. A stored run must export the same file after the upgrade (`test_a_finished_run_exports_the_same_files`).
