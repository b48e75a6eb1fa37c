# 281. A removed model is accepted while its supplier is out

**How it showed.** Found by a tester (a model) of the hosts. A model's file was removed, but its `[policy]` table stayed. With the host up, a scenario that used it was refused.
With the host down it was accepted, and stalled after the host's return.

**Cause.** The table keeps the name in the host's statement. `Catalogue.news` looks only at models that have a current version, so the directory keeps this one.

**Open.** No fix was tried. Removing the table too avoids it.

**Test.** `tests/host/test_removed_models_fleet.py`, expected to fail.
