# 242: an early second copy took a licence, or a port, and failed a healthy run

**How it showed.** Two licences served two units. The costly one's early copy took the second, and the other unit's error failed the run. A model that talks to its solver on a fixed port
was failed by its own early copy, as "does not repeat itself". 0.4.0 finished both. Found by a tester (a model) of the rows.

**Cause.** The fix of [bug 113](113-late-death-cost-a-whole-replay.md) took a model without `seats` to allow any number of instances.

**Fix.** A model gets an early copy only if its imports show that it uses no files, sockets or programs; or if its owner has set `exact_state`, which already means two instances, and then only on
another host. Such copies end before another unit's error in that run is believed.

**Rejected on paper.** Ending all runs' early copies at a supplier's first error: every real error would cost each of them a whole replay.

**Cost.** Most exported models use files. Without `exact_state`, a costly one is computed again only after its last row, which doubles the time that it limits.

**What remains.** With `exact_state` and no `seats`, one run's early copy can hold a licence that another run's unit asks for in the middle of its steps. So can any other run.

**Tests.** The last two in `tests/master/test_repeats.py`.
