# 651. A lost worker's seat went to a queued run

**How it showed.** Found by a tester (a model) of the fix of 601. With `host_seats = 1` and a queued run, a worker was killed. In 3 of 8 tries the queued run started in its place, and the run under way stalled until another ended. 0.4.0 did the same.

**Cause.** The host granted the freed seat at once, which raced with the master's request for the recovery.

**Fix.** A worker that is killed has its seats kept for its recovery, as 601 does after a cut. [654](654-kept-seats-starved-the-queue.md) has the limits. The tester's script then lost the seat in 0 of 8 tries.

**Cost.** Queued runs of that model wait up to 8 s on that host. This touches only models with `host_seats` or a fixed port.

**Tried by a further tester (a model).** The seat was kept in 7 of 7 tries, against 0 of 10 before the fix. But the 16 s between kills count for the whole host, so the kill of a worker whose model has no seats
uses them up too. To count them by model was not tried.

**What failed.** A simulated test that waited for the stall: the recovery always won there. The test looks at what the host sends.

**Since.** Those timers are gone, as seats are [owned by their runs](../seats.md#one-record). That covers crashes and hangs too.

**Test.** `test_a_lost_workers_seat_is_kept_until_its_master_asks` in `tests/master/test_seats.py`.
