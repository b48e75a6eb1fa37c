# 5627: on near hosts, useless scouts took most of a night's CPU

**Found by** the exact night on 256 cores with no added delay, at c4ab3e12, in one try of 3 minutes.

**Seen.** 400 runs made 6,500 steps a second, where an earlier commit had made 29,000 on other machines. Scouts took 7,852 s of CPU and real steps 1,373, at 1.0 steps a round. Only 54 loops ended with their scouts given up, against 390 with far hosts.
Brokers were 93% full. Other tenants took 15% of their cores, and 57% of one supplier's, so the machines explain a part.

**Cause.** A try counted one plain step for each answer of the loop's slowest group. But lockstep goes at the mean of its slowest cycle, so beside one slow host it makes several. Scouts that foretold nothing did the same, and seemed to gain that much.
Far hosts hid it, as their round trips are alike. One supplier of that night answered in 57 ms against 20.

**Fix.** `layout.plain_steps` now also takes the groups' answer times, and a try must beat what lockstep would make with those. No wall clock enters, so an even load still changes nothing.

| In the simulator: three rings of five, with one slow host, for 25 s | Before: steps of each run | After |
| --- | --- | --- |
| 4 ms away, and 40 ms slower | 1,295 to 1,341, all with scouts | 1,838 to 1,996, none with scouts |
| 20 ms, and 40 | 658 to 782, likewise | 722 to 872, likewise |
| 2 ms, and 20 | 2,598 to 2,695, likewise | 3,750 to 3,916, likewise |

[A second night](../nights-of-0.8.0.md#with-5620-and-5627-mended) had no slow supplier, and showed it neither before nor after. So this may not be its only cause. Where a host holds back its scouts' answers alone, by 0.7 s, useless scouts still pass.

**Cost.** A loop with one slow group needs a larger gain to keep its scouts. The estimate is made every 16 rounds, and every 128 once they have paid.

**Test.** `test_scouts_must_beat_lockstep_which_does_not_wait_for_a_slow_host_at_each_step`.
