# 546. Two moved brokers that went back to their old machines never found each other

**How it showed.** Found by a tester (a model) of the guards. Two of three brokers were moved by `convoy broker add`. Their new machines died, and the old ones were started again.
They stayed `starting`, nobody was served, and neither an override nor `broker add` was possible.

**Cause.** The fix of [542](542-moved-brokers-lost-each-other.md) dialled only the newest list's address. The two must merge from each other, and each dialled the other's dead machine.

**Fix.** While that address does not answer, a broker also tries every other that its directory or a peer's list has for the name. The certificate tells who answered.
It uses the second way that hosts' diallers already had.

**Cost.** An attempt about every two seconds, while a broker is down and the lists differ.

**Test.** `test_moved_brokers_that_go_back_to_their_old_machines_find_each_other` in `tests/promises/test_restores.py`.
