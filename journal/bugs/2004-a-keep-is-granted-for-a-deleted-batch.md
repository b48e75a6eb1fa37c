# 2004: A keep is granted for a deleted batch

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** Sixty batches fell due together, and a customer kept them as the first one went. 6 of 54 answers said "kept until somebody deletes it" of a batch that was gone.

**Cause.** A broker checked a request, wrote its answer, and then proposed both. Tickets void a request that another *request* on its subject has overtaken,
but the retention has no ticket. Its `Deleted` came between, the directory dropped the `Kept` in silence, and the prepared answer went out.

**Fix.** The directory works the answer out again where it applies the entry (`broker/directory/answers.py`). One that is refused there has no effect.
Each request was held against the entries that have no ticket:

| Request | What can come between | Now |
| --- | --- | --- |
| keep, pause, resume, cancel | The retention's deletion, or one inferred after a restore | Refused, with who deleted it. Such a keep also used to drop an earlier keep of a batch that only seemed deleted. |
| keep | The expiry of rows | Granted, and says that the rows are gone. In the other order the expiry was void already. |
| delete | The retention | "is deleted", without a count of runs that it did not delete. |
| `broker add`, `broker remove` | A write-off | Refused if the broker is leaving, or has become the last. |
| `token make` | The same hash from another company | Refused. Two at once can still pass the limit of 100 tokens; both answers are then true. |
| submit, joining | A sweep, a removal, a revocation | Unchanged: their answers were already read from the directory afterwards. |
| Settings, shares, sites, invitations, revocations | | Unchanged: their entries take effect whatever came before. |

**Not chosen.** Letting the retention's entries void tickets would need no list of cases. But the directory is replayed from its first entry at each start, so requests
that 7361b0ec granted, such as a keep after the expiry of rows, would become void, and old and new brokers would disagree during an upgrade.

**Cost.** None. A broker that has not been upgraded still gives the prepared answer.

**Test.** `tests/broker/api/test_answers_at_the_log.py` holds each request between its check and its entry.
