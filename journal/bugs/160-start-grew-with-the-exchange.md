# 160: one message carried a group's whole initial exchange

**How it showed.** Found by reading. A `Start` for a second or a rebuilt copy had an input row for each round. The limits allow 1,000 rounds of 512 KiB, and a host
closes its link at a message of 160 MiB. On a fleet, a run with 372 rounds of 60,000 inputs stalled at its second computation. It now finishes in 8 s.

**Fix.** Rounds go ahead in `StartPart`s of about 1 MiB, which the host keeps with the reservation. It declines a copy whose parts pass its `memory_bytes`.

**Cost.** None below 1 MiB.

**Limits.** All parts are queued at once, and a link is closed at a backlog of 1 GiB. One host's groups reach that only with late units, each of which repeats the rounds,
or when several runs of that size start copies there together.

**Test.** `test_no_message_to_a_new_copy_grows_with_the_rounds_of_the_exchange` in `tests/master/test_long_work.py`.
