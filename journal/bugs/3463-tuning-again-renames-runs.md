# 3463: Tuning a tuned grid again renamed its runs

**How it showed.** A tester of the fixes tuned a grid over paths with backslashes twice, into folders of different depths. The second tuning renamed the runs. With one file spelled two ways for two tables, the first did.

**Cause.** `named_as` was rewritten only if the present paths called for it, and the first tuning had removed the backslashes. Two spellings became one path, and so one key.

**Fix.** An existing `named_as` is always rewritten. A second spelling gets `./` before its new path.

**Cost.** None.

**Test.** `tests/client/tuning/test_names_of_tuned_runs.py`.
