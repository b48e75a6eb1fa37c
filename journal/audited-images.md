# Which images are audited

**Replaced in 0.7.0 by [two copies](two-copies.md).** This page says how it was before.

## The problem

A step that is shown as saved must be right, and must stay. Rows after an image were saved at once, and [were not always right](bugs/884-an-image-that-goes-wrong-late.md).
But a late death must not restart a run either, and an audit from step 0 is such a restart, unless a copy from step 0 is close behind already.

## Options

| Option | Verdict |
| --- | --- |
| Add the environment to what a restore compares | The fourth patch to a list that cannot be shown to be whole. A file that the model first reads after the restore, or a host that errs as it writes the image, would be next. |
| Audit every image | The simplest rule. But a pure model with one seat, or a second death, would then stop its run for a whole replay, and 74 of 97 public FMUs are pure. |
| **Audit every image but a pure one** | Chosen. Purity is a list of what is allowed ([at first it was not quite](bugs/2400-a-pure-image-lost-kernel-state.md)), and anything else only costs an audit. It adds one flag to the master, and takes out the path that failed a run for its image. |
| Save at once, and take rows back if the audit differs | That is the bug. |
| Let the second copy simply go on, and restore nothing | As quick. But its replacement would begin at step 0, and the run would end a whole replay later. A restored copy becomes the second computation once its audit has taken over. |

Stepping goes on during an audit, as far as the run's credit, except in a loop: no other unit may step on a row that is not confirmed.

## What it costs

Seconds from a host's death near step 30,000 of a 0.8 ms model until a later step is saved, by `python -m bench images CASE --at 30000 --steps 60000`. The two commits took turns on a 32-core machine, each case on three cores of its own. Every row was right.

| Model, and `CASE` | 7361b0ec | 04a39d2a |
| --- | --- | --- |
| Pure: `late --pure` | 6.1, 5.5, 5.8 | 5.6, 5.8, 5.3 |
| It keeps a log, and has a second copy: `late --second` | 4.7, 5.1, 4.9 | 5.5, 5.6, 5.6 |
| It keeps a log, and has none: `late` | 5.5, 5.2, 5.2 | **25.6, 26.3, 25.0** |
| Open, with seats and so no early copy: `open --second` | 23.4, 23.7, 23.5 | 24.0, 23.8, 23.8 |

The third row is a whole replay, and grows with the step: about two minutes at step 150,000. That is the price, and part of bug 113. A model that only appends to its own log could perhaps count as pure, but that was not tried.

## Rows in dispute

Two rules meet in a run whose saved rows a replay contradicts: a shown step stays, and no row that is known to be in dispute is served. No crash, pause or cut leads there any more, but a host that computes wrongly does, and so does a model that does not repeat itself.
We withhold the rows, since engineers sign off on them. `saved_step` stays, and `confirmed_step` says where the results end. It is derived from the differences that the run's log has anyway, so every broker and the archive agree.
Only comparing before saving would keep both rules. That is [bug 20](bugs/020-unrepeated-rows-finished.md).

A block's wrong fingerprint is not yet a dispute. It may span saved rows, and differ only in unsaved ones of a flawed snapshot.
