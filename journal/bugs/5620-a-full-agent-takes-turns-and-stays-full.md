# 5620: an agent with 5,000 copies fills its thread, and stays full

**Open.** **Found by** ten exact nights at once on 256 cores, at c69321c9, in one try.

**Seen.** 3,923 runs saved 23,000 to 27,000 steps a second for three minutes. Then the third host of `driveline` went from 4,513 copies to 5,217, and the pace fell to 8,500 for the last minute of the try.
Two of that supplier's agents went from 72% of a core to 95%, and their work waited 1 to 6 s, while their workers used under 2 of 8 cores. One machine had just lost a third of its cores to other tenants for half a minute.

**Cause.** Probably this, by the agents' stacks. A host that lacks CPU and has a recovery under way makes its copies take turns. Their steps then pass through the agent's Python, and not the mailboxes. That keeps it short of CPU.
Admission counts cores and memory, but not the agent's one thread.

**What it would take.** Mailboxes that stay open while turns are taken only for recoveries; and no room on a host whose agent is over about 70% busy. Neither was tried.

**Test.** None. One agent with 5,000 copies and the brokers to drive it do not fit a test, and no smaller case has been found.
