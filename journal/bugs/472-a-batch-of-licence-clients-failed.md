# 472: a batch failed whose units each had one port for a moment

**How it showed.** Eight runs each had two units of a model that binds a fixed port for a licence query of 0.3 s. One by one all finished. As a batch, six failed and two stalled.
Found by a tester (a model) of fixed ports. The fix of [462](462-one-port-for-a-moment.md) caused it, before any release.

**Cause.** A `bind` that waited 2 s behind other runs ended its instance. The next one locked the port for life, so its run's other unit could never have it.

**Fix.** That of 462 was taken out. Such a run is refused at submission, and runs with one such unit take turns.

**What remains** of 462, by reading: if only some parameters bind the port, no probe sees it, and a run with two such units may still fail beside others.

**Test.** `test_a_batch_whose_units_have_a_port_for_a_moment_is_refused_or_finishes` in `tests/host/sandbox/test_ports_in_use.py`.
