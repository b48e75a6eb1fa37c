# 3490: A run stalls while pauses cut a transfer of every copy (fixed)

**Closed in 0.7.0:** no copy is ended for a cut transfer. See [two copies, and few watchers](../open-models.md). The rest describes 0.6.0.

**How it shows.** A model ignores the count of a blocking transfer, or receives the rest at another address. Its host is paused again and again, and each copy is ended by [2809](2809-a-pause-cut-a-transfer-short.md). Found by a review of that fix.

**Why it waits.** Nothing shows whether the lost bytes mattered, so the copy's rows cannot be trusted. We tried moving the rest for the model, and that gave wrong rows (3060 to 3062). The run goes on once the pauses end.

**Test.** `test_a_run_ends_though_pauses_cut_a_transfer_of_every_copy`, which is expected to fail.
