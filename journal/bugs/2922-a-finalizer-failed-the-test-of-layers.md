# 2922: Another test's garbage failed the test of layers (fixed)

**Found by** a run of it after the tests of vaults and pinned builds, once.

**How it showed.** `SystemError: AST constructor recursion depth mismatch`, with a warning about a subprocess transport whose loop was closed.

**Cause.** The transport was collected during `ast.parse`. Its finalizer raised, and pytest formatted the traceback, which parses too. Python 3.11.7 keeps one count of depth for both.

**Fix.** `tests/test_layers.py` collects garbage before it parses.

**The leak.** It lay in `PreparerPool`, which alone makes such transports. It killed a helper and left the rest to the event loop, so a loop that ended first left the transport open. The pool now closes it at once. That costs a private attribute of asyncio, which has no public way.

**Not found.** Which test met that race. We watched every transport through two runs of the tests of vaults and pinned builds, and none outlived its loop.

**Test.** `test_a_loop_may_end_before_a_killed_helper_has`. Without the fix it fails, and the same finalizer raises.
