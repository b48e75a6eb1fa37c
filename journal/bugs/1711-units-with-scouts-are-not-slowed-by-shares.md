# 1711: Units with scouts are not slowed by shares

**Open.** Behind 500 runs with scouts, a colleague's run took 29 to 105 s, against 13 s alone.

**Cause.** Such copies [take no turns](../fair-shares.md#copies-with-scouts-take-no-turns), so the kernel divides the CPU among their processes.

**A fix would** weigh accounts in the kernel, with a cgroup for each.

**Test.** None, as it is a matter of speed: `python -m bench fair --steps 600`.
