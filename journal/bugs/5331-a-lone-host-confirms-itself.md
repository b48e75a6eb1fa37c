# 5331: A faulty host that is left alone confirms itself (open)

**Found** by a review of the journal, which had admitted it.

**How it shows.** A supplier's sound hosts are down for as long as a run takes. It finishes with the faulty one's rows, and names the unit in `on_one_host`.

**Cause.** One host's word is enough while no other can be asked.

**Fix.** Any other host that is up by the last step checks those rows, also one that [drains](5730-a-drained-host-checked-nothing.md) or [disputes the probe](../disputed-probes.md). There is none for a host that stays alone. Waiting would let one death stall a supplier with two hosts: see [the wrong rows that remain](../wrong-rows-that-remain.md).

**Test.** `test_one_that_is_left_alone_finishes_no_run`, which is expected to fail.
