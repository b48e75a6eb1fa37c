# 1283: A model that asks for its machine's IPv6 address is refused

Shown on a fleet by a tester (a model) of [821](821-a-miss-that-counters-hide.md). The run failed with advice.

**Cause.** An instance's `/etc/hosts` gives the machine only IPv4 addresses. Asked for IPv6 alone, libc turns to the name service, and that counts as a missed server.

**What held,** as root and as an ordinary user. Users, groups, interfaces, socket pairs, the machine's name in any family or in reverse, and Python's `uuid`, `getfqdn` and `asyncio` are no misses.
Nine ways to call an unlisted server in mid-run all failed both the run and `convoy reference`: among them a thread, a child, TCP fast open and a mapped address.

**Fix.** That file also lists the machine's first address in its IPv4-mapped form. A true IPv6 address could come first in `getaddrinfo`, and lead a model past its own IPv4 server.

**Test.** `test_a_model_may_ask_for_its_machines_ipv6_address` in `tests/host/sandbox/test_fixed_ports.py`.
