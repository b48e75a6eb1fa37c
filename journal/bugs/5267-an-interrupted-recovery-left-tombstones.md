# 5267: An interrupted `recover` left tombstones that later deleted live batches

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** A first try had a trial's store among its sources. Its repeat did not, but shared its folder in the archive.

**Cause.** A repeat kept the first try's identity.

**Fix.** Each try has a new identity, and the stores of one that has not ended are refused as a source.

**Cost.** The first try's folder stays in the archive. The report names it.

**Test.** `test_an_interrupted_recovery_is_no_source_and_its_repeat_starts_afresh` in `tests/fleet/test_recover.py`.
