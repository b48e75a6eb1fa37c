# 22: initialisation stopped after a round for each unit

**How it showed.** A coolant started at 20, and at 40 once two unconnected units were added.
Found by the directed tests of 0.4.0.

**Cause.** A value passes one connection a round, and two units can have a chain of three connections between them. The limit counted units.

**Fix.** The limit is `max(units, min(connections + 1, 100))`, in the master, the reference and the checker. Plans have an `edition`. One that an earlier release stored has edition 0 and keeps the old limit, whether it is under way, queued or rerun on the same builds, so it keeps its bits.

**Cost.** A loop that never settles takes up to 100 round trips before row 0, saves that many rounds, and has other bits than before.

**Test.** `tests/fmi/run/test_initialising.py`: the last two tests. The plain loops in `tests/support` follow the new rule.
