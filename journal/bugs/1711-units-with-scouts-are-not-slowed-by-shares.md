# 1711: Units with scouts are not slowed by shares

**Open for batches of long runs.** Behind 500 short runs with scouts, a colleague's run took up to eight times as long as alone. It now [takes no longer](../fair-shares.md#except-on-a-host-with-a-backlog).
What is left is a batch of up to 1,000 runs of over 5,000 steps, all of which have places.

**Cause.** Its copies [take no turns](../fair-shares.md#copies-with-scouts-take-no-turns), so the kernel divides the CPU among their processes. Turns there halved the host's steps.

**Tried in code.** The account that had used least never waited, and each other one could have only so many scouts at work.
`bench fair --runs 100 --steps 5001` on three cores of a busy machine, once each, with no check of the rows. Alone, the colleague's run took 7 to 8 s.

| Scouts for each core | The colleague's run, s | Steps a second, with shares 1 and 3 | The batch's runs that saved nothing for over 5 s |
| --- | --- | --- | --- |
| Any number, as now | The benchmark's first three had not all ended when it was stopped, after 400 s | | Not measured |
| Four, or one beside a scout of that account | 63, 44, 39 | 345 and 830 | Not measured |
| One | 36, 30 | 1,127 and 370, over only 8 s | Up to 95 of 100, for up to 12 s. None before the colleague came |

Only the last passes the test. Neither was kept: the colleague's run still takes over four times as long, and a copy's real steps wait behind its held guess, which stalls sound runs.

**A fix would** weigh accounts in the kernel, with a cgroup for each.

**Test.** `test_on_a_host_with_a_backlog_scouts_go_one_at_a_time_and_a_newcomers_waits_for_none`. For the rest, `test_one_copy_with_a_scout_gets_as_much_cpu_as_another_companys_nine` is expected to fail: the one gets a tenth. On a fleet: `python -m bench fair --runs 100 --steps 5001`.
