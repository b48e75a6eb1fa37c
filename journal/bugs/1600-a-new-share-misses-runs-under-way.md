# 1600: a new share does not divide the CPU of runs under way

**How it showed.** A host learns a company's share only from the `Reserve` of each copy. So `convoy broker share` counts for a host's CPU only in copies that start afterwards.

On one busy core, two companies had 12 and 3 long runs. These are the steps that each saved in 20 s, from 12 s or more after each change:

| | 12 runs | 3 runs |
| --- | --- | --- |
| Equal shares | 9,567 | 8,961 |
| With a broker dead | 16,467 | 17,262 |
| The second is given a share of 3 | 8,083 | **8,696** |
| After every node has lost power | 2,542 | 10,218 |

**Fix.** Brokers' heartbeats carry the shares of the companies that have had runs with that supplier, and of no others.

Test: `test_hosts_learn_a_companys_share` in `tests/master/test_seats.py`.
