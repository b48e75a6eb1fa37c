# Nothing limited what one party with credentials had a broker hold

**How it showed.** Found by reading, in the directed tests of 0.4.0.

**Cause.** Limits were for each message and each link. One person could open any number of links, each with 64 requests of 80 MiB.
Hosts' messages were limited only by how long they had waited.

**Fix.** A person's links share one budget on each broker: 512 links, 256 MiB of requests from their first byte until their reply,
64 requests at work, and 128 MiB of unread replies. A whole request beyond it is answered with "try again", and half of one closes
its link. A person's links take turns. Once 256 MiB of hosts' messages wait, the broker takes them before it reads more. A parcel
holds no more messages than a sender can put in one.

**Decoding.** The budget at first counted bytes as sent, and a request of tiny values takes over 20 times that once decoded. A request now counts 32 times, apart from its packed
scenarios, and is decoded only if that fits. Limits on the lengths of lists would not have done, as one parcel can hold thousands of requests.

**Cost.** A request of more than 8 MiB besides its scenarios is refused: that is about 500,000 ids. Each is scanned once more. A company
has a budget for each of its members. Pausing the socket in place of turning requests away would hide the peer's keepalives too.

**Hosts' messages.** Those that have lists are encoded again while they wait, so they take what they are counted for. The others are flat, and their bulk is packed rows.
Counting the first kind 32 times was rejected on paper: a few sound offers would then fill the budget, and a busy broker would take its whole backlog in one pass of its loop.
Offers, seat ledgers and readings cost one more encoding and decoding, and steps none. What one parcel takes while it is decoded was limited later, in [591](591-one-hosts-message-takes-a-gigabyte.md).

**Test.** `tests/broker/api/test_party_budget.py`.
