# 5352: `recover` gives up records whose head is damaged everywhere (open)

**Found** by a review of the journal, which had admitted it.

**How it shows.** By reading: a run is reported as lost if the head of its log is damaged in every store, though its records may be intact.

**Cause.** Without the head, nothing says which records were cut off: see [recovering](../recover.md).

**Fix.** None yet. Records on which most stores agree might be kept.

**Test.** None.
