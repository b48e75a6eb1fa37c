# 401. A dropped submission logged "generator didn't stop after athrow()"

**How it showed.** Seen in the log of a broker that opened its store again during a submission.

**Cause.** A submission held its turn through an async generator. asyncio finalizes those, though the broker's coroutines are not its own.

**Fix.** A plain `ExitStack` holds the turn.

**Cost.** None.

**Test.** `tests/broker/submit/test_dropped_submissions.py`.
