# 1283: A model that asks for its machine's IPv6 address is refused

**Open.** Shown on a fleet by a tester (a model) of [821](821-a-miss-that-counters-hide.md). The run fails with advice, and `network = "own"` lets it go.

**Cause.** An instance's `/etc/hosts` gives the machine only IPv4 addresses. Asked for IPv6 alone, libc turns to the name service, and that counts as a missed server.

**What held,** as root and as an ordinary user. Users, groups, interfaces, socket pairs, the machine's name in any family or in reverse, and Python's `uuid`, `getfqdn` and `asyncio` are no misses.
Nine ways to call an unlisted server in mid-run all failed both the run and `convoy reference`: among them a thread, a child, TCP fast open and a mapped address.

**Test.** `test_a_model_may_ask_for_its_machines_ipv6_address` in `tests/host/sandbox/test_fixed_ports.py` is expected to fail.
