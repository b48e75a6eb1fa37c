# 4025: A model missed a server that no probe calls, or its network card (fixed, but for programs)

**How it showed.** With `network = "own"` and no `forward`, a model first asked its licence server at step 500, and derated itself in both copies. With default settings, one whose licence is tied to a network card found none. Found by testers of the suppliers' side.

**Cause.** Such runs were not watched, as a timer can interrupt a call that waits in the filter. Nothing looked for questions about cards.

**Fix.** The model's own `connect`, `sendto` and `sendmsg` are replaced in libc, and note their address after the call, so nothing waits. Its programs' `bind` is not seen then. But in its own network only its own servers can answer, so an address counts as unlisted only if it has never answered.
`SIOCGIFHWADDR` and netlink's `RTM_GETLINK` count as asking for cards, and need `network = "host"` or `absent = ["MAC"]`. `/sys/class/net` already shows the host's.

**Wrong guesses.** We first meant to filter all runs, but `test_no_call_of_a_program_is_interrupted...` shows what that does to a program with a timer. And the first try refused every PythonFMU model, as its base class calls `uuid1()`. That one call now gets a random id.

**Not taken.** Giving the instance dummy cards with the host's addresses would refuse nobody, but needs a kernel module that many machines lack. Comparing a probe with and without cards misses a model that derates later.

**Cost.** Four more system calls for each addressed call of such a model. A model that lists cards for another reason, as ZeroMQ and `uuid_generate_time` do, needs one line of policy. [5790](5790-a-programs-late-call.md) is what is left.

**Tests.** `tests/fmi/sandbox/test_own_calls.py`, and `test_a_model_with_its_own_network_does_not_finish_without_a_server_that_no_probe_called`.
