# 2452: A model's own errors count as its host's trouble (open in part)

**How it shows.** A model that leaks a descriptor a step, and copes without, is replayed without end. 7361b0ec finished its run. Models that asked `shmget` for huge pages, or gave a program `ulimit -f`, were not offered. Found by a tester of the fixes of 2011 and 2042.

**Cause.** [The watch](../hosts-trouble.md) judges by the error's number.

**Fixed.** A refusal of huge pages is an answer, and programs are no longer watched (2450).

**Open.** The leak, and any limit that a model sets on its own process. To pass `EMFILE` on would let a host's limit decide the rows. A probe that meets such an error also blames the FMU's file.

**Tests.** `test_the_watch_changes_nothing_on_a_sound_host`, and `test_so_is_the_end_of_the_descriptors_that_a_model_leaks`, which is expected to fail.
