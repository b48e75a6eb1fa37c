# 2424: A model's program that resets its limits outlived it (fixed)

**How it shows.** A solver that lifted its limit on file locks still ran after `convoy reference` had ended, in spite of namespaces. It could keep a licence. One that changes its user was not tried. Found by a review of the documents of 7361b0ec (K14).

**Cause.** That limit was the only mark by which such programs were found ([99](099-children-outlive-worker.md)).

**Fix.** Each confined instance has a root folder of its own, which its programs inherit. So a process is also ended if `/proc/PID/root` is that folder.
A namespace of process ids would change what models see, and a control group needs rights that a host may lack. The number of the mount namespace would not do, as it goes to another once the instance has ended.

**Cost.** One more look at every process when a confined instance ends.

**Limit.** Where the owner has said `unconfined = true` and the machine refuses namespaces, there is no such folder, and only the mark is left.

**Tests.** `test_a_program_that_resets_its_limits_ends_with_its_model` and `test_nor_does_one_that_sets_its_own_limits_and_user`. The user changes only if the host is root.
