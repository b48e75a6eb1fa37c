# 2100: folders and buckets took some failures for success, or for absence

**Fixed.** A review of 7361b0ec suspected these, from reading and from a stand-in for S3.

| What happened | Fix |
| --- | --- |
| A missing bucket read as a missing file, and other errors lost S3's code. | Only a 404 with `NoSuchKey`, or with no code, is absence. Every other error begins with its code. |
| Uploads had no checksum, which a bucket with Object Lock requires. | They carry a SHA-256. |
| `SlowDown` was given up on after 0.24 s. | Reads, writes and deletes are tried for about 9 s more. A listing of objects is not, as it is streamed; its callers come again. |
| An object that stands for a folder was listed in it, which ended the vault's sweep. | It is left out. |
| A vault that took no writes was never swept, as the sweep first writes a mark. | Without the mark, the newest object's time stands for the present. |
| An archive's folder was not synced after a delete, and one file that could not be removed kept the rest. | It is synced, and the rest go. |
| In the empty folder under a missing mount, a deletion counted as done, and new batches were sealed. | With no mark and no sealed batch in any archive, nothing is changed, and operators are told. When an archive's mark shows other storage, every batch is looked at again. |

**Cost.** A hash for each upload, and an fsync for each delete. We did not raise obstore's own count of tries, as a dead server would then take seconds to show.

**Tests.** `tests/vault/test_stores.py`, `test_a_vault_that_takes_no_more_is_swept`, and `test_an_empty_folder_in_an_archives_place_gets_no_batch_and_no_deletion_counts_as_done_there`. Nothing was tried on AWS itself.
