# 478: a clash that could never end stalled its run

**How it showed.** A unit used 40 passing ports, and then asked the fixed port of another unit of its run. It was ended and replayed for ever.
Found by a tester (a model) of fixed ports. The fix of [474](474-a-clash-counted-as-a-crash.md) caused it, before any release.

**Cause.** Nothing was learnt from the clash of an instance that picks its ports by chance, and its end no longer counted as a crash.

**Fix.** Its third clash with its own run at one address, by `bind` or by a dial, is learnt like any other instance's first. The run then moves the unit, or fails and says why.

**Cost.** Two more replays than another instance takes. A unit whose "random" ports repeat in each replay can fail its run, where the other unit would have given the port up in the end.

**Considered.** Learning the first clash. One unlucky pick would then fail a sound run.

**Test.** `test_a_run_fails_if_a_unit_that_picks_by_chance_always_meets_another` in `tests/host/sandbox/test_ports_in_use.py`.
