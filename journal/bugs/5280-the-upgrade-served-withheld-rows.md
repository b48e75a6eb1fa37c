# 5280: The upgrade served rows that 0.6.0 had withheld

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** A replay had contradicted a saved row of a run under way. After the upgrade 5,001 wrong rows were served.

**Cause.** 0.7.0 read the limit only from a run's end, and dropped the fields of a dispute from which 0.6.0 derived it.

**Fix.** The limit is derived when such a record is read, and kept in later ones and in the end. It is lifted only if the run finishes.

**Cost.** Reading rows of an unended run also reads its places. A run that 0.7.0 has already led has lost the evidence.

**Test.** `tests/broker/runs/test_withheld_rows.py`.
