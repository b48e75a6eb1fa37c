# 714. After a host's death, a seed from the clock could pass the second computation

**How it showed.** A model with `exact_state` seeds from `time(0)` at step 4,400 of 5,500. With its host killed at about step 4,100, 4 of 6 runs finished, each with other rows.
With no fault all failed, as they should. Found by a tester (a model) of bug [702](702-a-clock-seed-in-mid-run.md)'s fix.

**Cause.** That fix holds back only a copy whose role is second. After the loss, the early copy became the audit, followed right behind the restored copy, and still counted as the second computation.
So did a rebuilt or moved copy, and a restored copy that was demoted with steps under way. A master that found all rows saved also took an early copy for a late one.

**Fix.** Each group notes when its rows first came, and `Feeder._aged_limit` applies one rule to every other replay that counts: it gets no step that is under a second old.

- The audit of a restored copy waits, and so does any replay of a group that has given its last row. Any other goes on, and ceases to count.
- A loop goes on only from confirmed rows, so an audit that stayed a second behind would cost it a second in every round. Once the audit has caught up with the older steps,
  the restored copy therefore gets no more inputs. The audit takes over when it has taken all that the other was sent, and only then may that one be demoted.
- A second copy that a master adopts is treated as early.

**Cost.** After a restore, rows are confirmed and saved about a second later, until the audit has taken over. A replay that ceases to count is followed by a late second copy, as it nearly always was.

**What it does not reach.** A late second copy is not held back. It waits for the clock's next second, as in [661](661-a-seed-from-the-clock-passed-twice.md), whose limits remain.

**Test.** The three that are marked with this number in `tests/master/test_repeats.py` measure the gaps in simulation. Without the fix, from 2 to thousands of steps had all their computations within a second.
