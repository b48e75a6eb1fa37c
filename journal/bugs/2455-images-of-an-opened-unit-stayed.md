# 2455: `images = false` left the images of a unit that had become open (fixed)

**How it showed.** A model started a thread late in its run. Its earlier images stayed in the vault after `images = false`. Found by a tester of the fixes of 2011 and 2042.

**Cause.** The agent asked whether the present copy had images.

**Fix.** It asks whether the group's models and policy allowed a runner.

**Cost.** Such a unit replays once more.

**Test.** `test_images_false_deletes_those_of_a_unit_that_has_become_open`.
