# 591. One message of a host took 1.4 GB of a broker's memory

**How it showed.** What was left of [83](083-no-budget-for-a-party.md). A party with a host's credentials sent an offer of 63 MB, with 7 million empty variables. The broker's peak memory
grew by 1.4 GB, where all hosts' waiting messages may take 256 MiB. No agent sends such an offer.
Found by an audit (a model) of the manual, which admitted it, though no known issue did.

**Cause.** A parcel was decoded whole before its size was judged, and a tiny value takes over 20 times its bytes as an object.

**Fix.** `wire/native/growth.c` goes through a host's parcel first, and adds up what its values may take. Over 224 MiB, the link is closed. A sound interface grows
40 times at most, and a part of an offer has 5 MiB. A large interface no longer travels in one message with the host's terms, as the two together might not fit.

**Rejected on paper.** A lower limit in bytes for messages with lists: a sound part has 5 MiB, and as many empty maps take 380 MB. Limits on lists' lengths multiply where lists nest, and a start value has no type.

**Cost.** The best of seven times 2,000, on a busy core:

| A parcel of | Decoded, µs | With the check, µs |
| --- | --- | --- |
| one block of 64 bytes | 0.52 | 0.82 |
| 100 such blocks | 34.2 | 36.8 |
| one block of 1 MiB | 35.5 | 36.5 |

**What remained.** An offer that was accepted stayed decoded, which is [660](660-an-offer-is-kept-decoded.md).

**Tests.** `test_one_message_takes_less_memory_than_all_hosts_may_have_waiting` in `tests/trust/test_lying_hosts.py`, where the broker now grows by 17 MiB for a message of 18 MB.
`tests/wire/formats/test_growth.py` compares the sum with what is allocated, and passes the densest sound offers.
