# 5220: A forked child removed the folder of its parent's own models

**Found** by a tester of the clients.

**How it showed.** After a `multiprocessing` worker had waited on an inherited `Client`, every run with the engineer's own FMU stalled.

**Cause.** To a child, its parent's agent looks dead. It cleared up after that, and started another.

**Fix.** A child forgets the agent as it is forked, and starts its own if it needs one.

**Cost.** None.

**Test.** `test_a_child_does_not_take_its_parents_agent_for_dead`.
