# 655. A late answer to an earlier master raised an error in the next

**How it showed.** Found by the system simulator, at seed 10014, once the fix of 702 had shifted its timing. A broker logged "sent a reading of 0 bytes" as an internal error, and dropped the run for another master to take. It was not seen on a fleet.

**Cause.** The broker had lost a run during its opening, and got it back. A silent host's answer to the first tenure then arrived, before its copy had been resumed, and was taken for the answer to the first question.
An answer of the right size would have been compared with the host's real one later, so no row could be wrong.

**Fix.** An opening ignores the answers of a copy that it has yet to resume.

**Cost.** None.

**Test.** `test_an_answer_to_an_earlier_master_is_none_to_this_one` in `tests/master/test_opening.py`.
