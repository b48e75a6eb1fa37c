# 3229: Tests that the core's fixes had weakened

Found by a review, by a model that had written none of them.

| Test | What was weaker | State |
| --- | --- | --- |
| The expected failures of 201 | Any error passed for the bug. | Only a failed assertion does. |
| That of 2809 | Likewise, and one of seven cases was enough. | The mark is gone, so all must pass. |
| `test_a_lock_on_a_file_of_the_host_holds_within_its_instance` | It has one instance, and had four. | It stays so. Instances share such locks again (741), and the expected failure before it shows that. |
| `test_a_trailing_copy_is_on_another_host_keeps_its_distance_and_takes_no_snapshots` | It asks for 15 steps, then 8, and asked for 64. | The rule has changed (2723). A faster twin asks for 64. They count from the computed step, as saving now waits for the copy. |
| `test_a_first_computation_that_was_disturbed_fails_its_run_and_its_rows_stay` | It saves at once. | Without that, the row is mended and nothing fails. A twin asks for lockstep's rows in all six cases. |
| `test_a_finished_run_shows_all_its_steps_repeated_though_a_link_broke_at_the_end` | Likewise. | It runs both ways. |
| `test_a_late_answer_proves_rows_though_its_first_steps_are_saved_by_then` | Likewise. | Behind an early copy, its steps are not saved by then. It also runs with the shipped patience and no early copies. |
