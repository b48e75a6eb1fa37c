# 2113: the page of a large batch kept ends that the archive had replaced

**Fixed.** Found by a review of the archive's design.

**How it showed.** Runs that were counted as cancelled [after a restore](2111-an-older-state-until-the-archive-is-read.md) stayed so on the page, though the archive had them as finished.

**Cause.** The tally counted each run once, and began again only if one was deleted.

**Fix.** `RunIds.edition` names a seal that was found or has replaced another. The tally begins again when that changes.

**Cost.** One more field in a reply. A large batch is also counted again when its rows expire.

**Tests.** `test_a_large_batch_is_counted_again_once_an_archive_has_given_it_other_ends` in `tests/web/test_night.py`.
