# 1950: The reference refuses a model whose rows follow its folders' names

**How it shows.** A model puts the length of its working folder's name into an output. Its run finishes, but `convoy reference` says that it "does not repeat itself". `--once` gives the run's rows.
Found by a tester (a model), as a test had been given `--once`.

**Cause.** Since the fix of [1644](1644-addresses-repeat-in-runners.md), the second computation is in a runner, whose folders have other names.

**Open.** The message names the cause and the way out. The refusal is right for a model that only measures `HOME` or its resources' path: there `--once` gave 68 and 84, and the fleet 62 and 78.

**Test.** One case of `test_every_instance_has_the_same_short_folders` is expected to fail.
