# Starting with difficulty, and ending early

## Models that cannot pass the plain initialisation

Exporters give inputs the start value 0, so a model that computes power over voltage fails at its first reading, and often
stays failed. Others refuse to start without a stop time. Neither is declared anywhere, and scenarios that ran had to keep
their bits.

| Option | Why not |
| --- | --- |
| Always pass the stop time, and read in the order of the wiring | Some models' results depend on either. |
| Let the host's probe find out | It knows only default parameters and start values. A model that fails with those may pass the plain way in a scenario. `convoy reference` has no probe. |
| A key in the scenario | The customer cannot know, and is not shown the model's message. |
| Try again inside the worker | A crash or a Fatal ends that, and a model's producers lie in other workers. |

So the master tries: each failure changes one unit's treatment, and the run begins again in new workers. What worked is
saved with the exchange, so a rebuilt copy does not search.

Three things were not in the first sketch:

- **The unit that fails need not be the cause.** An infinity from a division travels round a loop, and surfaces as
  another model's NaN in row 0. Readings now say which units gave a value that is not finite, and those are treated first.
- **The order of failures must not matter.** In the first round they are independent. In a later one, one unit's cure may spare
  another, so the master waits for the whole round and takes the first group's.
- **A passing trouble looks like a need.** If a licence server refuses once, the next attempt passes with a stop time, and might
  give other bits than an undisturbed run. A start that passes is proof. One that fails is never more than evidence.

| When to believe a failure | What gets through |
| --- | --- |
| Two searches agree (up to 0.4.0) | Refuse, grant, refuse ([bug 21](bugs/021-passing-trouble-changed-the-start.md)). A licence that lingers after each use does just that. |
| An instance like the probe's starts beside it | Any server that alternates. `convoy reference` has no probe. |
| Probe the need, and pin it | A trouble during the probe. It also loses needs that depend on parameters or on a neighbour's values. |
| More searches, in a fixed order | A trouble with the same period. |
| **Eight trials of each failure and eight of the cure, shuffled, and one more of the cure** | A fixed series of answers: one order of 12,870. Independent refusals, at their worst rate: under one run in 65,536. |

If no treatment helps, four trials of each failure are shuffled with four *controls*: the group's models with their default values, started as
the host's probe once did. A control that fails shows a trouble, and the run stalls, unless [the blamed unit alone](bugs/276-a-control-start-that-cannot-pass.md) shows otherwise. Groups that had no part in a failure keep their workers
through all trials, since their hosts answer the same questions from memory.

The price is that a model which needs a stop time is instantiated 19 times, and a broken one with inputs about 20 times before its run
fails. Scenarios that pass the plain way pay one more log record.

## Ending early

Our first design passed a model's wish to end as a failure of the next step, which the master would turn into a finish. But
if another unit fails in that same step, the run's state depends on whose message comes first, and a new master has not
heard either.

Instead the wish is one more cell in the unit's row, and the unit is then left alone. That makes it a stop like any other:
a limit on a cell. It is saved, compared in replays, proven by scouts and confirmed after a snapshot, with no code for any
of those. The master searches rows as they are released, so a row after the last is never saved, and a failure after it is
never reached. A new master searches the last saved rows again, as its predecessor may have died between the rows and the end.

Upstream units may have run far past the last row. That CPU is wasted, but holding them back would slow every run that has a stop.

`convoy reference` runs such a scenario twice, first to learn its length. Spooling the rows would have needed a night's worth of disk.

## Start values of inner variables

FMI lets an importer set any local variable with an exact or approximate start. Publishing those like parameters would have
shown suppliers' inner names to customers on the day of the upgrade, also under `parameters = ["*"]`. So they need their full
name in the policy. Outputs' start values are open by default, since their names are known already.

## The rules for a difficult start

If a unit fails in items 1 to 3, or in step 1, the run begins again with one change for that unit, until it starts or none is left:

| Change | Helps a model that |
| --- | --- |
| It is told the stop time. | refuses to start without one, or reports an error in step 1. |
| It is neither set nor read until the others' values have settled. Such units join one at a time, producers first. | divides by an input, or otherwise needs it before its first reading. |

Until a unit joins, the inputs that it feeds get its outputs' start values, or keep their own. If every model in a loop needs
the others' values, give one of their inputs a first guess in `parameters`. `status` names the units that needed a change.

A busy licence server looks like such a need, so a change is kept only after trials in a random order: the unit must fail eight
more times without it, and never with it. If no change helps, the host tries the model with its default values.
If that works, the run fails. If not, it stalls with the reason. Where a model has never started on its defaults, and uses
files, sockets or programs as a licence check would, the run stalls for 10 minutes and then fails.
A model whose binary no host can load is refused. Its hosts try it again every 30 s.
