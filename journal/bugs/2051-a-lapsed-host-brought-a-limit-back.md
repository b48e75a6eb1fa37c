# 2051: a lapsed host brought back a limit that had been lifted

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** A short-lived host closed a model and stopped. The supplier reopened it. The host lapsed and started again, and the model was closed, also after that host had gone.

**Cause.** The directory forgot the statement of a host that left, so its old terms counted as new.

**Fix.** It keeps that host's last terms and builds. What the host only repeats closes nothing that is open now. Entries of earlier releases are read as before, so the upgrade opens nothing.

**What failed.** At first any repeated closing that was not in force counted as lifted, if its model was known. But the directory forgets the oldest closings that no host keeps, and another host may bring the model back first.
So it now forgets a host's last statement with any closing of a subject that it names. Such a host closes again, which is the safe side.

**Cost.** Brokers keep one copy in memory of each different statement with which a host has left.

**Test.** `test_a_lapsed_host_brings_back_no_limit_that_was_lifted` in `tests/broker/directory/test_closings.py`.
