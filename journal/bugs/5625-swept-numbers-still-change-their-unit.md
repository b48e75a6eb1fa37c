# 5625: swept numbers still change their unit with the model

**Open.** **Found by** the tester of the fix of 5606. In each case `--set` names a model in W for one in kW, and the run finishes on the wrong inputs with no note.

| Case | Cause |
| --- | --- |
| A sheet's heading is `p.Gain` for `gain`, with `units = "inputs"` | `formers._finder` looks the name up as it is spelled, and finds no unit. |
| The file has a sheet and a grid, and `--set` names another sheet | `swept_keys` then exempts every key, and not only the sheet's. |
| A resolution is swept | `swept_keys` has no branch for those. |

**What it would take.** This is the third round of holes, as the check lists the kinds of key. It should compare what each number is finally assigned to, under the old model and the new. That would close [5626](5626-another-spelling-is-not-given-again.md) too.

**Test.** `test_a_swept_resolution_stays_with_its_unit_under_set` is expected to fail. The first two cases have none.
