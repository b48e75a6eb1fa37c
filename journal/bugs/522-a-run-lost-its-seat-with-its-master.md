# 522. A run lost its seat if its master went just before its second computation

**How it showed.** With one seat, a run had all its rows and had ended its working copy. Its master died, or handed it over. A queued run got the seat, and the first was `stalled` until that one ended. Found by reading, and then a test.

**Cause.** Only the second copy's reservation kept the seat, and a host dropped the reservations of a broker that had gone.

**Fix.** A host keeps such a reservation in line for 15 s, and lists it with its copies that have no master. The next master releases it, having made its own. A master whose link was broken asks again at once.

**Cost.** A seat may stay unused for 15 s.

**Test.** `test_a_run_keeps_its_seat_through_a_fault_just_before_its_second_computation` in `tests/master/test_seats.py`.
