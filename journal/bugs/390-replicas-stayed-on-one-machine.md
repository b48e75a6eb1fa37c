# 390. After an override, all replicas stayed on one machine

**How it showed.** Found by a tester (a model) of the operator's tools. Two machines of three were written off, and two new ones added. These held no log 75 s later,
and the death of the third, which ran three brokers, lost 12 finished runs.

**Cause.** Logs were refilled at once from the brokers that were left. A log with its full number of members was never looked at again.

**Fix.** A log whose members share a machine moves as soon as a broker that is up allows a better spread. That also follows a corrected machine name.

**Cost.** Each broker goes through its logs once more whenever another comes up. Not measured.

**Test.** `tests/broker/upkeep/test_membership.py`: `test_logs_that_an_override_left_on_one_machine_spread_over_those_that_are_added`, and the one after it.
