# 2721: Saving went on while a differing copy was asked for its rows

**Who found it.** A tester (a model) of [early second copies](../comparing-before-saving.md).

**How it showed.** At a round trip of 150 ms, a host that erred for a moment still had its rows saved, and failed three runs of three. Our tests had shorter trips, in which no save fell.

**Cause.** After a wrong fingerprint the copy gets a new turn, to send the rows themselves. In that turn it seemed to be at step 0, so saving did not wait for it.

**Fix.** A copy keeps its progress across turns, and saving stops before a block whose rows are coming.

**What failed.** Holding only for the second copy. The open difference makes that copy the audit, within the same round trip.

**Cost.** None without a difference.

**Test.** `test_nothing_is_saved_while_a_differing_copy_is_asked_for_its_rows`.
