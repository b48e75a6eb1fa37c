# 153. Hosts forgot the brokers that they had learnt

**How it showed.** After the founders had been replaced, a host that restarted never reached a broker again, and its supplier's runs
stalled. (It was also found as 174.) Found by testers (models) of the brokers' core and of operating.

**Cause.** The list from the brokers was kept in memory only. And since only a higher version counted, a running host did not dial removed
brokers that a restore had brought back.

**Fix.** A host stores the newest proven list (see bug 154) beside its credentials, with the last 16 brokers that have left it
(`host/brokers.py`). It dials just that list while a linked broker has proven it, and otherwise every broker that it knows of. A list's
version begins with the number of overrides, so one from before a restore counts again once the loss is accepted.

**Not taken.** Always dialling the file's brokers: a retired address would be dialled, and be shown as a problem, for ever.

**Cost.** One small file. While no broker can prove the list, a host also dials removed brokers, and `host status` shows them.

**Test.** `tests/host/links/test_brokers.py`.
