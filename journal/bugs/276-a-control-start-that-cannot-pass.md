# 276. A hopeless start stalls, as its control fails too

**How it showed.** Found by a tester (a model) of the hosts. Two scenarios that can never start stay `stalled`, and blame the supplier:

- The model refuses a stop time past 1,800 s, and the scenario's step is 3,600 s.
- Two units of one model in a loop each need a channel of their own, which a parameter sets, and one has a bad gain.

**Cause.** The control start of [201](201-a-hopeless-start-stalled.md) does what no probe did. It rounds the probe's stop time up to one of the scenario's steps,
and it starts every unit of the group with its defaults. So it fails, which counts as the host's trouble.

**Open.** No fix was tried. The control could take the probe's step, and one unit of each model. But then a host with one licence for two units would pass it, and its trouble would fail the run.

**Tests.** `tests/master/test_hopeless_starts_fleet.py`, expected to fail.
