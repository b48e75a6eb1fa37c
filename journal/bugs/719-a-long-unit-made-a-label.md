# 719. A column of numbers with a long unit passed as a label

**How it showed.** Under `Stiffness`, which sets nothing, `250 N/m` was refused as a likely setting. `250 N.m/rad` was a label, so every case ran the vehicle's value. Found by a tester (a model) of the clients, on a fleet.

**Cause.** A cell looked like a value only if its unit had at most six characters.

**Fix.** A longer one counts if every word in it is a usual unit, or if it is one ratio with a usual unit in it. `2 passengers` is still a label.

**What failed.** Going by its punctuation. A further tester (a model) found `50 km/h cruise` and `01_run.mat` refused, while `250 N m` still passed. A third found that usual units alone let `Nms/rad` and `mg/stroke` pass.

**Cost.** A label such as `600 seconds` must be named in `labels`.

**Test.** `test_a_column_of_numbers_with_a_long_unit_is_no_label` in `tests/scenario/read/tables/test_models_units.py`.
