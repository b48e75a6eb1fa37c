# 5867: Recovered from its archive alone, a batch was not shown as cancelled

**Found** by a tester who followed the guide.

**Cause.** `recover` took cancellations from directories and from unfinished runs' other copies, but not from archived statuses.

**Fix.** It takes those too. A `keep` that only an archive knows is still shown as somebody's, from the time of submission: its mark is an empty file.

**Test.** `test_an_archive_alone_shows_who_cancelled_a_batch`.
