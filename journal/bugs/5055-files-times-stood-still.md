# 5055: The times of a model's own files stood still (fixed)

**How it showed.** A model that compares its files' times with each other, or with its clock, found them all as old as the run. Found by a tester of rows.

**Cause.** The guard hears of no write, so it gave the run's date for every written file.

**Fix.** After each change through a descriptor, the runner sets the file's time to its unit's clock. Images keep that. Folders, and files that were last changed by `truncate` or without libc, still bear the date.

**Cost.** Two more system calls for each write to a file. Printing has none.

**Test.** `test_a_files_time_is_its_units_clock_at_the_last_change`.
