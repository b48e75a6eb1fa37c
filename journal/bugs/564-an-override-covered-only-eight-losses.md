# 564. After a large restore, the brokers halted again just after the override

**How it showed.** Two of 100 new seeds of the simulator of operations, each with five replicas and most brokers restored. Found by the project's own tests; no fleet showed it. It cost no data, but time.

**Cause.** Each set of brokers that shares a log can show a loss of its own. A broker kept eight of those, and an override excuses only those that were kept.

**Fix.** It keeps 128, and the operator is still shown the first eight.

**Cost.** Up to about 10 kB in each heartbeat during a halt. Beyond 128, an override may still have to be repeated.

**What failed.** Having each broker remember all that it had found itself mended only one seed, as a broker can find a loss after the override that only a peer had seen before.

**Second fix.** One seed failed again, with a set that nobody had found before the override. Every set of the brokers that were named is now excused. We had feared that this could hide a second restore.
But a broker that is restored again has forgotten the excuse, and notes the loss itself, as a test in `tests/log/test_losses.py` shows.

**Test.** `test_one_override_covers_the_losses_of_many_sets_of_brokers` in `tests/sim/operations/test_seeds.py`.
