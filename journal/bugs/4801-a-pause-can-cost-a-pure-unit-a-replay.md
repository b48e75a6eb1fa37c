# 4801: A pause could cost a pure unit a replay from step 0 (fixed)

**Seen.** In a record under faults, a second copy was restored after a pause, dismissed at once, and replaced by one from step 0. Its run saved nothing for over 16 s.

**Reproduced,** with no fault. Four runs of a pure model were paused and resumed three times, on two or three hosts with a shared vault. The audit logs show which new copies were restored.

| Commit | Fleets | Copies started after a pause | Of those, never restored | Seconds until all runs had saved 300 new steps |
| --- | --- | --- | --- | --- |
| `6049a868` | 2 | 64 | 1 | 2.9 to 17.8; median 3.9 |
| `5d0af33e` | 3 | 117 | 15 | 3.6 to 12.8; median 7.6 |

After a later kill of a host, that took 2 and 7 s before, and 8, 23 and 29 s after. One further pause after such a kill cost 27 s. The cores were crowded and the runs at different steps, so all these times are rough.
A copy that was dismissed before its restore counts as never restored.

**Cause.** Both lines got new hosts after a pause. Their images are of different steps, so a line that went to the other's host [shared some steps with it](../trails.md), and had to begin again. With no shared vault, a new host had no image at all.

**Fix.** The places record each line's *home*: the host that last had it. A new copy goes there if it can, even after one lost worker. A working copy that lands on the other line's home takes that line.

**Cost.** A host on which a worker was lost gets one more try, unless a model crashed there.

**Test.** `tests/master/test_lines_stay_home.py`. Of 120 stories with two pauses, restarts of both hosts or kills of both workers, 102 replayed from step 0 before. None does now, if the hosts are back within 4 s: see [4902](4902-both-hosts-die.md).
