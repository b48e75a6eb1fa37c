# 2064: an upgrade step broke the running host

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** The changelog asked for `forward` and `network` in `host.toml` before anything was stopped. A host of 0.5.0 then took no change of policy, and could not restart.

**Cause.** 0.5.0 refuses keys that it does not know.

**Fix.** The edits now come between the stop and the start, and can be prepared in a copy. That costs nothing.

**Test.** `test_no_upgrade_step_gives_a_running_host_a_new_setting` in `tests/test_docs.py`.
