# 276. A hopeless start stalls, as its control fails too

**How it showed.** Found by a tester (a model) of the hosts. Two scenarios that can never start stay `stalled`, and blame the supplier:

- The model refuses a stop time past 1,800 s, and the scenario's step is 3,600 s.
- Two units of one model in a loop each need a channel of their own, which a parameter sets, and one has a bad gain.

**Cause.** The control start of [201](201-a-hopeless-start-stalled.md) does what no probe did. It rounds the probe's stop time up to one of the scenario's steps,
and it starts every unit of the group with its defaults. So it fails, which counts as the host's trouble.

**Fix.** The control takes the probe's step. If a group's control fails, the unit that the scenario failed in is started alone, three times in a random order: with its
defaults, and with its own parameters with and without the stop time. The run fails only if the first passes, and the others fail in every way that the scenario did (`starting/control.py`).

**Not built.** A control with one unit of each model, and no more. A host with one licence for two units would pass it, and its trouble would fail the run. With the fix, that unit
starts alone with its own parameters too, so the run stalls.

A lone unit gets no inputs, so a mistake that showed only in what one unit feeds the other still stalled. The control therefore also starts the whole group with its own parameters and no connections,
twice, and with its defaults twice more, in a random order. If only the former pass, the inputs are to blame. With one licence for two, none passes.

**Cost.** Up to seven more starts for each control that fails.

**Tests.** `tests/master/test_hopeless_starts_fleet.py`, which has both sides.
