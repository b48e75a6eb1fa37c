# 277: a hidden output changed the platform

**How it showed.** Found by a tester (a model) of the hosts. An unpublished output held a licence's remaining days. The host restarted with another number, and its runs stalled for good. The fix of 26 brought this.

**Cause.** The platform's last part digests all outputs of the probe's first rows, also those that no run can read.

**Fix.** The probe keeps a checksum for each output. If a new probe differs from the last only in outputs that the host hides, the host goes on
offering the earlier platform (`shelf.Kept`), until one of them is published. A digest of the published outputs alone was rejected: each change of
policy would strand runs.

**What remains.** A first probe has nothing to compare with: on another host, after the loss of the shelf, an upgrade or a change of `text_bytes`.
There a hidden output still makes another platform. That case is an expected failure.

**Test.** `tests/host/test_platform_changes_fleet.py`.
