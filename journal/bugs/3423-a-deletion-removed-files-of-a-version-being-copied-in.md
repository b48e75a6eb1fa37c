# 3423: A deletion removed the files of a version that was being copied in (narrowed)

**Who found it.** A review of the archive's tidying. It was shown on the fake clock, and not tried on a fleet.

**How it showed.** After a restore, a batch ended anew with its first run cancelled. Its earlier files, in which that run had finished, were being copied back when another run was deleted. The finished run was gone from the archive.

**Cause.** `look_into` passed over an index that was listed, but intact nowhere. The files that only it names held the deleted run, so tidying took them for old ones.

**Fix.** Beside such an index, tidying removes no old file. It names the index as the batch's trouble, and tries again.

**Cost.** An index that is damaged for good, and is not the sealed one, keeps a deleted run's part of the shared files until the operator removes it. In a full archive, that can hold up the batch's rewriting too. Damage was not told from a copy under way: a wrong guess would lose rows.

**What remains.** Files that arrive before their index is even listed are still removed if they hold a deleted run. Sparing every file that no index names was considered, and not tried: an interrupted deletion leaves just such files, which would then stay for good. Comparing their statuses with the sealed ones has not been tried either.

**Tests.** In `tests/broker/archive/test_versions_with_broken_files.py`. Two cases fail without the fix. The third is expected to fail.
