# 1641: A pure model did not find its table, and its run finished (fixed)

**How it showed.** A file of its resources was removed during the run, as by a program that clears away old files. The model opened it only in its last steps, and did without. Computed twice, the run failed. Found by a tester (a model).

**Cause.** Any look at its own folder counted as harmless.

**Fix.** The class falls when it names a file of its FMU that is missing, or has another time.

**Test.** `test_it_falls_when_another_program_has_harmed_a_file_that_it_opens`.
