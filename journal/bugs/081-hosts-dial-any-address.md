# 81. `broker add` made hosts dial any address

**How it showed.** The operator added a "broker" at a port on a supplier's own loopback. The host opened 13 connections to it in 8 s.
Found by the directed tests of 0.4.0.

**Cause.** A host dialled every address in the brokers' list.

**Fix.** `host/reach.py` judges each address that is not in host.toml, before every dial. It allows public addresses outside the
machine's own networks, the /24 or /64 of a broker in the file (for loopback and link-local, only the same address), and what
`broker_networks` lists. The name is resolved once, and the dial goes to the addresses that were judged, so neither an odd
spelling (`127.1`, `::ffff:127.0.0.1`) nor a second answer of DNS gets past. A proxy is given a name only if it is listed or in a known
broker's domain; otherwise it gets the judged address.

**Cost.** A broker that is added in another private subnet needs a line in each host.toml. Until then the host says so, and that
broker hands its runs to those that hear the supplier.

**Limit.** The names in host.toml are the owner's choice, and are trusted with whatever they resolve to.

**Not taken.** Allowing a whole private range once one broker is in it: a supplier that reaches its brokers through a VPN has its
own servers in 10/8 too. Allowing only the same address: brokers on a private network would never be learnt.

**Test.** `tests/host/links/test_reach.py`.
