# 3444: Two absences of a platform counted as one

**Found by** a tester of the fix to [279](279-new-runs-pinned-a-drained-platform.md).

**How it showed.** A platform was away for 280 s, returned, and went again for 40 s. Six queued reruns were moved within 20 s, and failed with other bits.

**Cause.** The wait borrowed the count of suppliers' refusals, but nothing cleared it. It lapsed only 60 s after its last use.

**Fix.** `Absences` ends a count once a host would take its group. It looks each second, as no run need be asking just then.
Counts are kept by platform too. Otherwise, in a batch with two platforms, one's absence would count against the other.

**Cost.** A platform that keeps returning keeps its reruns waiting for it. A return of under a second can go unseen.

**Test.** `test_two_absences_of_a_platform_are_counted_apart`. Its first version looked only at the end, and passed without the fix, as the reruns moved away and back.
`test_a_rerun_that_got_another_platform_fails_if_its_bits_differ` restores an assertion that the fix to 279 had dropped.
