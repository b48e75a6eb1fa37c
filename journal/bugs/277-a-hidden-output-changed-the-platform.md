# 277: a hidden output changed the platform

**How it showed.** Found by a tester (a model) of the hosts. An unpublished output held a licence's remaining days. The host restarted with another number, and its runs stalled for good. The fix of 26 brought this.

**Cause.** The platform's last part digests all outputs of the probe's first rows, also those that no run can read.

**Open.** No fix has been tried.

**Test.** `tests/host/test_platform_changes_fleet.py`.
