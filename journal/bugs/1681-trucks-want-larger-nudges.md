# 1681. Trucks with many gears want larger nudges, and status blames something else

**How it showed.** The seven slowest of [200 unseen vehicles](../last-bits-foretold.md#200-unseen-vehicles) are trucks, at 30 to 39 steps a round trip. Status says `last bits` of `axle.force`.
With nudges of 1% of a pin's range, in place of 0.1%, they make 46 to 59, and every bit is still exact.

For number 27, at 43 to 49, status says `integer` of `speedometer.seen`. With a smooth speedometer it makes 49. Sixteen others get that cause too, and were not tried so.

**Cause.** Not known. We suspect the fit of the gear selector, whose integer seldom answers a small nudge. As in [bug 1320](1320-nudges-jump-a-gears-backlash.md), which wants smaller nudges, status has no cause for a model that fits badly.

**Open,** with no test. A pin might choose its own nudge, or a loop might try both as it tries depths.

Since nudges are [always a share of a pin's range](../rounded-loops.md#why-the-pace-stays-near-40), twenty trucks make 55, and 61 with 0.3%. That would cost a geared drive 40% of its pace.
