# 3172: DuckDB rounds a CSV signal that rests at first

**How it showed.** Found by a tester of the clients. A Float64 was 0 for 30,000 rows, and then 0.4. DuckDB gave its maximum as 0 from the CSV file, and as 0.4 from Parquet.

**Cause.** A whole double is written as `0`. DuckDB guesses an integer from the first rows, and rounds later ones.

**Fix.** Every float is written with a point or an exponent. Arrow's writer cannot do that, so the lines are joined from Arrow's own digits. At first this was left as a limit, with `sample_size = -1` in the manual, so that a stored run would export the same bytes after an upgrade.

**Cost.** A CSV file differs from that of 0.7.0 by each `.0`. Writing 2.5 million values, a quarter of them whole, took 0.42 to 0.66 s of CPU, against 0.34 to 0.39, in three tries each on a busy machine.

**Test.** `test_a_whole_float_in_csv_passes_for_no_integer`.
