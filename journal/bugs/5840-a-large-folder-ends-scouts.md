# 5840: A folder of over 4,096 entries ends a model's scouts (open)

**Found** by a tester of the system's limits.

**How it shows.** A model with 4,200 resources appends to its log. Its run takes one step a round trip, and a coupled run fails. Status blames its use of files.

**Cause.** `scout_folder.c` lists the instance's whole folder into a fixed table as a scout is made. If that overflows, no path can be answered.

**Fix.** None yet. A larger table would not do: each file is looked for in all of it, and every new scout would read 100,000 files' sizes while its unit waits. The view would have to look up an unchanged file only when it is named.

**Test.** `test_a_scout_may_use_a_file_beside_thousands_of_others`, which is expected to fail.
