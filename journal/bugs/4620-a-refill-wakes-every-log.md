# 4620: An emptied broker holds every log in memory until it is refilled (open)

**Found** while measuring [shelves](../years.md): 53 s and 180 MB at 20,000 runs.

**Cause.** Before it may vote, it must store how far each log had come. Only a log that rests can lie on a shelf, and one that lacks records does not rest.

**Fix.** None yet. It would take shelves for logs that are owed records, and a refill that wakes a few at a time.

**Test.** `test_an_empty_disk_is_refilled_a_part_at_a_time`, which is expected to fail.
