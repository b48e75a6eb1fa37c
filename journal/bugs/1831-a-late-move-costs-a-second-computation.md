# 1831: A late move costs a pure group a whole second computation

**Fixed.** An image stays pure only on a like host. In [a full `night`](../figures/at-full-size.md), one supplier had two kinds of machine, and four costly units moved between them in their last 10,000 steps.
Each was then computed again from step 0. The batch took 440 s, though 396 runs had ended by 279 s. All rows were right.

A group whose second computation would outlast its run now moves only to like hosts, if it has any. A rebuilt one may still go to any.

**Test.** One in `tests/master/test_samples.py` names this number.
