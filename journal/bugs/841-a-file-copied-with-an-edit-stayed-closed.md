# 841. An FMU that was copied again together with a wider policy stayed closed (fixed)

**How it showed.** On a fleet, by a tester of [closings](../closing-is-a-record.md), who installed the same FMU and a wider `host.toml` at once on running hosts, as a deployment tool does. The build kept its old limits for good. 0.5.0 opened it.

**Cause.** Until its next probe, a file with a new stamp passed for replaced. Only a starting host compared the bytes.

**Fix.** Every look at the folder does, once for each changed file of the same size. Such a file is no longer probed again.

**Left.** A file that is missing or half written just when the edit is read does count as replaced. `host status` says so, and `reopen` lifts it.

**Test.** `test_nor_is_one_that_is_copied_anew_together_with_an_edit` in `tests/host/models/test_closed_builds.py`.
