# 296: Everyday titles and gears were refused

**How it showed.** `# Copyright (C) ACME`, `Soak time [h],12` or `Abtastzeit [ms],10` above a header was refused, and so
was an MDF gear with Reverse = 14. Found by a tester (a model) of the readers, `compare` and the dashboard.

**Cause.** The fixes of 211, 213 and 220 refuse what may be a unit or a code for no value, and knew too few exceptions.

**Fix.** `Copyright (C)` is no unit. `Soak`, `Abtastzeit`, `Zykluszeit` and `Raster` name spans. `Reverse` is a state
whatever its code.

**Cost.** `Test time`, `Total time`, `Run time` and `Operating hours` still need the time's unit stated: each may as
well head the time column.

**Test.** In `tests/scenario/read/tables/test_everyday_files.py`, by this bug's number.
