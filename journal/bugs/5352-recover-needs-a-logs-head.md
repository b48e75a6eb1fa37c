# 5352: `recover` gave up records whose head was damaged everywhere

**Found** by a review of the journal, which had admitted it.

**How it showed.** One damaged row of `heads` in the only store left made a finished run lost, though all its records were intact. If it was the directory's, batches lost their keys and `keep`s.

**Cause.** Without the head, nothing seemed to say which records had been cut off: see [recovering](../recover.md).

**Fix.** The store does say so, in its table `litter`. And each record has its epoch, of which the first is always a list of members. `lost_head` makes a head from those, and stops wherever the records might be of two histories.
It claims that none is saved, so a directory without a head deletes and cancels nothing, but [pauses such batches](5920-a-headless-directory-revived-batches.md). The store is still named as damaged, and the exit status is 1.

**Test.** `tests/broker/recover/test_lost_heads.py`, on real stores.
