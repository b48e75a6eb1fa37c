# 2020: An old verdict outlives the upgrade

Since [4042](4042-an-unsigned-verdict-passed-for-current.md), no verdict without a version stands.

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** 0.5.0 passed a gearbox that was two gears out, with one allowed. After the upgrade it was still `passed`, though the changelog said that such a check is no longer judged.

**Cause.** The judge's notes hold its last judgement. They had a format number that was to be raised by hand when their meaning changed, and nobody raised it.
The same judgement could be copied into the archive when rows expire, or come from a broker that had not been upgraded.

**Fix.** Whatever holds a verdict names its judge.

- **Notes** can be made again, so they get the strictest name: their checksum is seeded with a digest of the source of `judge` and `scenario`. Nobody has to remember anything.
- **A judgement** carries `JUDGE_VERSION`. A broker takes none with a lower one from a peer, and asks the next, or its own judge.
- **Figures whose rows have expired** cannot be made again. If their judge is older, the run is `not judged`, and the reason says why and what that judge found. The numbers stay.

7361b0ec archived judgements without a version. It judges as version 1 does, but may have copied from 0.5.0's notes. A plan of edition 2 was made after the upgrade, so 0.5.0 never saw it, and its verdict stands. Any other is withdrawn.

**Not chosen.** The source's digest for archived figures too: every upgrade would void every report that has outlived its rows. So that number is still raised by hand.

**Cost.** After an upgrade, the first report of an old run reads its rows again. Runs of 0.5.0 whose rows expired under 7361b0ec lose their verdicts, also where those were right. One added field.

**Test.** `tests/judge/test_older_judges.py`.
