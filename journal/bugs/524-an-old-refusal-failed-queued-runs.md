# 524. A refusal that had long been undone failed queued runs

**How it showed.** One of two hosts had `host_seats = 0` for 5 s. When the other was later killed or drained, the queued runs that the first had declined failed with its old reason. Found by a tester (a model) of operations.

**Cause.** A run kept each refusal for its whole wait, and failed once all the hosts in reach had refused.

**Fix.** A refusal lapses with the offer under which it was given. A run fails only if every host that has its models has refused, including those that are away or draining (`starting/reserving.py`).

**Cost.** A run that all would refuse stalls while one of them is away.

**Tests.** `test_one_hosts_refusal_fails_no_run_while_the_other_is_away` in `tests/master/test_seats.py`, and the next.
