# 2922: Another test's garbage failed the test of layers (fixed)

**Found by** a run of it after the tests of vaults and pinned builds, once.

**How it showed.** `SystemError: AST constructor recursion depth mismatch`, with a warning about a subprocess transport whose loop was closed.

**Cause.** The transport was collected during `ast.parse`. Its finalizer raised, and pytest formatted the traceback, which parses too. Python 3.11.7 keeps one count of depth for both.

**Fix.** `tests/test_layers.py` collects garbage before it parses. We did not find which test left the transport.
