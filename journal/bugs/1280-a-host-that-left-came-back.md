# 1280: A host that had left came back at a broker's restart

**Fixed before 0.6.0.** Shown on a fleet, by a tester (a model) of [leaving](../hosts-can-leave.md). Three hosts left. After the brokers restarted, `convoy members` listed them again, and so their names were taken.

**Cause.** A broker reads `issued.pem` as it starts, and records each key that the directory lacks. That is also true of a key that has left.

**Fix.** Such a key is recorded again only if it dials. The broker first catches up, as its directory is still empty when it reads the file.

**Test.** In `tests/broker/upkeep/test_leaving_hosts.py`, by this bug's number.
