# 2042: Running units kept an old policy (fixed)

**How it showed.** Images kept coming into the vault after `images = false`. Found by a review of 7361b0ec with directed tests.
A test of each setting then showed five more: a running unit kept its `shared_paths`, `forward` and `network`, went on after `text_bytes` was lowered, and failed on a path that `paths` had since allowed.

**Cause.** The agent had a list of the changes that need a rebuild, with two entries. And `images` and `text_bytes` worked only through a new probe, which a replaced build never gets.

**Fix.** A copy remembers what of the policy was built into it (`fmi/run/leave.py`), and is rebuilt when that differs either way. A new key of `Access` counts unless it is excepted there.
`images`, `shared_paths` and `text_bytes` are read from the policy itself. `images = false` also deletes the images of the groups that it ends.

**Cost.** Such a change costs an open unit a replay. `images = true` rebuilds nothing, as that would cost just the replay that it is meant to spare.
The images of a group that has no copy on that host, as in a paused run, stay until its run ends.

**Tests.** `tests/host/owner/test_policy_changes_fleet.py`.
