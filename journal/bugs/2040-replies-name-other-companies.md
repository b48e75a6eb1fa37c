# 2040. Replies named other companies, their hosts and their runs

**How it showed.** A customer's list of brokers held every company that has a share, and `convoy broker share` printed them. Found by a review of 7361b0ec with directed tests.

**Cause.** The list was the operator's, with one field hidden. Going through all other replies found three more of the kind, all in texts that were written for operators:

| While | Who was told | What |
| --- | --- | --- |
| A broker cannot leave | Customers, in `waits_because` | Ids of any company's runs |
| The brokers are in doubt | Customers, in any failure and in `doubt`; a host that leaves; whoever uses an invitation | Names of any supplier's missing hosts |
| The brokers have halted | The same, and the notes of every run | The id of any company's lost run, and its count of records |

**Fix.** The list of brokers starts from what anyone may know, and the rest is added for an operator. The texts of a doubt and a halt name nothing unless their caller says that they are for an operator.
A run's own status still has the evidence about that run. `convoy broker share` refuses anyone else, as it would show every share as 1.

**What else was looked at, and left.**

| Reply | Why it may stay |
| --- | --- |
| Statuses, batches, jobs, rows, tables, verdicts, tokens | Chosen by the asker's company. Another's id is refused like one that does not exist. Reruns and last night's rows are read as that company. |
| Models, notes, suggestions for a misspelt name | Only models that are open to the asker, without their other customers. |
| Hosts | Only of suppliers that share a model with the asker. Their load is a total over all customers. |
| Brokers' runs, logs and free room; a ticket's version; "other batches wait too" | Totals, which name nobody. |
| A host's `Pulse`, `Reserve` and `Tally` | Name only customers that have had a run with its supplier, with their shares, by which it grants places. |
| Its `Elsewhere`, `Pins`, receipts and saved inputs | Its supplier's own. Others' runs are masked on a receipt. |
| The dashboard and `/v1` | Ask the broker as their user before they use a cache. |
| `/metrics` | Names all companies. Only an operator can make its token, and no token of `/v1` opens it. |
| "Another supplier has a host named..." | Hosts' names are unique, so one who is invited learns that the name that it chose is taken. |

**Cost.** A customer must ask the operator which hosts are missing. `BrokerList` has one more field.

**Tests.** `tests/trust/test_two_companies.py` sends every kind of request in each of those states and at rest, records all that hosts are sent, and searches the bytes for the other side's names.
It fails when a kind of request is added and not listed. All four cases fail without the fix. Its second test does the same for every page of the dashboard and of `/v1`, and passed before too.
Six older tests that read those texts as a customer now read them as the operator.
