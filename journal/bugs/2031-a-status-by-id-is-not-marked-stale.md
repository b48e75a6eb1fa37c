# 2031: A status by id is not marked stale

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** With no majority, `status --json` had `"stale": true`, and `status ID --json` did not.

**Cause.** The command had three ways to ask, and only one kept the reply's mark.

**Fix.** It has one. `/v1/status` passes the mark on too, for a majority that is lost just after its token was checked.

**Cost.** None.

**Test.** `tests/cli/customer/test_stale_status.py`.
