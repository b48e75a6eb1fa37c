# 2034: An absent archive makes runs seem unfinished

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** With the archive away, `report` said "did not finish" of runs that had passed, and `cancel` waited for brokers.

**Cause.** A status with no saved step says nothing of the run's end, but was read as unfinished, and always as a lack of brokers.

**Fix.** A run that is out of reach is `not judged`, with what it waits for, be that its archive or its brokers. `cancel` says that an archived run had ended, and exits with 0. `status` and the run's page no longer blame brokers.
Refusing the whole report was the other choice, but one such run would then hide all others' verdicts.

**Cost.** None.

**Test.** `tests/cli/customer/test_absent_archive.py`.
