# 3225: A recovery ended its own stand-in

**Who found it.** A tester (a model) of the core.

**How it showed.** On full hosts, a restore or a move ended its group's early second copy to make room. It then had no audit, and the run replayed from step 0.

**Cause.** The fix of 2725 made room at any early copy's cost.

**Fix.** A host spares the group's own copies. Once a host has declined a group, its second copy stands in.

**Cost.** None known.

**Test.** `test_a_restore_with_no_room_leaves_the_work_to_the_second_copy`.
