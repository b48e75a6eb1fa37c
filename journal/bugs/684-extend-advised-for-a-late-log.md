# 684. `extend` was advised for a log that the run never reaches

**How it showed.** A later part of a split log starts at 2,345 s. Its refusal advised `extend = true`, with which the whole run got its first row.
Found by a tester (a model) of the clients.

**Cause.** One message served every table that starts after time 0.

**Fix.** If the table starts after the run's end, the refusal says so, and advises counting its times from the run's start.

**Not taken.** Refusing it with `extend` too, for the reason in bug 379: a short trial of a long scenario is ordinary. So with `extend`, such a table still gives its first row, as the manual says.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
