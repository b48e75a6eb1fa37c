# 10. A pinned version was lost, and its run stalled for ever

**How it showed.** In each case the owner had replaced the file and the host's `data` was empty. A waiting run's version had never
reached the vault. A stalled run's was deleted there after two days. And one killed preparer made a host give a version up for good.

**Cause.** A host took "in use" to mean that it had a unit of that version now, and took two days of silence by its own clock to mean that
nobody needed it. Any failure to prepare was final. Found by reading: an unreadable index, or a failed probe after a restart, had the shelf's
copy deleted; one bad read had the vault's deleted; and a damaged file on the shelf was offered as a new version.

**Fix.** Brokers tell hosts which builds their unended logs pin (`broker/pins.py`). Hosts deposit every open build, keep and fetch those
that are pinned, retry without end, and delete nothing until every broker has said that it is free.
[Pins and proof](../pins-and-proof.md) has the options, and each step that cannot be undone.

**Cost.** Builds that no run uses are uploaded too, once. Old versions are not deleted while any broker is down. Each broker reads each
run's job once more. A host that was emptied no longer fetches a replaced version that only ended runs used, so a `rerun` of those is
refused unless another host has it or the file is put back.

**What failed.** Depositing only pinned builds, as first planned, misses a run that is accepted while the supplier is down.

**Test.** `tests/host/models/test_pinned_builds.py` and `tests/trust/test_pins.py`.
