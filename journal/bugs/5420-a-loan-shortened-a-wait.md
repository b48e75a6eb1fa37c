# 5420: A loan made a wait seem shorter than it was (fixed)

**How it showed.** In the simulator, as we checked the fix of 5062, which a tester of the core had found. With reviews 0.6 s late, an outage of 1.15 s tripped a watchdog of 1.1 s in both copies, and the run finished with changed rows. It was in no release.

**Cause.** The master timed a lent loop's rows, and the blocks that it had put off, by the recall. So a wait seemed up to a loan shorter, and shorter again by the CPU of the whole loan. A busy broker's loans are longer than it asks for.

**Fix.** A circuit notes when each group's last rows came, and hands rows to Python that come over 0.5 s later. No shorter gap matters to `ageing`. Every message that waits for a recall keeps the time at which it came. So waits are measured as if nothing were lent.

| Option | Verdict |
| --- | --- |
| Shorter loans | They only narrow the error, and a busy broker cannot keep them. The limit of 0.2 s stays for another reason: open copies outside a circuit are fed at recalls. |
| The circuit reports its longest gap | The rule for a run's own pace needs every long gap, and its step. |
| **Late rows are unusual, like a warning** | Chosen. The rule stays in one place. |

**Cost.** One reading of the clock for each frame. A loop whose steps take over 0.5 s is recalled at each.

**What else a loan could hide.** We went through all that the master reads from a block. Warnings, lost purity, fingerprints, other turns and failures go to Python at once. Digests and input sums are checked at the recall. Rows count as younger than they are, which only holds a second copy back for longer.

**Test.** `test_an_outage_of_just_over_a_second_changes_no_row`.
