# 521. A seat was freed while one of its instance's processes was still dying

**How it showed.** On crowded cores, a control start of [276](276-a-control-start-that-cannot-pass.md) found a lock taken that only an ended instance had held. Found by a test that failed once.
With `seats = 1`, a second computation could likewise meet the first one's licence.

**Cause.** The nursery reported a worker's end once it had sent SIGKILL to its units' processes and programs. A process closes its files only after it has given back its memory.

**Fix.** It reports the end once they are gone. It serves other workers meanwhile.

**Cost.** A process that cannot die, as on a hung disk, keeps its seat.

**Test.** `test_a_seat_is_taken_until_the_program_that_its_model_started_has_ended` in `tests/host/admission/test_seats_fleet.py`.
