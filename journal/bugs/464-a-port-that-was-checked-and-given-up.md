# 464. A datagram reaches another run's solver at a port that was checked and given up (open)

**How it shows.** A model checks that a UDP port, which a parameter names, is free. Seconds later it starts its solver there and asks it by `sendto`. Of two runs, one saved the other's values,
and its second computation then failed it. Found by a tester (a model) of the fix of 460, which caused it.

**Cause.** The lock goes with the socket of the check, and a run's datagrams are not watched.

**Open.** The fix stays, as without it a model that takes a free port in each step stalls its whole host. Keeping an instance's first few ports for life was not tried.

**Test.** `test_a_port_that_was_only_checked_stays_its_instances` in `tests/fmi/test_switchboard.py` shows the cause, and is expected to fail.
