# 5268: Half a recovery passed for a cluster

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** A repeat into the same archive was asked to choose between two clusters. The wrong one gave some batches, and exit status 0.

**Cause.** Nothing told a finished folder from one that was being filled.

**Fix.** A recovery writes `begun-recovery` first and `ended-recovery` last. A folder with only the first is not read, nor is that of an earlier try into the same output folder.

**Cost.** A half-made folder of 0.7.0 has neither file, and still looks like a cluster.

**Test.** `test_an_interrupted_recoverys_folder_in_an_archive_is_no_source` in `tests/fleet/test_recover.py`.
