# 345: two runs shared a 32-bit solver

**How it showed.** A model started a 32-bit program at a fixed port. Runs with gains 2 and 7 both finished with 2.
Found by a tester (a model) of [fixed ports](../fixed-ports.md).

**Cause.** The filter let all calls of another architecture pass.

**Fix.** It stops `bind` and `connect` of i386, through `socketcall` too, and of 32-bit Arm, which is untested. Their datagrams are not seen, even in a probe.

**Tests.** `test_a_solver_of_32_bits_is_kept_apart_too` in `tests/host/sandbox/test_sockets_as_usual.py`.
