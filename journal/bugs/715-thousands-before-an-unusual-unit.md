# 715. A sweep's `25.000 N/m` ran as 25

**How it showed.** A sheet of cases with semicolons, as a German Excel saves cells whose format shows a unit. `25.000 kg` was refused as doubtful, but `25.000 N/m` ran as 25, and `1,250 kg.m2` as 1250.
`1.200 N m` ran as 1.2 even with `decimal = ","`. Found by a tester (a model) of the clients, on a fleet.

**Cause.** The search for the decimal mark took off only usual units, while the reading of a cell took off any. A unit with a space was left to the parameter, which always reads a point.

**Fix.** A unit may have spaces. In a column with a doubtful number before any word, all numbers before words count, as doubts and as proofs.
Elsewhere they do not, or a String such as `2.0 TDI` would get a sheet with decimal commas refused.

**What failed.** At first such numbers could raise a doubt, but prove nothing. A further tester (a model) showed that `0.875 N m` and `1.125 N m`, beside a column of `1,5`, then ran as 0.875 and 1125.

**Cost.** A sheet whose only doubtful number stands in a String, as in `1.600 ccm`, needs `decimal`. If that column has `2.0 TDI` too, it proves a point for the whole sheet.

**Tests.** The first three in `tests/scenario/read/tables/test_models_units.py`.
