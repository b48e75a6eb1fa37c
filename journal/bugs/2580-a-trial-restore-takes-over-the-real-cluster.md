# 2580: A trial restore takes over the real cluster

Found by a tester of the operator's tools. Three founders' backups were tried in other folders and on other ports. Their directory had the address of a fourth, real broker, and they dialled it.
The trial's override spread from there. The real founders set their stores aside, and a batch that was deleted only in the trial was deleted in the real cluster.

**Cause.** A peer's link was taken on its certificate alone, even while another process of that name was up.

**Fix.** `Twins.screen` turns such a caller away before anything that it says is heeded. See [the rule, its cost and the other options](../trial-restores.md).

**Tests.** `tests/promises/test_trials.py`, and `tests/broker/restore/test_twins.py` for restarts during the trial and for real moves.
