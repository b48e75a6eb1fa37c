# What a signal means, and plans of earlier releases

Units, items and aliases were turned into plain numbers as soon as one reader had seen them. So a connection, a check and a
rerun could each read the same signal differently. Now each question has one place that answers it, and a plan keeps what
was written beside the numbers.

| Question | Answered in `scenario/` |
| --- | --- |
| What does a model's unit mean? | `measures.defined` |
| What unit is a table's column in? | `table_columns` |
| Do two enumerations agree? | `enumerations` |
| Which value does a variable get? | `assignment` |
| Can two runs' settings share a column? | `settings.aligned` |

## Runs that were accepted under the old rules

The new rules refuse some scenarios, and give a loop that never settles more rounds, and so other bits.

| Option | For | Against |
| --- | --- | --- |
| Today's rules for every run | One rule. | A queued run would change its meaning at an upgrade, and `rerun` would give other bits or be refused, with no file left to mend. |
| Give each old connection `factor = 1` in a rerun | No new field. | `1 * x + 0` turns -0.0 into 0.0, and it does nothing for rounds or aliases. |
| **Plans carry an edition** | An old run and its rerun keep their bits. | A rerun repeats an old misreading, so it says that it does. The checker knows only today's rounds. |

Verdicts are not part of a plan, so stored runs are judged by today's rules.
