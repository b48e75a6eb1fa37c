# 5627: on near hosts, useless scouts took most of a night's CPU

**Open.** **Found by** the exact night on 256 cores with no added delay, at c4ab3e12, in one try of 3 minutes.

**Seen.** 400 runs made 6,500 steps a second, where an earlier commit had made 29,000 on other machines. Scouts took 7,852 s of CPU and real steps 1,373, at 1.0 steps a round. Only 54 loops ended with their scouts given up, against 390 with far hosts.
Brokers were 93% full. Other tenants took 15% of their cores, and 57% of one supplier's, so the machines explain a part.

**Cause.** Not traced. 335 loops had their scouts out at the end, so their tries seemed to pay. We suspect the one slow supplier, at 57 ms against 20: a try counts a plain round as its slowest group's answer, while lockstep goes at the mean of its slowest cycle.

We did not run 6365e0a0 on those machines. On one machine, side by side and once, `python -m bench lockstep --runs 32 --hosts 1 --round-trip-ms 2 --scouts --seed 99` made 2,080 steps a second at that commit and 2,315 after
[the new rules for tries](5542-tries-of-scouts-fed-on-their-own-load.md), and its slowest run 20 and 46. So it is probably older than those.

**Test.** None.
