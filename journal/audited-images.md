# Which images are audited

## The problem

A step that is shown as saved must be right, and must stay. Rows after an image were saved at once, and [were not always right](bugs/884-an-image-that-goes-wrong-late.md).
But the brief also says that a late death must not restart a run, and an audit from step 0 is such a restart, unless a copy from step 0 is close behind already.

## Options

| Option | Verdict |
| --- | --- |
| Add the environment to what a restore compares | The fourth patch to a list that cannot be shown to be whole. A file that the model first reads after the restore, or a host that errs as it writes the image, would be next. |
| Audit every image | The simplest rule. But a pure model with one seat, or a second death, would then stop its run for a whole replay, and 74 of 97 public FMUs are pure. |
| **Audit every image but a pure one** | Chosen. Purity is a list of what is allowed, and anything else only costs an audit. It adds one flag to the master, and takes out the path that failed a run for its image. |
| Save at once, and take rows back if the audit differs | That is the bug. |
| Let the second copy simply go on, and restore nothing | As quick. But its replacement would begin at step 0, and the run would end a whole replay later. A restored copy becomes the second computation once its audit has taken over. |

Stepping goes on during an audit, as far as the run's credit, except in a loop: no other unit may step on a row that is not confirmed.

## Rows in dispute

Two rules meet in a run whose saved rows a replay contradicts: a shown step stays, and no row that is known to be in dispute is served. No crash, pause or cut leads there any more, but a host that computes wrongly does, and so does a model that does not repeat itself.
We withhold the rows, since engineers sign off on them. `saved_step` stays, and `confirmed_step` says where the results end. It is derived from the differences that the run's log has anyway, so every broker and the archive agree.
Only comparing before saving would keep both rules. That is [bug 20](bugs/020-unrepeated-rows-finished.md).

A block's wrong fingerprint is not yet a dispute. It may span saved rows, and differ only in unsaved ones of a flawed snapshot.
