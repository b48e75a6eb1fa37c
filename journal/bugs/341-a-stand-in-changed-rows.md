# 341: a stand-in for a port changed a model's rows

**How it showed.** Three models finished with wrong rows: one whose peer used the same port number, one that checked its answers' sender, and one that asked its supplier's server if its port was in use.
Found by a tester (a model) of [stand-ins for ports](../fixed-ports.md), before any release had them.

**Cause.** A probe that dialled the number that it had bound was never compared with one on real ports.

**Fix.** Stand-ins are gone. That page has the cost.

**Tests.** The first three in `tests/host/sandbox/test_sockets_as_usual.py`.
