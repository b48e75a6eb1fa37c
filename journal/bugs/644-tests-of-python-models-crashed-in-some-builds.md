# 644. Tests of Python models crashed, in some builds and some orders

**How it showed.** Found by running `make test` as an ordinary user on 2 cores. Four test processes died by a segmentation fault, each at its first Python model. Those tests passed alone, and in CI.

**Cause.** To learn which libraries are global, the loader looks up their symbols until one is found. Three of its own are resolvers, which a lookup runs. One then used a regular expression that was not yet compiled.
That took a process which had loaded a C model before, a library whose names clash with the process's, and a build whose hash table lists that resolver first.
A worker gives a Python unit a process to itself, so we know of no run that met it.

**Fix.** Resolvers are not looked up. Their answer could never have matched.

**A wrong guess.** That the user or the cores mattered. Fewer test processes only made it likelier that one of them had both kinds of model.

**Cost.** None.

**Test.** `tests/fmi/sandbox/test_resolvers.py`.
