# 2061: Long forms and addresses are dropped

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** 11 of 40 posts of a 220 KB form lost their connection, as did every request for 700 named signals.

**Cause.** The head's limit of 32 KiB also counted whatever of the body came with it, and passing it cut the connection.

**Fix.** Only the head counts. Under `/v1` it may have 256 KiB. A longer one is read to its end without being kept, and gets 431 with the limit.

**Cost.** A stranger's connection can hold 256 KiB until the handshake's time is up.

**Test.** `test_a_long_form_or_address_is_answered` and `test_an_address_past_the_limit_is_told_it`.
