# 2452: A model's own errors count as its host's trouble (fixed, but for a wait that must stay)

**From 0.7.0,** an error under a limit that the model has set itself is an answer (4024). A leak still stalls.

**How it shows.** A model that leaks a descriptor a step, and copes without, is replayed without end. 7361b0ec finished its run. Models that asked `shmget` for huge pages, or gave a program `ulimit -f`, were not offered. Found by a tester of the fixes of 2011 and 2042.

**Cause.** [The watch](../hosts-trouble.md) judges by the error's number.

**Fixed.** A refusal of huge pages is an answer, and programs are no longer watched (2450).

**Why waiting is the only safe thing.** When a model meets its host's limit on open files, memory or file sizes, there are three choices.

| Choice | Outcome |
| --- | --- |
| Pass the error on | A model that copes cannot be told from one that takes a table it cannot open for zeros. That one finishes with rows that its host's limit decided, alike in both computations. |
| Fail the run | Tried, for limits of 1,024 files or more. A leak cannot be told from a sound need, so a host's setting failed sound runs for good ([2806](2806-a-hosts-file-limit-failed-sound-runs.md)). |
| Stall | Every row is right, and the run goes on once a host allows more. The customer can cancel it. |

The same holds for a limit that a model sets on its own process. A probe that meets such an error blames the FMU's file.

One fixed limit on all hosts, whose error would be an answer, was weighed too. A low one changes the rows of models that leak and finish today. At systemd's 524,288 it turns a stall that names its cause into rows that nobody is warned of.

**Tests.** `test_the_watch_changes_nothing_on_a_sound_host` and `test_a_run_waits_for_a_higher_limit_on_open_files_and_says_so`. `test_so_is_the_end_of_the_descriptors_that_a_model_leaks` is expected to fail.
