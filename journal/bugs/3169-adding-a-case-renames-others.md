# 3169: Adding a case can rename another

**How it showed.** Found by a tester of the clients. `Ambient 20` is named `Ambient-20` until a case `Ambient-20` is added and takes that name. `compare` then pairs the two, though it lists their changed parameter. `SOC>20` likewise renames `SOC<20`.

**Cause.** Signs and spaces become `-`, and names are respelt only when they clash. Grid values of one file name are treated alike.

**Fix.** None; it is open. Alone in a sheet, either text gets the name `Ambient-20` in released versions. So once both are there, one must change or the sheet must be refused.

**Cost.** None.

**Test.** `test_a_case_keeps_its_name_beside_a_new_one_that_differs_only_in_signs` in `tests/scenario/read/test_sweep.py`, which is expected to fail.

**Other options.** These were weighed, not built. Always respelling renames every case with a space at the upgrade, which does this harm to far more users. Refusing a clash stops sound sheets that work today. Letting the first row keep the name swaps two runs' names whenever the sheet is sorted.
