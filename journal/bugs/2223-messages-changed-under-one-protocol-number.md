# 2223, 2225, 2226 and 2241: messages changed under one protocol number

**Found by** a tester of the operator's tools, and 2241 by a tester of the clients. Each mixed programs of 7361b0ec and a71f06b5, which both spoke protocol 6.

| Bug | How it showed | What had changed |
| --- | --- | --- |
| 2223 | After an accepted loss, new hosts served a closed model, and old hosts offered nothing for good. | The last field of `Elsewhere` listed models, where it had listed hosts. |
| 2225 | An old master met an internal error, and its run lost its scouts. | `MODEL_TERMS` went from 6 to 8. |
| 2226 | A new broker dropped old peers' links several times a second. After an earlier loss, a rolling upgrade lost its majority. | Brief messages gained `origin`, whose default replaced the last full message's value. |
| 2241 | A new client and old brokers fed a row of sums to a model. | The refusal moved from the client to the broker, in a field that old brokers skip. |

**Cause.** The rule that the protocol [grows only by addition](../upgrades.md) was taken to begin at 0.6.0, so the schema was written anew at each change. But 7361b0ec was in use.

**Fix.** The protocol is 7, so the two refuse each other before any message.

Capabilities for the four changes were the other option. They would have covered only the changes that someone had noticed, and kept old masters that trust images, and old hosts that save wrong rows, in the cluster.

**Cost.** Users of 7361b0ec upgrade all at once, as those of 0.5.0 do. Stored data is untouched.
The capability `archive-retrieval` and offers in whole parts served only peers of 7361b0ec, and were taken out. What other entries say of such peers can no longer happen.

**Test.** `test_another_protocol_is_refused_with_both_numbers[6]` in `tests/wire/trust/test_identity.py`.
