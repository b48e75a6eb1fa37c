# 4062: A vault's listing can end early (open)

**How it shows.** As in 4061, `S3Store.list` takes an answer of 200 with an error for the listing's end. Archives prove their listings, but vaults do not. By reading, a host may then miss or sweep a snapshot or a stored build. That was not tried.

**Why it is open.** The fix belongs in obstore, or needs [a request of our own](../add-only-archive.md#listings-that-end-early).

**Test.** `test_a_listing_that_answers_200_with_an_error_fails`, expected to fail.
