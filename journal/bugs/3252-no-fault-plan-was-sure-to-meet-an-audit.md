# 3252: No fault plan was sure to meet an audit, or a refused write-off (fixed)

**Who found it.** A reading of the records of the rig and of chaos runs.

**How it showed.** In two of four `images` records no run finished after a restore, and two chaos runs saw no audit. The rig and the whole-system simulator always passed `--without-hosts`.

**Cause.** An early second copy can stand in after one host's death. And the examples' models are pure, so their images need no audit on a CPU that can watch them.

**Fix.** No earlier plan's workload changed.

- The rig's `images-audits` has few runs, and also kills all of a supplier's hosts. It fails unless runs finish after a restore and after an audit.
- `convoy fleet chaos --no-images` restores saved states, which are always audited. The verdict counts the runs that finished after a restore, and after an audit.
- Both operators add `--without-hosts` only once they are told to. The rig's `write-off-no-hosts` fails unless that happens, and any plan fails if it happens with no host in trouble.

**What remains.** The simulator writes off one broker only, which is seldom a majority. So none of its tests requires that refusal.

**Tests.** `test_a_run_finishes_after_a_restore_and_its_audit` and `test_a_recovery_from_a_snapshot_leaves_nothing_on_the_brokers`.

**Records.** `images-audits` 969315 held, with two runs that finished after a restore and its audit. `write-off-no-hosts` 339900 met the refusal, and held.
