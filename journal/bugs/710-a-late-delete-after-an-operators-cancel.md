# 710. A late deletion took effect after an operator's cancellation

**How it showed.** A customer asks to delete a batch that is still running, which is due to be refused. Its broker pauses, so the call gets no answer. An operator cancels the batch,
and is shown 2,178 saved steps. The broker wakes, finds the batch ended, and deletes those rows. Found by a tester (a model) of the promises, in three tries of three. 0.4.0 has it too.

**Cause.** A [ticket](../late-requests.md) is void once another request on its subject is decided. A batch's subject began with the asker's company, so that a stranger could not void it. An operator's company is another.

**Fix.** An operator's request takes the company of its batch. If the directory lacks that batch, the request is refused or changes nothing.

**Cost.** An operator's and a customer's requests about one batch go one at a time. The stored format is the same.

**Test.** `test_an_operators_request_and_a_customers_about_one_batch_keep_their_order` in `tests/broker/api/test_late_requests.py`, for both orders.
