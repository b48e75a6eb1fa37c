# 2681: a broker that died just after certifying a key left it unrecorded (fixed)

**Found by** a review of 7361b0ec. Only its test has shown it, not a fleet.

**How it showed.** A member that did not dial between that renewal and the next `rotate` was locked out.

**Cause.** The broker answers first, and tells the directory within 0.25 s.

**Fix.** A renewed certificate carries the old key's signature of the request. Under a void intermediate it counts if that old key is recorded for the same holder, which the intermediate's thief cannot forge.
A first key counts by its enrolment.

Answering only after the directory has saved the key was not chosen: a command that lasts one round trip would never be renewed.

**Cost.** About 140 bytes of the certificate.

**Test.** `test_a_key_that_a_dying_broker_certified_outlasts_a_rotation`.
