# 5266: A mistyped `--cluster` recovered nothing, and exited with 0

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** Beside batches of 0.6.0, any text was taken. So was a wrong id beside a right one.

**Cause.** Any cluster might own the early batches, so none was unknown.

**Fix.** Each id must be a store's, a folder's, or that of the early batches' writer or heir.

**Cost.** None.

**Test.** `test_a_cluster_that_no_source_has_is_refused` in `tests/broker/recover/test_nothing_made_up.py`.
