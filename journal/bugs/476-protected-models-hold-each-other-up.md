# 476: one undumpable model's run holds up the probe and the reference of another

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). Each instance has its own network, and no call is watched.
`tests/host/sandbox/test_fixed_ports.py` replaces the tests named below. The rest describes 0.5.0.

**How it shows.** On a host without `CAP_SYS_PTRACE`, two undumpable models call `getaddrinfo` and have no port. While one runs, `convoy reference` of the other gives up after 65 s, its probe measures no step cost,
and its runs queue as if their supplier had set a limit. Found by a tester (a model) of fixed ports. The third fix of [241](241-fixed-ports.md) caused it.

**Cause.** glibc binds a netlink socket. The address cannot be seen, so that takes the machine's one lock of hidden addresses.

**Why that fix stays.** Without it, two runs of an undumpable model share a solver and finish with wrong rows. This is a wait or a refusal.

**Tried.** Watching `socket(AF_NETLINK)` too, whose arguments can be seen, and letting that thread's next `bind` through if it has a netlink address's size. The test below then passed.
But the lock had also guarded an undumpable model that looks up its addresses, asks for a solver, and only then starts one, with parameters that no probe has. Its `connect` is not seen.
On a fleet, the second of two such runs finished with 2 for 7, where it now waits and gives 7. So it was not kept.

**Considered, and not built.** Letting through a hidden `bind` of 12 bytes, the size of a netlink address. An abstract name of nine letters has that size too, and its solver would be unguarded.

**Test.** `test_a_hidden_bind_of_getaddrinfo_waits_for_no_other_run` in `tests/fmi/sandbox/test_switchboard.py`, expected to fail.
