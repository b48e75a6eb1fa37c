# 3423: A deletion removed the files of a version that was being copied in

**Closed,** as [brokers now only add to an archive](../add-only-archive.md). The rest is how it stood before.

**Who found it.** A review of the archive's tidying. It was shown on the fake clock, and not tried on a fleet.

**How it showed.** After a restore, a batch ended anew with its first run cancelled. Its earlier files, in which that run had finished, were being copied back when another run was deleted. The finished run was gone from the archive.

**Cause.** `look_into` passed over an index that was listed, but intact nowhere. The files that only it names held the deleted run, so tidying took them for old ones.

**Fix.** Beside such an index, tidying removes no old file. It names the index as the batch's trouble, and tries again.

**Cost.** An index that is damaged for good, and is not the sealed one, keeps a deleted run's part of the shared files until the operator removes it. In a full archive, that can hold up the batch's rewriting too. Damage was not told from a copy under way: a wrong guess would lose rows.

**Second fix.** The same happened to files that came before their index, or to a version that still lacked one file. So tidying now compares the old files with the sealed version (`may_be_fuller`). None is removed if one of them has, for a run that is not deleted, a fuller status, later rows, or other data of a run that is sealed as unfinished. The same holds beside another version's index whose statuses are absent. That file is named as the batch's trouble. What an interrupted deletion leaves adds nothing, and still goes.

**Its cost.** A deletion decodes the statuses of the runs in its old files, which was not timed. Part of a fuller version that never becomes whole, or an old shared file that gives read errors, holds up the removal until the operator removes it. So can a lesser version's job, exchange or figures that have lost their index, if they differ from an unfinished run's.

**What remains.** A file that both versions have, as their jobs often are, is removed if the deletion comes before any other file of the copy. The rest is then spared and reported, but the runs come back only once that file is copied again. Nothing shows such a copy at the time. Using the sealed job in its place was not tried: nothing would show that it is the same.

**Tests.** In `tests/broker/archive/test_versions_with_broken_files.py`. The case `job` of `test_a_deletion_spares_the_first_file_to_arrive` is expected to fail. The case of an unlisted index asked for that index's name in the trouble, which no broker can know. It now asks for the name of a spared file.
