# 251. A host that had lost its receipts still vouched

**How it showed.** A host's file of receipts was damaged, or could not be written for a while. The host restarted, and the brokers' machines were restored.
It showed no loss, so their [doubt](../doubt.md) ended, and they said that a finished run did not exist. Suspected by a tester (a model) of the guards,
and confirmed on a fleet with the first test below.

**Cause.** Brokers took "I know of no loss" from a host that had every reason to think that it had forgotten.

**Fix.** A host says that its receipts have a gap if, at its start, the file is damaged or cannot be written, or the last write had failed. An empty file in
its data folder marks a failed write. Such a host still shows what it has, but does not count towards the hosts that vouch. Its next receipt closes the gap, so
brokers that may have been restored give it none.

**Not taken.** Counting a missing file as a gap. Every new host has none, and a new cluster whose hosts dialled quickly would wait for an operator.
So a host whose file was deleted still vouches, like one that has been away since the backup.

**Cost.** If most brokers reboot while half the hosts have a gap, an operator must vouch. A host writes the file once more at its start.

**Tests.** `test_a_host_that_could_not_keep_its_receipts_vouches_for_no_restore` in `tests/promises/test_restores.py`, and
`test_hosts_that_have_lost_their_receipts_do_not_vouch_however_often_they_dial` in `tests/broker/test_probation.py`.
`test_hosts_whose_files_of_receipts_were_deleted_do_not_vouch`, beside the second, is expected to fail.
