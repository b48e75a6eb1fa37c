# 5910: A late datagram to a server on the machine is missed (open)

Found by a tester of the fixes of 4025, 661, 5059 and 5332.

**How it shows.** With `network = "own"` and no `forward`, a model asks a UDP server on localhost at step 500, and derates itself with nothing said.

**Cause.** Runs take a call that is not refused at once for answered, and a datagram to a closed port is not.

**Not built.** The kernel's table of ports could tell, but a program's own server may be gone when we look, and a sound run would fail, as in [5911](5911-a-look-for-a-free-port-failed-the-run.md).

**Test.** `test_a_datagram_that_nobody_takes_is_named`, which is expected to fail.
