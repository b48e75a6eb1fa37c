# 85. Once a founder was replaced, halts were false or endless

**How it showed.** Found by the directed tests of 0.4.0. Two brokers lost their disks, and were still `data lost` after four overrides that each said "Done." In another cluster,
disks were refilled one at a time, and a later power cut halted all three brokers although nothing was lost.

**Cause.** A merging broker waited for every set of members that it had come across, also those that named the removed founder. So it never stopped counting as one that had forgotten.

**Fix.** It waits only for the sets of the best copies that it has heard of (`Merge._current_sets`). Two emptied brokers that were not founders also never met, as
neither's directory listed the other; brokers now dial those that their peers list (`broker/addresses.py`).

**Cost.** Each heartbeat carries the brokers' addresses.

**Test.** `test_one_override_ends_a_halt` and `test_disks_that_were_refilled_in_turn_raise_no_alarm_at_a_power_cut` in `tests/broker/upkeep/test_membership.py`.
`tests/sim/operations` fails with the old rule planted.
