# 2345: Runs that no fault touched stood still

**Open.** Found by a review of 7361b0ec's documents and journal, as K47. "Others go on" broke in [the records](../promise-list.md) `campaign` 170034 and 170100, `io` 140011 and `write-off` 154001.

**Cause.** Those four were not traced. Each shared its cores with much other work. One later stall was traced to a lack of CPU, which does not prove the same of them.

**The trace.** At 132002bb a tester made [new records](../promise-list.md#at-ac) of `campaign` (twice), `write-off` and a plan like `io`, at half load on three cores each. None broke that rule.
`site-night` 260031 did: three runs that no fault touched took 7.7 s to row 0.

- The hosts' audit logs show 143 copies started within a second.
- By the kernel's counters, the three cores were under 1% idle throughout. Workers, which are niced, got a sixth to a third of the time in user mode.
- It was not the disk: there was no wait for I/O, and an fsync took at most 3 ms.
- On six otherwise free cores, the same seed took 2.3 s to row 0, and broke no rule.

**Test.** None. Records with cores to spare have not repeated it.
