# 430. A revoked host kept its units

**How it showed.** A minute after its run had finished elsewhere, a revoked host still held the only licence, and `host drain` never returned.
Found by a tester (a model) of operating.

**Cause.** Only a broker releases a unit, and every broker refuses that host.

**Fix.** A host with no link ends its units once a broker has proven itself and said that its credentials are revoked. Silence ends none, and nor does another refusal, which may rest on one wrong clock.

**Cost.** None.

**Test.** `test_a_revoked_host_ends_its_units` in `tests/host/links/test_returning_fleet.py`.
