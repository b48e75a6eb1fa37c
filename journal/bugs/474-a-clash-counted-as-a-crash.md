# 474: being ended for another instance's port counted as a crash

**How it showed.** A model used seven addresses in one step, each of which another instance had for a while. Its run failed as "killed each time that it was rebuilt, perhaps for want of memory".
Found by a model that read the code of [fixed ports](../fixed-ports.md).

**Cause.** The watch ends an instance by `SIGKILL`, and six of those in one step fail a run.

**Fix.** The nursery reports such an end in place of the exit code, and the host tells the master of a plain loss. Its audit log has the reason.

**Test.** `test_a_run_does_not_fail_however_often_it_is_ended_for_another_instances_ports` in `tests/host/sandbox/test_ports_in_use.py`.
