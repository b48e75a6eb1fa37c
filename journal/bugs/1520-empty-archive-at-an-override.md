# 1520: an archive that looks empty during an override makes a batch count as deleted

**Open.** A restore undoes the record that a batch was archived, while some broker remembers that it dropped the logs. The directory's master then looks for the batch in its archives.
If all of them answer and none has it, as when the only one is a bare mount point, it concludes that the batch was deleted.

The files are left alone, and can be read [without Convoy](../../docs/archive.md#the-files). A fix needs the log's mark to say why it was dropped.

Test: `test_a_forgotten_batch_outlasts_an_archive_that_looks_empty_for_a_while` in `tests/broker/archive/test_archive.py`.
