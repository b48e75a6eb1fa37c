# 1440: A rounded loop fell to about one step a round trip

**Open.** Taxi 15 of `exported` with seed 90417, [tuned](../tuning.md#on-unseen-families), made about 20 steps a round for most of its run. From step 158,941 at the latest it made 22 steps a second, alone on its fleet,
until we stopped it two minutes later. Scouts were on, with windows of 29 to 48 steps, by the plain method and then by Newton's. It had pulled away from a stop near step 158,000. Rows that we sampled showed no anti-lock or traction control.

**Cause.** Unknown. The window may have fallen below the block that a probe needs.

**Test.** None. It was seen once, after ten minutes on a fleet.
