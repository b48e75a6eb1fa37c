# 1140. Four things looked better than they were

| What showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A reload of the first page put an older batch in a deleted one's place. | Only the script's memory knew which batch it had shown. | The browser's history entry keeps it. | `test_a_reload_does_not_put_an_older_batch_in_a_deleted_ones_place` |
| A report's table said `passed` of a run with no checks. | Only pages used the label. | CSV and Parquet use it too. JSON's `verdict` and every `passed` stay, as they follow the exit status. | `test_nor_does_a_table` |
| A plot showed 101325 Pa as its limit, its greatest and its least value. | Labels had six digits. | They get as many as tell them apart. | `test_an_axis_has_the_digits_that_tell_its_labels_apart` |
| `fleet up` with a wider policy and a host's `data` emptied said nothing of the limit that stayed. | It read only the hosts' problems, from a report up to 2 s old. | It names the limit. A host writes its report before it says that it is ready. | `test_up_says_when_a_wider_policy_opens_nothing` |

**Left as it is.** A Warning from `Terminate` is not counted. That call comes when a host frees a copy, which is after the run's last record.
To count it, every run's end would wait for a further round trip and for up to 5 s of each model's clean-up. No row depends on that call.
