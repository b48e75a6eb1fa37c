# 5620: an agent with 5,000 copies fills its thread, and stays full

**Its main cause is fixed.** **Found by** ten exact nights at once on 256 cores, at c69321c9, in one try.

**Seen.** 3,923 runs saved 23,000 to 27,000 steps a second for three minutes. Then the third host of `driveline` went from 4,513 copies to 5,217, and the pace fell to 8,500 for the last minute of the try.
Two of that supplier's agents went from 72% of a core to 95%, and their work waited 1 to 6 s, while their workers used under 2 of 8 cores. One machine had just lost a third of its cores to other tenants for half a minute.

**Cause.** A host that lacks CPU and has a recovery under way makes its copies take turns. Each turn searched all the copies that waited, and summed all that worked. So the cost grew with the square of the copies, and kept the agent short of CPU.
Our first guess, from the agents' stacks, was only that steps pass through Python during turns, and not the mailboxes. That costs a fixed 0.2 ms.

**Fix.** Those that wait and those that work are heaps, with running sums. The queue of restores uses the same `Ranking`.

| Copies | CPU for a turn before, in µs | After |
| --- | --- | --- |
| 100 | 26 to 43 | 18 to 20 |
| 1,000 | 254 to 325 | 24 to 26 |
| 5,000 | 444 to 566 | 20 to 27 |
| 20,000 | 1,387 to 2,480 | 15 to 27 |

Those are `Turns` and its gates alone, for 8 cores, three times each in turn.

[In a second try](../nights-of-0.8.0.md#with-5620-and-5627-mended) the pace fell and came back.

**What is left.** The mailboxes are still closed during turns, which [a crowded death](../crowded-death.md) needs. Admission counts cores and memory, but not the agent's one thread.

**Test.** `test_a_turn_costs_no_more_among_5000_copies_than_among_50` counts the copies that a turn looks at.
