# 715. A sweep's `25.000 N/m` ran as 25

**How it showed.** A sheet of cases with semicolons, as a German Excel saves cells whose format shows a unit. `25.000 kg` was refused as doubtful, but `25.000 N/m` ran as 25, and `1,250 kg.m2` as 1250.
`1.200 N m` ran as 1.2 even with `decimal = ","`. Found by a tester (a model) of the clients, on a fleet.

**Cause.** The search for the decimal mark took off only usual units, while the reading of a cell took off any. A unit with a space was left to the parameter, which always reads a point.

**Fix.** A number that fits both marks raises the doubt before any word, and a unit may have spaces.

**Considered, and not built.** Letting every such number prove a mark. A String such as `2.0 TDI` would then get a sheet with decimal commas refused, or decide how its other numbers are read.

**Cost.** A sheet whose only doubtful number stands in a String, as in `1.600 ccm`, needs `decimal`. So does one whose only proof stands before an unusual unit.

**Tests.** The first two in `tests/scenario/test_models_units.py`.
