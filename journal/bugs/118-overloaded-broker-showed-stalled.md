# 118, in part. Overloaded brokers showed all their runs `stalled`

**How it showed.** Found by the directed tests of 0.4.0, as a cliff that [status](../status.md) admitted.

**Cause.** To bound its memory, the inbox took in one go every message that had waited 5 s. Meanwhile the broker neither read nor sent heartbeats, so the brokers took each
other for dead, and no master could prove itself.

**Fix.** The inbox is bounded by bytes now, so that rule is gone. An old backlog only gets slices of 30 ms in place of 2.

Three brokers led 105 runs, and each block of rows was made to cost them 0.2 s, which is a backlog of about 14 s. Status was polled for a minute, in one run each:

| | `stalled` | Slowest status | Needless takeovers |
| --- | --- | --- | --- |
| Before | all 105, once | 23.6 s | 70 |
| After | never | 4.9 s | 0 |

**Cost.** A backlog may now fill the inbox's 256 MiB. Past that, a broker still takes messages as it reads them.

**Test.** `test_a_backlog_of_any_age_gets_longer_slices_but_lets_heartbeats_through` in `tests/broker/test_inbox.py`. It replaces the test that asserted the old rule.
