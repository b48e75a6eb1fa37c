# 600. On a host, the programs that a model started ignored SIGINT

**How it showed.** A model stopped its solver with SIGINT, and read the result that the solver writes as it stops. A fleet finished with 0, and `convoy reference` gave 7. 0.4.0 does the same.
Found by a tester (a model) of the core.

**Cause.** The nursery ignores SIGINT, as Ctrl-C is the agent's to handle. Its workers inherited that, and an ignored signal outlasts `exec`.

**Fix.** A worker takes the default action, as the reference's process does. A handler that does nothing would also be reset by `exec`, but Ctrl-C would then end a solver and leave its model to go on without it.

**Cost.** Ctrl-C at a host's terminal ends its workers at once, a moment before the agent would.

**Test.** `test_a_model_can_interrupt_its_solver` in `tests/host/sandbox/test_child_programs.py`.
