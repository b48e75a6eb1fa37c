# 5000: `convoy reference` crashed if a unit's process stood still

**Found by** a tester who stopped the tests' own processes at random. It failed `test_such_a_groups_snapshot_serves_only_its_second_copy`.

**Seen.** After a unit's process had been stopped for over a second, the reference ended with "Bad file descriptor" or a crash, and blamed the model.

**Cause.** The plain loop closed each unit's progress descriptor as soon as the group was made. A unit in a process of its own, or under Wine, keeps writing to that number, whatever has it by then. Runners had been given a copy, which leaked.

**Fix.** The loop keeps each descriptor until it has closed the group, and the copy for runners is gone. It costs one open file a unit.

**Test.** `test_a_stopped_unit_is_waited_for`, whose model stops itself.
