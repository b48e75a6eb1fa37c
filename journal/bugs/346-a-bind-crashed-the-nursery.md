# 346: one model's `bind` crashed its host's nursery

**How it showed.** A socket pair took the descriptor of a closed socket, and the model then bound the port that this had dialled. All the host's workers ended, at each retry.
Found by a tester (a model) of [stand-ins for ports](../fixed-ports.md), before any release had them.

**Cause.** The code that led connected sockets to a new stand-in raised an `IndexError`, and only `OSError` was caught.

**Fix.** That code is gone. Any fault in answering a call ends only its instance, and never becomes the call's error.

**Tests.** `test_a_fault_of_the_switchboard_ends_only_the_caller` in `tests/fmi/sandbox/test_switchboard.py`, and `test_a_socket_pair_may_take_the_place_of_a_connected_socket` in `tests/host/sandbox/test_sockets_as_usual.py`.
