# 5625: swept numbers still changed their unit with the model

**Found by** the tester of the fix of 5606. In each case `--set` names a model in W for one in kW, and the run finished on the wrong inputs with no note.

| Case | Cause | Fix |
| --- | --- | --- |
| A sheet's heading is `p.Gain` for `gain`, with `units = "inputs"` | The name was looked up as it is spelled. | `elements.unit_in` reads it as a heading. |
| The file has a sheet and a grid, and `--set` names another sheet | That exempted every key, and not only the sheet's. | Each key has its source, and counts as given only with that. |
| A resolution is swept | `swept_keys` had no branch for those. | It has one. |
| A swept pattern fits a connection that has its own resolution (found while fixing) | The pattern seemed to replace it. | Only a pattern replaces a pattern. |

**Not done.** The check still lists kinds of key. Those that a sweep can set and that can have a model's unit are now all there: parameters, events and resolutions. Constants were thought to state theirs, but see [5891](5891-units-inputs-follows-the-new-model.md).

**Cost.** None.

**Tests.** `test_each_part_of_a_sweep_is_given_again_by_itself`, `test_a_swept_pattern_does_not_excuse_a_connections_own_resolution`.
