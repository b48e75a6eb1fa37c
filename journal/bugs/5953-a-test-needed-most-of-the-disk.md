# 5953: A test needed about 30 GB of free disk

**Found** by CI, once its machine had only 29 GB free.

**Cause.** The test submits a run that is so long that it stays at 0%, and admission now counts each row twice.

**Fix.** The run is a quarter as long, so it needs half the room that it did before. The assertions are the same. A run of the same length in `tests/cli/customer/test_report.py` is cut likewise.

**Test.** `test_a_waiting_run_with_a_long_name_fits_and_its_cancellation_is_told`.
