# 2663: An abandoned post outlived a 429

**How it showed.** A post stalled, and its repetition got 429. The first then went on, and its batch ran. Found by a review.

**Cause.** Of the answers that a broker gives by itself, [2036](2036-an-abandoned-post-outlives-a-refusal.md) took only 400 and 413 to the log.

**Fix.** A 429 goes there too. A 431 cannot: the headers with the token and the key are never read, so like a 401 it says nothing about a key.

**Cost.** A 429 costs an entry in the directory, and an earlier post with its key gets 503.

**Test.** In `tests/web/test_front.py`, by this bug's number.
