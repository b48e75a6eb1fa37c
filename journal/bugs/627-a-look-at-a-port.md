# 627: another process's look at a port made a model's bind fail

**How it showed.** Suspected by a model that read the code of [fixed ports](../fixed-ports.md). With a pause put into another process's look, a model on a fleet was told that its port is in use, and finished with 0 for 7.
Without that pause it was not seen. No release had it.

**Cause.** To see if a port is vacant, a process binds it for a moment, and such looks take turns. One that missed its turn went on to lock the port without a look, and let its model bind.

**Fix.** A port at which nothing serves is locked only in a turn (`fmi/addresses.py`). Whoever misses it finds the port taken, as it would a moment later. It costs nothing else.

**Test.** `test_another_processs_look_at_a_port_is_not_taken_for_its_use` in `tests/fmi/sandbox/test_switchboard.py`.
