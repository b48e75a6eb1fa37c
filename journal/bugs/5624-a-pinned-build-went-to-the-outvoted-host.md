# 5624: a run that pinned a former build went to the outvoted host

**Fixed.** **Found by** the tester of the fixes of 5330 and 5592.

**Seen.** One of three hosts erred in every step and in its probe, and was outvoted. The supplier then replaced the FMU. Runs that pinned the former version finished with that host's rows, for 13 of 16 models, and no note said so.

**Cause.** Only the current version was voted on. The others were listed by their bytes, and a pin takes the first that fits.

**Fix.** Outvoted versions come last among those too. It costs nothing. Bugs 5581 and 5593 held for them as for the current one.

**Test.** `test_a_run_that_pins_a_former_build_gets_the_majoritys`.
