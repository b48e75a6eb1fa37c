# 5261: A cluster's folder passed for an archive of 0.6.0

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** `--archive A/cluster-ID` revived deleted runs, dropped every `keep`, and exited with 0.

**Cause.** Such a folder has batches at its top, as 0.6.0's archives do, and those have no marks.

**Fix.** A place with `readme.txt`, `deleted/` or `kept/` at its top is refused.

**Cost.** A copy of that folder must lie in another folder, under its own name.

**Test.** `test_a_clusters_folder_is_not_taken_for_an_archive` in `tests/broker/recover/test_nothing_made_up.py`.
