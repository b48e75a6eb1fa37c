# 115: `models` said "scouts: yes" of a model that lost them in every run

**How it showed.** Found by the directed tests of 0.4.0. A model began to look for a file at step 200, after the probe's last. Each run fell to one step a round
trip, while `models` and `check` went on promising scouts.

**Cause.** Only the probe's finding was kept. Bug 24 added scouts that differ, but not those that the seal ends.

**Fix.** A host that sees a build lose its scouts by its own doing offers it with that `scouts_problem`, and keeps that on its disk. Brokers pass it to the
supplier's other hosts. Later runs still try, since other parameters may take another path. A group of several builds blames none.

**Cost.** One run with unusual parameters marks its build for good. That changes forecasts and notes, and no run.

**Still open,** with a test that is expected to fail: before the build's first run, nothing is said. These were weighed, and not built.

| Option | Why not |
| --- | --- |
| A longer probe | Any length is too short for some model, and each step delays every offer. |
| Judging by the model's imports | Most exporters' libraries import file calls, and keep their scouts. |
| Letting scouts look at files | A scout's writes are not made, so it could get another answer than its unit: bug 24. |

**Test.** `tests/host/test_lost_scouts_fleet.py`.
