# 661. A seed from the clock passed the second computation

Fixed since for contained models, which have [their run's clock](../the-runs-clock.md). What follows holds only for open ones.

**How it showed.** A sensor calls `srand(seed ? seed : time(0))`. Its default seed is 1, so its probe passed. With `seed = 0`, three runs of one scenario finished with three results.
Found by a tester (a model) of the core.

**Cause.** The second copy often starts within the second in which the working copy did, and so drew the same seed. Only the probe waited for the next second.

**Fix.** A second copy's worker waits for the clock's next second too, if one of its models imports a clock, is in Python, or loads or starts other code (`fmi/clock_seeds.py`).
That holds for 21 of 101 public FMUs. To delay every second copy by a second, as the tester proposed, would have slowed all short runs.

**Cost.** Such a copy, and one that is moved, starts up to a second later, and holds its place and seat meanwhile. Eight runs of ten steps took 0.10 to 1.05 s each, against 0.05 to 0.09 s
for a model with no clock. So a batch of very short runs gets at most one a second out of each place.

**What it does not reach.** A model can still give the same rows twice if its seed changes less often, as a date does, or if the second host's clock is behind by about
the time between the two starts. The [guarantees](../../docs/guarantees.md) assume that it does not.
A seed that is drawn in mid-run was bug [702](702-a-clock-seed-in-mid-run.md), and another copy that served as the second within that second was bug [714](714-an-audit-in-the-same-second.md).

**Why the date cannot be reached.** Two computations on one day cannot tell a model that draws its seed from the date from one that checks its licence against it. Only a false date could.

| Option | Why not |
| --- | --- |
| One fixed date for every model | The rows would repeat for good, but no supplier's licence would ever expire. |
| Another date for the second computation | A licence that is not valid then stalls a sound run, or fails it if the model falls back to a demo mode. Licence managers also take a clock that goes back for tampering. And a model that differs only on a third date still passes. |
| Refusing models that read the clock | 21 of 101 public FMUs can read it. |

A `rerun` on another day compares its rows with the first run's, and fails.

**Test.** `test_a_seed_from_the_clock_fails_even_a_run_that_takes_less_than_a_second` in `tests/promises/test_computed_twice.py`.

## A false date for the probe

The table's objections are to false dates in runs. A probe's rows go nowhere, so an open model that may read a clock now gets one more life, which begins a day, an hour and a minute earlier.
`native/false_date.c` replaces libc's four functions in its symbol table. A preloaded library would reach programs too, but [breaks some](2450-the-preload-broke-programs.md), and a time namespace cannot move the date.

Other rows alone prove little: a new licence is not valid then, and each deadline that the model gives the kernel has passed. Both are the same on a second earlier date, where a seed is not. So a model is refused only if the two dates differ
from each other, and the first repeats itself. Its owner can accept that with `clock = "host"`.

A model that reaches out is set back by only one and two minutes, as its licence manager could keep a note of more, and lock the machine.

**Cost.** One more life in such a probe, or three if its rows change. It is not started beside the others, so a slow model's probe takes one more initialisation.

**Left.** A seed that only a parameter turns on, or that a program or a Windows model takes, and one from the hour or the date in a model that reaches out.

**Tests.** `tests/fmi/probe/test_dates.py`, whose last is expected to fail, and `test_an_open_model_that_follows_the_date_is_refused_until_its_owner_says_so`.
