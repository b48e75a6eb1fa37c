# 115: `models` said "scouts: yes" of a model that lost them in every run

**How it showed.** Found by the directed tests of 0.4.0. A model began to look for a file at step 200, after the probe's last. Each run fell to one step a round
trip, while `models` and `check` went on promising scouts.

**Cause.** Only the probe's finding was kept. Bug 24 added scouts that differ, but not those that the seal ends.

**Fix.** A host that sees a build lose its scouts by its own doing offers it with that `scouts_problem`, and keeps that on its disk. Brokers pass it to the
supplier's other hosts. Later runs still try, since other parameters may take another path. A group of several builds blames none.

**Cost.** One run with unusual parameters marks its build for good. That changes forecasts and notes, and no run.

**Undone** by [5405](5405-lost-scouts-stuck-to-a-build.md), as it changed runs after all.

**Still open,** with a test that is expected to fail: only a run says so. We built two probes that go on for 0.25 s, in windows of 256 steps, and offered seven models on a fleet.
One believes the first call that ends a sealed scout. The other takes that step for real, and goes on as a run would. Wrong answers of `models` are in bold:

| The model looks for a file | Keeps its scouts in a run | As it is | Sealed | With real steps |
| --- | --- | --- | --- | --- |
| never | yes | yes | yes | yes |
| from step 200 on | no | **yes** | no | no |
| from step 1,000,000 on | no | **yes** | **yes** | **yes** |
| only with the scenario's parameter | no | **yes** | **yes** | **yes** |
| once, at step 200 | yes | yes | **no** | yes |
| past the end of its data, where no run goes | yes | yes | **no** | **no** |
| there, and then aborts | yes | yes | **no** | yes, but the crash cost its platform a digest |

Both were taken out: the first is wrong more often, and the second as often on these, while it drives models into crashes that change their platform.
A third took 2,000 steps in a trial of its own, so that no crash could cost a digest. It passed this bug's test, and was taken out too.
On models like the first six it answered as the second did, so it only trades one wrong answer for another, and costs every model one more start.
No probe can be right for all. For any steps and parameters that it tries, there is a model that does just what the first row's does with those, and looks for a file with others.

| Not built | Why |
| --- | --- |
| Judging by the model's imports | Most exporters' libraries import file calls, and keep their scouts. |
| Letting scouts look at files | A scout's writes are not made, so it could get another answer than its unit: bug 24. |
| Probing in `check`, with the scenario's parameters and length | What a model does also depends on its inputs, which only the whole loop gives. That probe would be the run. |
| Saying "no" until a run has kept its scouts | Wrong for every model like the first row's, and a later run can still lose them. |

`models` is asked before there is a scenario, and a build can keep its scouts in one scenario and lose them in another. So no yes or no for a build is right for all its runs,
unless no run has scouts. The wrong answer costs time only: such a run goes on in lockstep, with the same rows, and its status gives the reason.

**Test.** `tests/host/models/test_lost_scouts_fleet.py`.
