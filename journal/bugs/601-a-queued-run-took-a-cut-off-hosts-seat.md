# 601. After a host was cut off, a queued run took its seat from the run under way

**How it showed.** Two hosts had `host_seats = 1`, both were busy, and a run was queued. One host was cut off for 6 s. Once it was back, the queued run started there, and the run that had had the seat
stalled until another ended, in 3 tries of 3. Found by a tester (a model) of operations. It is a sibling of [525](525-a-queued-run-took-a-restarted-hosts-seat.md).

**Cause.** After 4 s the master gives the silent host's copy up, and asks for a place only every 5 s once it has been declined often. The host came back, was told to end that copy, and granted the seat to its queue at once.

**Fix.** When a host is told to end a copy that has been out of its master's reach, and whose run still has rows to save, it grants queued runs none of its models with `host_seats` for 8 s.
On a fleet the seat was then lost in 0 tries of 3, both in the first computation and in the second. In the simulator it was kept through 120 cuts of 2 to 36 s.

The master could instead keep the silent copy while no other host has a seat. That was not tried: if the host is dead, its run would never join the queue, and later runs would take every seat that came free.

**Cost.** Queued runs of such a model wait up to 8 s on that host, also if the run has gone on elsewhere.

**Test.** `test_a_host_that_was_cut_off_keeps_its_own_seat_for_the_run_that_had_it` in `tests/master/test_seats.py`. Without the fix, 8 of its 18 cases fail.

**Since.** [One record of seats](../seats.md#one-record) has replaced these timers.
