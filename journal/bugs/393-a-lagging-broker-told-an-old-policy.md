# 393. A broker's return failed all queued runs

**How it showed.** Found by a tester (a model) of the operator's tools. A broker was down while a supplier opened a parameter. When it returned, hosts ended their units and refused the queued runs.

**Cause.** A broker greets a host with the terms of the supplier's other hosts, from a directory that may lag. Hosts obeyed what any broker said.

**Fix.** The terms come with the position of the entry that last changed them. A host obeys the newest that it has heard of, and whatever a broker has heard and not yet saved.
A run's master has a directory at least as new as the run, and speaks first, so a host that has just started needs no more.

**What failed.** Ignoring a broker's directory until it had caught up. A limit that came while the brokers had no majority was lost when its host went away, and so was one that was saved while the listening host was off.

**Cost.** A few bytes in a message that is seldom sent.

**Test.** `tests/broker/directory/test_old_terms.py`.
