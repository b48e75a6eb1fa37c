# 5357: An inherited plain limit changes its unit (open)

**Found** by the tester of the fixes to scenarios.

**How it shows.** A peak of 200 kW passes a limit of 100 once a variant shows the figure in MW. A pack at -15 °C passes a least value of 0 once a sweep names a model in K. 0.7.0 has the second too.

**Cause.** `read/inherited.py` follows only the units of tables and constants, and a batch's units are compared only for connections.

**Fix.** None yet. Both should cover limits and stops.

**Test.** `test_a_plain_limit_stays_with_its_unit`, which is expected to fail.
