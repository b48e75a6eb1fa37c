# 2728, 2945, 2963, 2982: Tests that fixes had changed

**Who found it.** The testers (models) of early second copies, of the fixes to stalls, of those to restores, and of those to native code. Each judged the tests that its fixes had changed, and had written none.

| Test | What was weaker | State |
| --- | --- | --- |
| `test_early_copies_give_up_their_licences_before_another_units_error_is_believed` | A fixture hid bug 2940. | Put back. |
| `test_a_loop_without_scouts_takes_its_delay_in_steps_each_round_trip` | It ran without early copies. | It has them, and times the steps and the second computation's tail apart. |
| `tests/promises/test_snapshots_are_confirmed.py` | Its guard no longer held the audit back, which left a race. | The guard holds an early copy too. |
| The stories of archives and of histories | They claimed the archive more often than the rule needs. | They claim only after an override or a power cut, and the first waits for whole archives before that. |
| `test_a_broker_with_many_runs_does_less_for_each_and_still_mends_a_lost_link_at_once` | It runs without early copies. With them its second window costs more than its first. | It compares the same window of two clusters, with and without them. That found 3253. |
| `test_an_audit_and_its_restored_copy_take_each_step_a_second_apart`, with no loop | Saving does not wait for the second copy, or the run would end before its fault. | Saving waits, and the model is slower instead. |
| `test_a_trailing_copy_is_on_another_host_keeps_its_distance_and_takes_no_snapshots` | The distance is a second's steps, and was 64. | A faster twin asks for 64. That found 3251. |

Several other tests take the fixture `late_second_copies` or `saving_at_once`, which keeps their triggers. Some have no twin with early copies.
Only the archive's simulator gives brokers homes, so the others never meet the rule about twins.
