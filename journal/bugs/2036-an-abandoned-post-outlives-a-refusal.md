# 2036: An abandoned post outlives a refusal

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** A post to a paused broker was given up, and its key was refused by another. The broker woke, and the batch ran.

**Cause.** The broker took the post's ticket after reading the form, and a new one whenever that was void.

**Fix.** A post has one ticket, from before its form is read. If that is void, the answer is 503, so only a caller who still waits tries again.
A form or query that the broker refuses by itself never reached the log, and voided nothing. It is now decided there too, as an empty submission.
A broker that is paused before it takes the ticket sees the closed connection while the form is parsed. If the post reaches it late and the close does not, it cannot tell that from a new post: one HTTP request carries no ticket.

**Cost.** Of two posts with one key at one time, one may get 503. A refused form costs an entry in the directory.

**Test.** `tests/web/test_front.py`.
