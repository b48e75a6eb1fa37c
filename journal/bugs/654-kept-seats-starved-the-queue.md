# 654. Seats that were kept for a lost worker starved the queue

**How it showed.** Found by a tester (a model) of the fix of [651](651-a-lost-workers-seat-went-to-the-queue.md), which caused it. With `host_seats = 4`, one run crashed in its second computation at every try.
A sound run stayed queued for as long as it was watched, beside three free seats. A sweep with crashing cases took 46 s, for 7.

**Cause.** Each loss shut all the model's seats for 8 s, and a lost copy is tried again within 5.

**Fix.** Only a kill keeps seats, and only once in 16 s on a host, so queued runs get at least half the time. The sweep takes 9 s.

**Cost.** Bug 651 remains for a crash, a hang and a second kill. That stall ends by itself, and this one did not.

**Test.** `test_a_worker_that_is_killed_again_and_again_keeps_no_other_seat` in `tests/master/test_seats.py`. The tester's scripts pass on a fleet.

**Since.** [One record of seats](../seats.md#one-record) has replaced these timers.
