# 5402: An exit on a guess failed a coupled run (fixed)

**How it showed.** A model called `exit(1)` on an input that only a guess had. Its run failed, as if it used files. Found by a tester of the core, before any release had it.

**Cause.** A scout that exited counted as lost, so its window was never cut, and three in a row switched scouts off. So did three crashes in the first row of a window, which in a coupled run is a guess.

**Fix.** The seal takes any exit but the scout's own for a crash. An exit handler says so first, since the first fix still let the handlers of the worker's libraries make forbidden calls. A crash in a coupled window is no strike.

**Cost.** None known.

**Test.** `test_a_limit_that_only_the_model_knows_fails_no_run`.

The first fix called such an exit "crashed (Aborted)", also where a model exits as it gives its state. CI found that, by `test_a_model_that_cannot_give_its_state_goes_on_unharmed`. An exit now has no signal.
