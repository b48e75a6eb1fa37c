# 103. A fast clock spoilt a broker's certificate

**How it showed.** Found by the directed tests of 0.4.0. Brokers ran for 4 s with a date 100 days ahead. Afterwards no host or client trusted them, and would not have for 99 days.

**Cause.** At the wrong date the certificate was due for renewal, and the new one began a day before that date. At the right date it was not due.

**Fix.** A renewal begins no later and ends no earlier than the certificate that it replaces. One that has yet to begin is due, which mends those that 0.4.0 spoilt at the broker's next start.

**Cost.** A certificate that was renewed at a date far ahead lasts that much longer. A revocation voids it as any other.

**Test.** `tests/wire/trust/test_wrong_dates.py`.
