# 5913: A dated seed that shows late passes the probe (open)

Found by a tester of the fixes of 4025, 661, 5059 and 5332.

**How it shows.** An open model seeds itself from the minute, and first draws at step 500. Or its seed changes only by the month. Two runs differ.

**Cause.** A probe takes 100 steps, and its false dates lie within three days. Like a seed that a parameter turns on, it is what [661](661-a-seed-from-the-clock-passed-twice.md) leaves, and has its expected failure.
