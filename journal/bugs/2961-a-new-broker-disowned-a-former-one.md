# 2961: A new broker had parties drop real write-offs

**Who found it.** A tester (a model) of the fix of bug 2581, which caused it. It was in no release.

**How it showed.** The broker that had signed two notices died, and was replaced. Customers and hosts that dialled its successor dropped the notices, in 8 of 19 tries.

**Cause.** The successor had never met the signer, and took it for a broker that a trial had added.

**Fix.** A broker that the directory has removed or written off is no twin, unless its home is known to differ.

**Cost.** None.

**Test.** `test_a_broker_that_was_removed_before_this_one_met_it_is_no_twin`.
