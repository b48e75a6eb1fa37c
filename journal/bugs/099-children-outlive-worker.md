# 99: a model's programs outlived its worker

**How it showed.** A model's solver kept the only licence after its worker was killed, so the rebuilt unit never started. Probes left solvers behind too.
Found by the directed tests of 0.4.0.

**Cause.** Only the worker itself was ended.

**Fix.** A process that runs models takes a mark that all its descendants inherit: its soft limit on file locks, which Linux does not enforce.
Whoever sees it end kills all that bear the mark (`fmi/offspring.py`). An agent does so for all its workers when their nursery dies, and as it starts.

A process group would miss a daemon, and take workers out of the reach of a signal to the agent's group. A subreaper cannot tell whose orphan it has
adopted, and a variable of the environment does not survive `env -i`.

**Cost.** One look at every process each time that some workers have ended: 3 ms for 700. A daemon that a model starts no longer serves later instances.

**Since then.** A program that changed its user or reset its limits escaped, until [2424](2424-a-program-that-resets-its-limits-lives-on.md).

**Test.** `tests/host/sandbox/test_child_programs.py`.
