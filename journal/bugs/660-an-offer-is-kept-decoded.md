# 660. A host's offer can take 40 times its size of a broker's memory (open)

**How it shows.** A party with a host's credentials offers six models, each with 250,000 outputs that have only a short name. Those are 20 MB as sent, and the broker
grows by 789 MiB. A host may offer 256 MiB, which at that rate is 10 GB. Found by trying the siblings of [591](591-one-hosts-message-takes-a-gigabyte.md).

**Cause.** The limits on an offer count bytes as sent. A broker keeps each interface decoded twice: for placement, and as narrowed by its supplier's terms.

**Why it is open.** The fix for 591 does not reach it, as each part is sound. A limit on the decoded size would leave out models that are offered today, and any that passes
an ordinary offer of 256 MiB still allows gigabytes. The cure is to keep interfaces encoded, and decode those in use. That changes placement and the catalogue, and was not built.

**Test.** `test_as_does_an_offer_of_many_parts` in `tests/trust/test_lying_hosts.py` is expected to fail.
