# 116: a stopped agent logged no `ended`

**How it showed.** Found by the directed tests of 0.4.0. After SIGTERM the audit log had only `started` for each copy, and so none of its CPU time.

**Cause.** The agent killed its workers without evicting their copies.

**Fix.** It evicts them before it closes the log. That costs nothing.

**Test.** `tests/host/models/test_hard_times.py`.
