# 2200: A large batch kept out a customer below its share

**How it showed.** Found by a tester of the promises, in a71f06b5; no release had it in this form. Beside one company's 1,001 costly runs, 42 of another's 60 cheap ones stayed queued, though it had had a twentieth of the CPU.

**Cause.** A host with a backlog keeps only [enough copies](../starts-and-shares.md#enough-copies), and divided that count by shares. A count knows no cost, and it never grows while CPU is short.
7361b0ec had the same flaw for as long as runs kept ending.

**Fix.** That limit does not hold an account that has lately had under 90% of its share of the measured CPU. The tenth keeps two equal campaigns from letting each other in by turns.
Going by the places' sizes was rejected on paper, as they leave out scouts. Taking the limit out would have brought back bugs 1480 and most of 1711, and left the older flaw.

**Cost.** A shared host may keep more copies than it needs, as the cheap ones raise the count that all divide. The loss of pace was not measured.

**Test.** `test_cheap_runs_start_beside_a_backlog_until_they_have_their_share_of_cpu` in `tests/host/admission/test_reservations.py`, for each of the limit's four causes. On a fleet, all 60 then started within 10 s.
