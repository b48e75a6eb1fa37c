# 5010: two runs waited 6 s for their own seats, and showed `stalled`

**Open.** **Found by** a hunt, in one of about 45 runs of `test_runs_take_the_last_seats_in_order`, on crowded cores with no stop.

**Seen.** Two suppliers had two hosts and two seats each. Two runs of one master took their last step within 0.12 s of each other, one with scouts and one without, and ended their working copies.
Their second copies stayed queued on the other hosts for 6 s. After 5 s both runs showed `stalled`, which the checker rightly calls a breach of "others go on". Then both finished. Brokers answered within 50 ms throughout.

**Cause.** Not found. A host frees a seat only once its worker has gone, and kills one after 5 s. We first guessed at a worker that had missed its end. The audit logs speak against that:
four workers on three hosts were all late, the kill did not free them at once, and their seats came back one by one, from 6.0 s on. So they probably waited for something that the whole machine shares, such as its disk.

**Tried.** Sixty simulated stories of ten short runs on two seats showed no stall. Neither did 1,816 runs on real fleets, with a log line for each late kill and each second copy that was queued for 2 s.

**Test.** None shows it at will. That test can still fail by it.
