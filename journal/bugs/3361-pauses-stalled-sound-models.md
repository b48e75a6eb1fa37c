# 3361: Pauses stalled sound models that lost no byte (fixed)

**Closed in 0.7.0:** no copy is ended for a cut transfer. See [two copies, and few watchers](../open-models.md). The rest describes 0.6.0.

**How it showed.** On a host throttled by pauses, two models stalled that 7361b0ec finishes. One moved the rest to its buffer's start before it went on. One wrote 1 MiB to `head`.
One suspension, long after that write, failed `convoy reference`. Found by a tester of the fixes of 2141, 2424 and 2809.

**Cause.** [2809](2809-a-pause-cut-a-transfer-short.md) blamed a short call on any pause up to the block's end, even if the reader had gone. It knew the rest only by its address.

**Fix.** Only a pause during the call counts, and not if the reader has gone. A model also goes on if it sends just the bytes that were left to the same descriptor.
The length alone would not do: the next record may happen to be as long as the rest.

**Cost.** A short blocking call reads a file in `/proc`. After a cut, what is sent is hashed until the model has gone on.

**Open.** A pause can still cut the write before `head` has left. That model got to step 78 of 100, and stalled as in [3490](3490-every-copy-is-cut.md).

**Test.** `test_pauses_in_every_copy_stall_no_model_that_lost_nothing_by_them`.
