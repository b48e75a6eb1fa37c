# 108: a briefly full disk failed a run

**How it showed.** Found by the directed tests of 0.4.0. A model that keeps a log could not write it for 3 s, reported an error, and its run failed.

**Cause.** The first error in a new step was believed.

**Fix.** When an error or a discard is about to end a run, `Blame.doubts` takes it back and has the group replayed from step 0, on another host
if there is one. A second one in that step fails the run. A failure in an earlier step is the host's trouble, as in any replay. It waits until
then because a stop may make the error moot.

**Cost.** A run with a real error fails one replay of that group later, and lists the replay as a move.

**Test.** `tests/master/test_failures.py`.
