# 5221: `rerun --failed` did not wait, and Python's `rerun` crashed on a list

**Found** by a tester of scenarios and results.

**How it showed.** The command said that no run had failed, and then one did. `client.rerun(batch.runs[:1])` raised AttributeError.

**Cause.** The command chose its runs before it waited. The call took any list for statuses.

**Fix.** The command waits for the whole target first, also with `--current-models`. The call asks for the statuses of other targets.

**Cost.** None.

**Test.** `tests/client/api/test_reruns.py`.
