# 566. Tests of ports failed now and then beside other tests

**How it showed.** `test_not_even_an_instance_that_picks_by_chance_is_told_that_a_port_is_in_use` failed 7 times in 12 on a busy machine, and `test_a_datagram_of_a_python_model` once. Found by the project's own tests.

**Cause.** By reading: they took their ports from the range that the kernel gives to all. Another test's lingering connection then keeps such a port locked, which is [bug 463](463-a-passing-port-stays-locked.md),
and a model that picks ports by chance may lock one. Those tests are about neither.

**Fix.** Each test reserves a block of numbers above that range. No assertion or limit changed, and 463 keeps its own tests.

**Cost.** None.
