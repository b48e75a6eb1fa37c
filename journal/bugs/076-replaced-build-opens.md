# 76. A build that was always closed opened with its successor

**How it showed.** An owner kept an internal build closed, replaced it by one for customers, and opened the model. The customer could
then pin the old build by its hash, read its inner parameters and run it.
Found by the directed tests of 0.4.0.

**Cause.** Policy was by model name, and a replaced version stayed on offer under it.

**Fix.** Each version stores the terms that held when its file was last seen (`host/version.py`), and those hold beside any later policy.
A version takes on new terms only if a look at the folder, begun after they were read, still finds its file. That covers an owner who
opens the model before the successor is ready, or while the host is down. The terms go to the vault with the build, signed. Where they
are missing, as for what earlier releases left there, the build serves only the customers whose runs pin it. A version that an earlier
release left on the shelf keeps the terms that it has at the upgrade, if its file is still there (bug 175).

**Cost.** Runs on a version that was closed as it was replaced stall until its file is put back.

**Not taken.** Fixing the terms when the successor is ready: a broken successor would leave the old build current, and open. Letting every
later narrowing stick: closing a model for a minute would strand the runs on its older versions.

**Test.** `tests/host/models/test_closed_builds.py`.

**Since 0.6.0** [the record of closings](../closing-is-a-record.md) decides which terms hold, in place of hosts' memories, pins and revocations. Its tests are `tests/broker/directory/test_closings.py` and `tests/host/models/test_closed_builds.py`.
