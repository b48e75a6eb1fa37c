# 534. A second computation that met one trouble lost its seat to a queued run

**How it showed.** A run had all its rows, and its second copy failed once to start. A queued run got the seat or the memory, and the first stalled until that one ended. Found by following up a lead, in the simulator.

**Cause.** Only a second copy that was lost was replaced at once. Any other waited for the next tick.

**Fix.** Each is replaced at once, until the third loss stalls the run with the reason. Then its seat may go to others.
Putting the new copy first in the queue kept seats but not memory, which was granted between the `Release` and the `Reserve`. So it is urgent, unless a host has just declined it.

**Cost.** The third try no longer waits 1 s, so a short trouble may show as a stall for a few seconds.

**Test.** `test_a_second_computation_keeps_its_seat_through_one_trouble` in `tests/master/test_seats.py`.
