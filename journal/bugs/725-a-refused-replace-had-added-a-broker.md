# 725. A refused `broker replace` had changed the cluster

**How it showed.** Found by a tester (a model). A replacement that would leave too few machines exited with 2, which means that nothing changed. But NEW had been added, or its address changed.

**Cause.** The command added, and only then met the rule for removals.

**Fix.** `AddBroker` names the broker that it `replaces`, and is refused if that one could not be removed afterwards. If another change comes between the two requests and the removal
is refused, the command says that NEW is in the cluster, and exits with 1.

**Cost.** One optional field in a request. Nothing stored has changed.

**Limits.** If enough brokers are left, a NEW that exists still gets the address, so that an interrupted command can be repeated.

**Test.** `test_a_refused_replacement_changes_nothing` and the two after it, in `tests/cli/admin/test_removal.py`.
