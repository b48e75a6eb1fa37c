# 1711: Units with scouts are not slowed by shares

**Open for batches of long runs.** Behind 500 short runs with scouts, a colleague's run took up to eight times as long as alone. It now [takes no longer](../fair-shares.md#except-on-a-host-with-a-backlog).
What is left is a batch of up to 1,000 runs of over 5,000 steps, all of which have places.

**Cause.** Its copies [take no turns](../fair-shares.md#copies-with-scouts-take-no-turns), so the kernel divides the CPU among their processes. Turns there halved the host's steps.

**A fix would** weigh accounts in the kernel, with a cgroup for each.

**Test.** `test_on_a_host_with_a_backlog_scouts_go_one_at_a_time_and_a_newcomers_waits_for_none`. For the rest, `test_one_copy_with_a_scout_gets_as_much_cpu_as_another_companys_nine` is expected to fail: the one gets a tenth. On a fleet: `python -m bench fair --runs 100 --steps 5001`.
