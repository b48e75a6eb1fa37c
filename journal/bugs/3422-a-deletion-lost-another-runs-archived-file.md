# 3422: A deletion lost another run's archived file (narrowed)

**Who found it.** The rig, in `archive-members` 314005, with 25 s of faults.

**How it showed.** A run was deleted while one of two archives was away. A file in the other was damaged 1.5 s later. Another run of that batch could then not be read.

**Cause.** The batch's files were rewritten in one archive alone. The other came back, and found no sound replacement to copy. It counted as complete all the same, and gave up its old file, which was the last sound copy.

**Fix.** While a file is missing or damaged in every archive, the old files of its kind stay.

**Cost.** Those still hold the deleted run's part, until the file is mended or no longer needed.

**What remains.** Nothing rebuilds the replacement from the old file, so the run still waits for the archive. That has not been tried.

**Tests.** In `tests/broker/archive/test_lost_replacements.py`. The first fails without the fix. The second is expected to fail.
