# 4801: A pause can cost a pure unit a replay from step 0

**Seen.** In a record under faults, a second copy was restored after a pause, dismissed at once, and replaced by one from step 0. Its run saved nothing for over 16 s.

**Reproduced,** with no fault. Four runs of a pure model were paused and resumed three times, on two or three hosts with a shared vault. The audit logs show which new copies were restored.

| Commit | Fleets | Copies started after a pause | Of those, never restored | Seconds until all runs had saved 300 new steps |
| --- | --- | --- | --- | --- |
| `6049a868` | 2 | 64 | 1 | 2.9 to 17.8; median 3.9 |
| `5d0af33e` | 3 | 117 | 15 | 3.6 to 12.8; median 7.6 |

After a later kill of a host, that took 2 and 7 s before, and 8, 23 and 29 s after. One further pause after such a kill cost 27 s. The cores were crowded and the runs at different steps, so all these times are rough.
A copy that was dismissed before its restore counts as never restored.

**Probable cause,** which was not bisected. [Trails](../trails.md) came between those commits. Both lines get new hosts after a pause, and a copy's trail is known only once it has been restored. If the two then share a step and a host, one must begin again.

**State.** Open, with no test. It costs time and no row. A remedy to try is to send each line back to the host that it left.
