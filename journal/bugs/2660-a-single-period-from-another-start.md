# 2660: A clock with a single-precision period kept its spoilt start

**How it showed.** A double clock added `0.1f`, and its log began at 50 periods, or at the single 100.3. All its times missed their steps. Found by a review.

**Cause.** The period was mended, and the start was not.

**Fix.** A start that is a count of periods, or a single, is mended too. The period is tested against the size of the times, not of their span.

**Cost.** Such tables give other rows.

**Test.** In `tests/scenario/read/tables/test_meant_times.py`, by this bug's number.
