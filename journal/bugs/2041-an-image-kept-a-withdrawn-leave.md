# 2041: An image kept a leave that its owner had withdrawn (fixed)

**How it showed.** An owner took a String input off `paths`. Its unit was rebuilt from an image, and later opened a file of the host's that the input named. Found by a review of 7361b0ec with directed tests.

**Cause.** Which inputs are guarded is in the runner's memory, and an image named only its group.

**Fix.** An image also names the guarded inputs, and is refused under others. They are all of the policy that it holds: the rest is the guard's, which is made anew.

**Cost.** A change of `paths` that touches a connected input costs that group a replay from step 0. Images of another build of Convoy were refused already.
A run that has used a path stalls until the change is undone. One that first names a path afterwards fails, as it would have from the start.

**Tests.** `test_paths_hold_in_a_unit_that_has_an_image`, `test_a_run_that_has_used_a_path_stalls_while_that_is_withdrawn`.
