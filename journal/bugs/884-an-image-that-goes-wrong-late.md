# 884: An image that goes wrong late withdraws saved rows, and fails its run

**Who found it.** A tester (a model) of runners, with a CPU clock. We called it fixed. A review of 7361b0ec with directed tests showed it again, with the environment.

**How it showed.** Two hosts name the same table by different values of one variable. A model first reads it at step 30,000, after its host has died and its image has brought the dead host's value to the other.
Status showed step 32,786 saved, and 3,936 wrong rows were served. Then the run failed, and its results ended at step 29,999.

**Cause.** Rows after any image were saved at once. That rested on a list of all that a restored model could notice, and the list was never complete (1260 to 1265, and now the environment).

**Fix.** A restored copy's rows count in one of two ways, and there is none between:

- It is pure: a watch has seen nothing but its inputs reach it since step 0, and the restored memory had the same sum as that of which the image was taken. Each block says so again, so a copy whose class falls later waits from that block on.
- A copy from step 0 has given them too. This is the audit that a model's own saved state always had. A costly group's second copy is close behind, and serves as the audit.

So every model that can be watched now is, whatever `compute_once` says. A move restores an image only if that is pure or a second copy is at hand, and otherwise replays while the old copy works on.
The path that failed a run for its image, and cut its results, is gone. [The decision](../audited-images.md) has the options and the cost.

**What failed.**

- The first fix let clocks go on from the image's, and named the image in the error. It also rewrote the expected failure to ask for a failed run, as "no design that saves at once" could do better. That was true, and the reason not to save at once.
- The new check of memory refused every image at first. One word did differ: the loader's stack pointer, which the runner kept until its next step. It is now cleared.
- A move of an impure group first always replayed from step 0, and so did the next second copy of a model with four seats. `test_no_copy_begins_at_step_0_again` caught both.

**Tests.** `test_an_image_that_goes_wrong_late_costs_only_time` is back, for pure and contained copies, four shapes of run and takeovers. Also `test_no_move_makes_saving_wait_for_an_audit`,
`test_a_pure_image_that_does_not_bring_back_the_same_memory_is_refused`, and on a fleet `test_a_late_death_is_mended_from_an_image_which_is_audited_unless_it_is_pure`.
In the simulator, images that are not pure now go wrong as saved states do, and pure copies lose their class. The checker again asks for an audit of every restore but a pure one (K25, K26).
