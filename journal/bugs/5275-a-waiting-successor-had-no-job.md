# 5275: A waiting successor had no job that could be read

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** `report`, `explain` and the archivist met an `IndexError`.

**Cause.** They looked for its job in a part, which it lacks.

**Fix.** All ask `successors.first_job`, which reads the old run's log or its archive.

**Cost.** None.

**Test.** `test_a_waiting_successor_has_a_job_and_is_archived_once_it_is_cancelled` in `tests/broker/restore/test_successors.py`.
