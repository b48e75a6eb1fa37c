# 372: A swept resolution overrode more special ones

**How it showed.** Sweeping `"*"` also coarsened `"fine.*"`, even at the vehicle's own value. Found by a tester (a
model) of the clients.

**Cause.** A swept entry always went last, and the last pattern wins.

**Fix.** An entry keeps its place, unless a more general one follows it. It is refused if later entries leave it nothing
to set.

**Cost.** Such sweeps give other results than before.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
