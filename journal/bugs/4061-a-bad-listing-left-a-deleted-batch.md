# 4061: A bad listing left a deleted batch

**How it showed.** A bucket answered a listing with 200 and an error. That read as empty, so the batch counted as removed, and its files stayed for good.

**Fix.** Prune and recovery [believe only a listing that reaches a known file](../add-only-archive.md#listings-that-end-early). Prune also remembers nothing, so the next one tries again.

**Test.** `test_a_listing_that_answers_200_with_an_error_never_reads_as_empty`.
