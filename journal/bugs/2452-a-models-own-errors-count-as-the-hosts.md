# 2452: A model's own errors count as its host's trouble (fixed)

**How it shows.** A model that leaks a descriptor a step, and copes without, is replayed without end. 7361b0ec finished its run. Models that asked `shmget` for huge pages, or gave a program `ulimit -f`, were not offered. Found by a tester of the fixes of 2011 and 2042.

**Cause.** [The watch](../hosts-trouble.md) judges by the error's number.

**Fixed.** A refusal of huge pages is an answer. A limit that a program lowers for itself is an answer under [the tracer](../hosts-trouble.md#programs) too.

**The leak.** The limit on open files is each process's own, so no neighbour can use it up, and no wait helps. If it is 1,024 or more, `EMFILE` now counts as the model's crash: the run fails at that step, and keeps its earlier rows. A lower limit is still the host's trouble.

We did not pass `EMFILE` on, though this model would then finish as in 7361b0ec. Nothing tells it from one that takes a table it cannot open for zeros. That one would finish with rows that its host's limit decided, alike in both computations.
So the test that expected the leak to be an answer was replaced, and the tester's script, which asks for a finished run, still objects.

**Cost.** A model that leaks and copes fails its run, until its owner mends it or raises the limit. One that always meets a limit on memory or file sizes still stalls, as raising that lets the run go on.

**Tests.** `test_the_watch_changes_nothing_on_a_sound_host` and `test_a_model_that_leaks_all_its_descriptors_fails_its_run`.
