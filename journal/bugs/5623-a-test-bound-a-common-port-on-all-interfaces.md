# 5623: a test bound a common port on all interfaces

**Fixed.** **Found by** a full CI, once: a broker of `test_the_units_commands_run_a_scenario_from_copied_folders` ended at its start. Its log was not kept.

**Cause.** Each test process has a loopback address of its own, and counts its ports from 4,000. But a `shared_address` is bound on all interfaces, so it clashed with any other process that used that port. Holding those ports on another address fails the test in the same way.

**Fix.** The test has the kernel choose that port, and holds it with a socket that lets the brokers share it.

**Test.** That one, which now passes while those ports are held.
