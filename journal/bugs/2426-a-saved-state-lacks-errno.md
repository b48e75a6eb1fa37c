# 2426: A saved state lacks `errno` (fixed)

**How it shows.** A model that reads in one step the `errno` that it left in the last gave 0 after a restore, and 34 without. The test is of one group. On a cluster, the audit from step 0 should see the difference, but that was not tried. Found by a review of the documents of 7361b0ec (K50).

**Cause.** The loop keeps each unit's `errno`, and `state.save` leaves it out. An image has it.

**Fix.** A saved state ends with one more part, which has each unit's `errno`. An older state, without it, is restored as before.

The same review notes that `compute_once` had been tried only with all hosts on one machine. It was on for [the nights on separate machines](../../docs/performance.md#the-night-on-separate-machines), whose checked runs equalled the reference, and which found bug 1831. It is now off by default.

**Test.** `test_a_restored_unit_has_the_errno_that_it_left`.
