# 117: after a power cut, two whole brokers of three wait for the third

**How it showed.** All three brokers lost power, and two came back with their own disks. Runs stayed `stalled` until the third did. Found by the directed tests of 0.4.0.

**Cause.** A reboot wipes the witness, so neither can prove that its disk is current.

**Why it stays.** The two cannot tell these cases apart:

1. Both are current, and the third is dead.
2. A batch was saved on the first and the third while the second lagged. Then the first machine was restored from before that, and the third is only switched off.

In the second case one broker lacks data, which is within the promises, and the batch is safe on the third. Going on would deny it, and later overwrite it.

| Tried on paper | Why it fails |
| --- | --- |
| The count of commits beside the credentials | A restored machine has the old count too. |
| Hosts' receipts | They are sent after the client was answered, so in the second case no host need have one. Waiting for a host before each answer would stop submissions whenever the suppliers are out, and put 80 ms on every save. |
| Marks of the file system, such as inode numbers and times of birth | A snapshot of the volume restores those too. |
| Saving on all three, unless a host has first recorded that one is out | The two could then ask the hosts. But every save would wait for the slowest broker, and with one broker dead and the hosts out, no change could be granted, which the guarantees promise. |
| Letting the runs go on, and only the directory wait | In the second case the third may hold a run's cancelled end, or a `saved_step` that was shown. |
| A timer | That was [bug 8](008-restores-go-unnoticed.md). |

**Tried in code.** A rebooted broker trusted its store unless its count of commits showed it to be old, and a majority's answers ended the doubt. The two then finished their run.
In the second case they answered "there is no run or batch" for a batch that had been accepted. Their disks, and all that reaches them, can be the same in both cases, so no rule can serve in one and wait in the other. Waiting is the only safe thing.

An operator who knows that no disk was restored ends the wait with `convoy broker vouch`, and five replicas do not help, as after a power cut every member must answer.

**Test.** `test_two_whole_brokers_go_on_after_a_power_cut` in `tests/broker/restore/test_startup_check.py` is expected to fail. The test beside it shows the second case.
