# 2032: A resumed run blames sound suppliers

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** A resumed run that waited for one seat was `stalled`, and named both its suppliers. After a takeover it was `running`, claimed a seat beyond the limit, and then told of six lost workers.

**Cause.** A run under way counted every place that it waited for as lacking. And only its master's memory knew that its copies were gone, so the next one tried to recover them.

**Fix.** It is `queued`, as a new run would be, unless a supplier has no host for it or all of those refuse it. That it has no places is [in its log](../pausing.md).

**Cost.** None. A run that has made way for others is now `queued` too, once its own fault is over.

**Test.** The three about resumed runs and seats in `tests/broker/runs/test_pausing.py`.
