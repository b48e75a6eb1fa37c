# 1440: A rounded loop fell to about one step a round trip

**Open.** Taxi 15 of `exported` with seed 90417, [tuned](../tuning.md#on-unseen-families), made about 20 steps a round for most of its run. From step 158,941 at the latest it made 22 steps a second, alone on its fleet,
until we stopped it two minutes later. Scouts were on, with windows of 29 to 48 steps, by the plain method and then by Newton's. It had pulled away from a stop near step 158,000. Rows that we sampled showed no anti-lock or traction control.

**Likely cause.** A window of under a block is never probed, so a loop that had slowed kept the models of that time. A rounded loop now keeps 128 steps whenever it uses Newton's method.
The same floor for exactly wired vehicles cost them 15%, so they do not get it.

**Why it stays open.** That cause is not confirmed. On the fake clock and without the floor, the same taxi dipped to 14 there and recovered. Two other icy vehicles fell to 2 or 3 for 10 to 20 s at a time.

**Test.** `tests/master/test_window.py` has the trap, in a loop that is a formula. The fleet's case was seen once, after ten minutes, and has none.

Bug 1790 had the same signs, and is fixed. Since then one tuned taxi has made 1.4 for 20 s on a fleet. On the fake clock it made 3 over the same 1,000 steps, and 18 over its first 66,000.
