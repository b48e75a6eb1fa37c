# 2052: `rotate` locked out a member whose key came from a second `deploy`

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** A customer was added with `convoy deploy`, and `issued.pem` was copied to the running brokers. After a rotation, her first command was told to ask for an invitation.

**Cause.** A replaced intermediate counts only for recorded keys, and a broker read `issued.pem` only at its start.

**Fix.** It looks at the file every 2 s, as it does at `authority` (`broker/known_keys.py`). One that is half copied is logged, and read again.

**Cost.** That read, in a thread.

**Test.** `test_a_key_that_was_issued_while_the_broker_ran_outlasts_a_rotation` in `tests/trust/test_changing_keys.py`.
