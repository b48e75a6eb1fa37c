# 251. A host that had lost its receipts still vouched

**How it showed.** A host's file of receipts was damaged, or could not be written for a while. The host restarted, and the brokers' machines were restored.
It showed no loss, so their [doubt](../doubt.md) ended, and they said that a finished run did not exist. Suspected by a tester (a model) of the guards,
and confirmed on a fleet with the first test below.

**Cause.** Brokers took "I know of no loss" from a host that had every reason to think that it had forgotten.

**Fix.** A host says that its receipts have a gap if, at its start, the file cannot be written, or the last write had failed. An empty file in
its data folder marks a failed write. Such a host still shows what it has, but does not count towards the hosts that vouch. Its next receipt closes the gap, so
brokers that may have been restored give it none.

**A deleted file.** Every new host has none, so the host cannot tell. The brokers can: a host whose terms are in the directory has had receipts. So a host that shows none
does not vouch, and a new host's terms are saved only once the doubt is over, so that nobody waits for it. That also ends the vouching of hosts that joined after the restore.

**Hosts of 0.4.0.** Waiting for every such host halted the upgrade in `tests/releases`, where one host of two has an emptied data folder. 0.4.0 kept receipts there.
Letting it vouch once without any hid a restore. So a host whose terms date from then, and that dials without receipts, now counts on neither side: most of the other hosts must show theirs, and at least one.
Its terms are saved again once the doubt is over, and from then on it is waited for like any other.

**Not taken.** A mark in the host's data folder. A host that is set up afresh under its old name would have lost that too.

**Cost.** If most brokers reboot while half the hosts have a gap or no receipts, an operator must vouch. At the upgrade that holds only if all hosts have lost them. A host writes the file once more at its start.

**Tests.** `test_a_host_that_could_not_keep_its_receipts_vouches_for_no_restore` in `tests/promises/test_restores.py`, and in `tests/broker/restore/test_startup_check.py`
`test_hosts_that_have_lost_their_receipts_do_not_vouch_however_often_they_dial` and the four after it.
`test_hosts_of_an_earlier_release_that_have_lost_their_receipts_hide_no_restore` is in `tests/broker/restore/test_timelines.py`.
