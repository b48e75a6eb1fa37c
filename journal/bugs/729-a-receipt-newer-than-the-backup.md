# 729. A test of receipts failed now and then

**How it showed.** `test_a_host_that_could_not_keep_its_receipts_vouches_for_no_restore[unwritable]`, in `tests/promises/test_restores.py`, failed once on crowded cores. The brokers had halted for lost data, where it expects them to wait for the host.
Found by an engineer (a model).

**Cause.** The test's own race. It backed the brokers up, started them, and only then killed the host to copy its receipts. A host that dialled in between got a receipt that was newer than the backup, and that rightly halts a restored cluster.
With a pause of 6 s before the kill, it failed in the same way.

**Fix.** The host is killed before the backup. The assertions are the same, and with that pause all three cases pass.

**Cost.** None.
