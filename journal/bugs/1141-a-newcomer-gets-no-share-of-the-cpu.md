# 1141. A newcomer gets a place, but no share of the CPU (open)

**How it showed.** A colleague's run behind a batch that filled three cores took 2 to 4 times as long as alone, and far longer behind 61 long runs with scouts. [The figures](../starts-and-shares.md).

**Cause.** Shares decide who gets places. The kernel then divides the CPU among processes, whoever they belong to.

**Left to try.** A cgroup for each account, or holding back the scouts of those above their share.

**Test.** None, as it is a matter of speed: `python -m bench campaign --colleague 25`.
