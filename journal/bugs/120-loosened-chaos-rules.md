# 120: two chaos rules had been loosened

**How it showed.** By reading. "Others go on" excused every run while any worker was paused. The search of brokers' disks skipped
any part of a snapshot with five letters or digits in a row, and so a state that was saved as text.
Found by the directed tests of 0.4.0.

**Cause.** Both had raised false alarms, and were widened beyond them.

**Fix.** A worker's fault excuses one run, which was shown on that host or had an audit, whose host status leaves out. From outside
a worker's run cannot be told, so it is the first such run that stands still. A fault of the nursery or the preparer is marked, and
excuses that host's runs. The search skips only a snapshot's header, which holds what the broker itself sent.
The first chaos run then found the hosts' certificates and terms, which they put in the vault and show to brokers too. Those are skipped as well.

**Cost.** None.

**Tests.** `tests/promises/test_checker_progress.py` and `test_models_stay_home.py`.
