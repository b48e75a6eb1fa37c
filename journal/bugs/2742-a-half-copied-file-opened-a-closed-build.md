# 2742: After a loss, a half-copied file let a spare serve a closed build

**Who found it.** A tester (a model) of the fix of bug 2472, which caused it. It was in no release.

**How it showed.** A spare host came back after an accepted loss, while a build that had been closed in the lost time was being copied to it. Once the copy was whole, customers could see and run it, with no `reopen`.

**Cause.** The host named the fragment's hash as the build that it had come back with. The whole file then counted as newer than the loss.

**Fix.** Only a whole ZIP archive is named so. Whatever follows a fragment is held, as after a file that was not prepared yet.

**Cost.** Such a model needs one more `reopen`, which is bug 2472's nuisance for that case. Nothing can tell which build a fragment was part of.

**Test.** `test_a_broken_fmu_is_named_and_the_others_are_offered`, which had asked for the fragment's name.
