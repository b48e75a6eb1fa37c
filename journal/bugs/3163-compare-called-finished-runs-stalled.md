# 3163: `compare` called finished runs stalled and incomplete

**How it showed.** Found by a tester of the clients. The archive was away for 12 s as `compare` began. It read all rows of two identical runs, and said `incomplete`.

**Cause.** Reading waited for fresh statuses, but the verdict came from the earlier ones, which were out of reach. `rerun` (3171) and `explain` did the same.

**Fix.** All three first pass their statuses through `Following.reached`, which waits for such runs as long as for an answer, and otherwise raises.

**Cost.** A run that stays out of reach now stops a comparison even if it has no partner.

**Test.** `test_runs_that_were_briefly_out_of_reach_are_compared_as_they_ended` in `tests/client/api/test_commands_on_nights.py`.

**Other options.** Waiting in `status` itself would hold up the command that must show the outage.
