# 1680. One busy moment ended the scouts of a large batch's run for good

**How it showed.** By reading `thrift.py`, and then on the fake clock. A run of a batch of 5,000, whose hosts were short of CPU for its first 3 s, took its other 1,400 steps in lockstep, on idle hosts.
Release 0.5.0 took batches of 10,000, and had no such rule.

**Cause.** Scouts of costly models always use more CPU than they save, so their balance is soon spent. One tick at which work waited 4 ms for a core then forbade them.

**Fixed.** They rest, as scouts that gain nothing do, for four times as long each time. A try that comes while CPU is still short ends before it has forked anything.
The test is `test_a_large_batch_takes_its_dear_scouts_up_again_once_cpu_is_free`. No campaign has been timed with this change.
