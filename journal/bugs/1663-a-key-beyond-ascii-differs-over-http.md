# 1663: A key beyond ASCII differs over HTTP

**How it shows.** `Idempotency-Key: größe` from curl, and `convoy submit --key größe`, make two batches. Found by a tester (a model) of `/v1`.

**Cause.** Headers are read as Latin-1, and curl sends UTF-8.

**Fix.** A key is read as UTF-8 if it is that.

**Test.** In `tests/web/test_v1.py`.
