# 435. A supplier's malformed first step was put down to another supplier's host

**How it showed.** `tests/trust/test_lying_hosts.py` failed after the fix of 114, before any release had it. Found by the project's own tests.

**Cause.** Step 1 is kept until the opening ends, which another host's message may bring about. An error in it was then noted against that host.

**Fix.** The run says whose message it is taking. It costs nothing.

**Test.** `test_no_lie_harms_another_run_or_the_broker`, whose scripted host now answers step 1 as a real one does.
