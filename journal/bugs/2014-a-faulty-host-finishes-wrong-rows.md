# 2014: A host that computes wrongly for a moment gives a finished run

**Who found it.** A review of 7361b0ec with directed tests.

**How it showed.** One bit of a pure model's gain was flipped in its runner for 0.3 s. The run finished, with 1,940 wrong rows of 40,001.

**Cause.** By default, the second copy of a pure group repeated one sixteenth of the steps.

**Fix.** `compute_once` is off unless a supplier sets it. That alone failed the run, but still served its wrong rows. So results now end before the first row that a replay from step 0 disputes, from when
that is recorded, and for good unless a further replay outvotes it. The same case now fails at the first wrong step, and serves only the right rows before it. The error no longer blames only the model.

**Cost.** A feed-forward night of pure models took 1.8 times its steps' CPU with the switch on, and 2.8 to 3.0 times with it off ([measured](../pure.md#measured)). Costly pure groups hold a second instance throughout.
Where scouts take most of the CPU it matters less. With all fixes up to 04a39d2a, `python -m bench release night --seed 270109` took 21.6 to 22.4 s, and 139 to 144 CPU seconds in workers.
7361b0ec took 20.2 to 21.7 s and 128 to 138, on another machine of that kind. Each ran three times.

**Left.** Until a second computation reaches them, such rows are saved and served by `--partial`, and the run fails where a third computation could have mended it. That is [bug 20](020-unrepeated-rows-finished.md).

**Tests.** `test_by_default_it_is_computed_twice` and `test_no_row_is_served_while_a_replay_disputes_it`.
