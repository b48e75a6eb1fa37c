# 2285: Copies' warnings are not compared (K15)

**Open.** Found by a review of 7361b0ec, by reading, and confirmed on the fake clock.

**How it shows.** A model that answers Warning on one host only, with the same rows, has a count that depends on where it ran, and so on faults.

**Cause.** The log keeps totals, and a second copy's warnings are dropped.

**Why no fix is possible.** Take a model that warns when a step took long by the clock, or when its host's licence is near its end. Its rows are the same everywhere. Two computations then give two counts, and nothing says which is the undisturbed one.

| What could be done with two counts | What it breaks |
| --- | --- |
| Fail the run, as the test asks | A pause, or the choice of a host, would fail a run whose rows are right. No fault may do that. |
| Count the steps in which either warned | A fault still changes the count. |
| Count those in which both did | A warning that a model gave would be hidden, and two hosts with the same trouble still change the count. |
| Let a third copy vote | The same. With two hosts, the vote goes by where it is placed. |

A warning that depends on the inputs alone is counted exactly. One that does not came with rows that another computation gave without it.

**Test.** `test_a_run_whose_two_computations_warn_differently_does_not_finish` is expected to fail.
