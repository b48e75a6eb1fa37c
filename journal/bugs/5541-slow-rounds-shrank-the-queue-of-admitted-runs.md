# 5541: slow rounds shrank the queue of admitted runs

**Found** by asking why 90 brokers finished only [400 tiny runs a second](../where-the-time-goes.md#every-row-of-the-target). It is shown on the fake clock, and not on that cluster.

**Cause.** The directory keeps as many runs admitted and not yet started as start in 2 s, and at least 8 a broker. A run is seen to have started about three rounds after its admission, and each round waits up to 1 s for the slowest broker.
Once three rounds took over 2 s, fewer runs started than the queue held, so it shrank, and fewer started still. It ended at its least, with the hosts idle. For 90 brokers that is 720 runs in 2 or 3 s.

**Fix.** The time that three rounds wait is added to those 2 s. With one of three brokers answering 0.9 s late, 15 runs end a second, and 3 did before. The queue is then at its upper limit.

**Cost.** While rounds are slow, more runs may queue on hosts.

**Test.** `test_a_broker_that_answers_slowly_does_not_shrink_the_queue_of_admitted_runs`.
