# 940. A suspected loss was forgotten when its witness fell silent (fixed, never released)

**How it showed.** In a simulation, two of a run's three members saved rows alone. Then one came back with an old disk and the other with an empty one. They heard each other, and the first died again within 3 s.
When all were back, the run's saved step had gone from 121 to 52, and nothing halted. Its hosts, whose receipts would have shown the loss, were cut off.

**Cause.** For [sites](../sites.md), a loss that only old disks show was put off while the broker listened for a later copy. It was judged only when another answer came, and none did.

**Fix.** The suspicion is kept, through other brokers' new lives too. Only a later copy on a sound broker clears it, and it counts when the listening ends. It is in memory, so a crash of both brokers within those 3 s is as if they had never met.

**Test.** `test_a_loss_counts_though_the_broker_that_showed_it_falls_silent` in `tests/broker/upkeep/test_sites.py`.
