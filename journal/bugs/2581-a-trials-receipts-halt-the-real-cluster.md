# 2581: A trial's receipts and notices halt the real cluster

Found by a tester of the operator's tools. An operator reached a trial restore with the usual credentials. The next command on the real cluster halted it as `data lost`.
If the trial had written two brokers off, the real two were written off for good.

**Cause.** Receipts and notices lie beside the credentials, whichever brokers gave them, and any that a broker's key had signed was believed.

**Fix.** They name the signer's home and time. A cluster that has served since, and hears that broker in another home, disowns them, and the client drops them. See [the rule, its cost and the other options](../trial-restores.md).

**Tests.** `tests/promises/test_trials.py`, and `tests/broker/restore/test_twins.py`, in which the same receipt still halts brokers that were restored.
