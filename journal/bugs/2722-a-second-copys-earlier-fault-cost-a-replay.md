# 2722: A late death replayed from step 0 if the second copy had been lost before

**Who found it.** A tester (a model) of [early second copies](../comparing-before-saving.md).

**How it showed.** With the default vault, the second copy's host restarted, or its worker was killed. The working copy's host died much later, and the recovery took 12 to 26 s, from step 0.

**Causes.** The new second copy went on from an image of its own, and a restored copy does not stand in. Or it was placed beside the working copy, as one loss weighed as much as that, and stayed there. And three losses in a whole run ended its early copies.

**Fix.** Where the vault is not shared, an early copy takes no images. The working copy's host comes last until the others have failed twice. A copy that catches up clears the count of losses.

**Not chosen.** Letting a restored pure copy stand in. It would help no other model, and every judge of a difference would need to know of it.

**Cost.** Such a second copy begins again at step 0. Saving does not wait for it.

**Test.** `test_a_second_copy_that_has_been_lost_before_still_stands_in`.
