# 432. A client's receipts made a broker with a failing disk log a traceback

**How it showed.** In a record of the promise check with read errors. Found by a tester (a model) of the core.

**Cause.** Checking a receipt reads the store. Links of brokers and hosts expected that to fail, and clients' did not.

**Fix.** The link is closed, as those are. It costs nothing.

**Test.** `test_so_does_one_that_is_met_in_a_clients_receipts` in `tests/broker/test_service.py`.
