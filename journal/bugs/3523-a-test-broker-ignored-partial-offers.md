# 3523: A test broker forgot the models of an earlier offer

**Who found it.** A run of the fleet tests on crowded cores.

**How it showed.** `test_no_message_makes_a_host_touch_a_path` timed out. The host had refused its start, as the request named an empty platform.

**Cause.** The test was wrong. A slow host offers its two models one after the other. Since the fix of 963, the second offer only names the first model, and the test broker took that name for the whole interface.

**Fix.** It keeps the earlier interface, as a real broker does. No assertion changed.

**Cost.** None.

**Test.** `tests/trust/test_lying_broker.py`.
