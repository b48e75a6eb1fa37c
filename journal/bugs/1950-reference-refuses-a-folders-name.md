# 1950: The reference refuses a model whose rows follow its folders' names

**How it shows.** A model puts the length of its working folder's name into an output. Its run finishes, but `convoy reference` says that it "does not repeat itself". `--once` gives the run's rows.
Found by a tester (a model), as a test had been given `--once`.

**Cause.** Since the fix of [1644](1644-addresses-repeat-in-runners.md), the second computation is in a runner, whose folders have other names.

**Open.** The message names the cause and the way out. The refusal is right for a model that only measures `HOME` or its resources' path: there `--once` gave 68 and 84, and the fleet 62 and 78.

**Tried, and taken out.** At a difference, the reference ran a host's probe, and let the unit pass if that too found other rows in a runner. The test then passed, but so did models that do not repeat themselves.
Comparing two plain computations in fresh processes catches only one of those. Wrong answers are in bold:

| The model's output | On a fleet | As it is | With the probe | Two plain computations |
| --- | --- | --- | --- | --- |
| Its folder's name | finishes | **refused** | the run's rows | the run's rows |
| An unset array, with its folder's name only read | fails | refused | **rows** | **rows** |
| The name, and from step 300 an unset array | fails | refused | **rows** | **rows** |
| The name, and from step 300 an address in libc | finishes (1644) | refused | **other rows than the run's** | differ |

Once a name makes a runner's rows differ, it hides every other cause. A refusal with a way out is better than a wrong reference.
Giving runners the same names was not tried: the present ones are in stored images.

**Test.** One case of `test_every_instance_has_the_same_short_folders` is expected to fail.
