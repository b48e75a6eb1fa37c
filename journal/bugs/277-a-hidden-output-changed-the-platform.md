# 277: a hidden output changed the platform

**How it showed.** Found by a tester (a model) of the hosts. An unpublished output held a licence's remaining days. The host restarted with another number, and its runs stalled for good. The fix of 26 brought this.

**Cause.** The platform's last part digests all outputs of the probe's first rows, also those that no run can read.

**Fix.** The last part digests only the published outputs, after a digest of their names. Two platforms' values are compared only if those names are
the same, so a change of policy strands no run. Hosts that publish other outputs are then told apart only by their libraries.

**What failed.** A host that kept its earlier platform if only hidden outputs had changed. A first probe had nothing to compare with: on another host, after the
loss of the shelf, or after an upgrade.

**Test.** `tests/host/models/test_platform_changes_fleet.py`.
