# 1520: an archive that looked empty during an override made a batch count as deleted

**Fixed before 0.6.0.** A restore undoes the record that a batch was archived, while some broker remembers that it dropped the logs. The directory's master then looks for the batch in its archives.
If all of them answered and none had it, as when the only one is a bare mount point, the runs counted as deleted for good.

**It was a loss,** though we first filed it as lesser, since "the files stay". Where only some runs were marked, the rest were sealed again without them. By the code, old files that were then copied back would have been removed, for holding deleted runs.

**Options.** A mark that says why its log was dropped changes the log's store and messages. A file that proves an archive to be mounted would hold an override up for ever once that archive is truly lost.

**Fix.** Such a deletion is recorded as inferred, and the directory keeps the batch's details and its `keep`. Each broker looks for one of its such batches every 5 s or so, for good.
A whole index that has one of those runs undoes the deletion. No file is removed for holding one.

**Tests.** `test_a_forgotten_batch_outlasts_an_archive_that_looks_empty_for_a_while` and the next in `tests/broker/archive/test_archive.py`, and the act `forget_seals_unmounted` of `sim.archive`, which passed 60 new seeds.
All plant the mark. We did not reach it on a fleet: with three of five brokers restored, those that had the marks had the seal too.
