# 5278: `give-up` dropped shown rows that a survivor held

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** It kept 16,780 steps, where clients had seen, and the survivor held, 24,972.

**Cause.** The keeper cut its copy where it knew it to be saved, and a follower hears that last.

**Fix.** The copy with the highest epoch and index is kept whole, as in `recover`, and so is an end in it. An end that comes only after the run was declared cut short is dropped.

**Cost.** A run may have rows, or an end, that no client had been shown.

**Test.** `test_rows_that_were_shown_stay_if_the_survivor_holds_them`. Three tests that demanded the cut now demand the whole copy.
