# 4470: A report of runs that wait took minutes

**How it showed.** The report of a paused campaign of 100,000 had not come after 80 s.

**Cause.** A run with no row still shows its parameters, and its checks' names and limits. Since [2029](2029-a-large-report-omits-parameters.md), each went the way of a run with rows: 16 to a request, a message to a judge, one back for its job, its rules resolved, and a file of notes written.

| Option | Verdict |
| --- | --- |
| Leave such runs without parameters | That was bug 2029. |
| Work them out in the broker, as for runs without rules | Decoding a job of 9 kB and resolving its rules would hold up the steps that the broker leads. |
| Send the packed jobs to the client | The fewest bytes, but the client would need the judge, and the dashboard a second way. |
| **Give the judge 1 MB of jobs at a time** | Chosen. It resolves the rules once for plans that differ only in numbers, and writes no notes. Each part goes to a broker that holds it, so all judges share the work. |

The first form decoded all of an errand's jobs at once. The garbage collector then took nearly half of the judges' time. One at a time, each is freed before a collection is due, and the judges went from 27 s of CPU to 9.

**Test.** `test_runs_that_wait_are_judged_in_bulk_and_as_they_would_be_singly`.

**Figures.** Judging 5,000 waiting runs took 18 to 20 s before, and 0.5 to 0.8 s after, three times each. A whole report of 100,000 [takes about 20 s on two cores](../engineers-timings.md), and so misses its aim of 10.
