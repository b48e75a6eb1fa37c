# 5627: on near hosts, useless scouts took most of a night's CPU

**Open.** **Found by** the exact night on 256 cores with no added delay, at c4ab3e12, in one try of 3 minutes.

**Seen.** 400 runs made 6,500 steps a second, where an earlier commit had made 29,000 on other machines. Scouts took 7,852 s of CPU and real steps 1,373, at 1.0 steps a round. Only 54 loops ended with their scouts given up, against 390 with far hosts.
Brokers were 93% full. Other tenants took 15% of their cores, and 57% of one supplier's, so the machines explain a part.

**Cause.** Not traced. We did not run 6365e0a0 on these machines, so [the new rules for tries](5542-tries-of-scouts-fed-on-their-own-load.md) may have caused it. Most loops had no window and no reason for that, so their tries may end without counting as failures.

**Test.** None.
