# 2421: A stolen intermediate stays harmful after `rotate` (open)

**How it shows.** A viewer that knows an intermediate to be void refuses a link to a broker that it certified. The same profile's dashboard talks to that broker. Found by a review of the documents of 7361b0ec (K6).

**Cause.** The dashboard's tunnel, like any caller of `/v1`, checks only that TLS leads to the root. By `docs/security.md`, keys that the thief has already used still count too, and its forged receipts halt the brokers. Those two were not tried.

**No fix was tried.** The tunnel could compare the certificate's number with the profile's `oldest`. Other HTTP clients need a new root. Nothing tells a thief's recorded key from a member's.

**Test, expected to fail.** `test_the_dashboard_talks_to_no_broker_of_a_replaced_intermediate`.
