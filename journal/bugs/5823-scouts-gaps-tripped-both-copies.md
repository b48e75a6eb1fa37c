# 5823: The gaps between a scouted loop's rows tripped a watchdog in both copies (fixed)

**Found** by a tester. With no fault, an open model with a watchdog of 1.1 s read a loop with scouts. Most runs finished with wrong rows, and no note.

**Cause.** To save exchanges, such a loop released its rows once a second. Both copies saw those gaps before the same steps, and steady gaps pass for [the run's own pace](4400-both-copies-waited-before-the-same-step.md).

**Fix.** A run with an open unit gathers no rows. Its loops' real steps go every 0.2 s, as its lent loops' do, a loop takes a trickle of inputs at once, and other groups are fed at every tick.

**Cost.** Such a run's scouted loops make up to five times the exchanges for real steps, and more rounds behind a slow stage. Other runs are as before.

**Test.** `test_the_real_steps_of_open_units_are_never_held_back_for_long`.
