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

**Cost.** Up to three more starts for each control that fails.

**What remains.** The lone unit gets no inputs. So the second scenario still stalls if its mistake shows only in what one unit feeds the other. The group then fails, its control fails, and each
unit starts alone, all just as with one licence for two. Telling them apart needs the values of the group's inner connections, which its worker does not give out as it fails.

**Tests.** `tests/master/test_hopeless_starts_fleet.py`, which has both sides, and what remains as expected to fail.
