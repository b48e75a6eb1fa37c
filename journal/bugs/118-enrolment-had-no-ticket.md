# 118, in part. Enrolment had no ticket

**How it showed.** Found by the directed tests of 0.4.0, as a gap that [late requests](../late-requests.md) admitted; no fleet showed it. A join that its caller had
given up on could take effect later: after the operator had revoked that name, or beside a second try under another name, using the invitation twice.

**Cause.** An enrolment's entry did not say when it was begun, and a key could have any number of names.

**Fix.** A broker notes which revocations it knows as it sends its challenge, before the newcomer can ask. The entry carries those of its name, and
is void if there is one more; a caller who is still there is told to try again. A key joins under one name for each invitation.

**Cost.** A join whose answer was lost must be repeated with the same name, and is told which.

**Test.** The two tests of late enrolments in `tests/broker/directory/test_identities.py`, on simulated brokers.
