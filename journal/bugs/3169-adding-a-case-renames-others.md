# 3169: Adding a case can rename another

**How it showed.** Found by a tester of the clients. `Ambient 20` is named `Ambient-20` until a case `Ambient-20` is added and takes that name. `compare` then pairs the two, though it lists their changed parameter. `SOC>20` likewise renames `SOC<20`.

**Cause.** Signs and spaces become `-`, and names are respelt only when they clash. Grid values of one file name are treated alike.

**Fix, of the wrong pairs.** A sheet is refused if one case would get the name that another has without it.

**What remains.** Where a clash renames both, as with `SOC<20` and `SOC>20` or two files of one name in a grid, the sweep still runs. `compare` then lists the runs as only before and only after.

**Cost.** A sheet with both `Ambient 20` and `Ambient-20` needs one of them renamed.

**Tests.** `test_a_case_that_would_take_the_name_of_another_is_refused`. For what remains, `test_a_case_keeps_its_name_beside_a_new_one_that_differs_only_in_signs` is expected to fail.

**Other options.** These were weighed, not built. Always respelling renames every case with a space at the upgrade, which does this harm to far more users. Refusing every clash stops sound sheets that work today. Letting the first row keep the name swaps two runs' names whenever the sheet is sorted.
