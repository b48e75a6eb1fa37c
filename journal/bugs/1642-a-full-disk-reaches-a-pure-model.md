# 1642: A full disk reached a model that stayed pure (fixed)

**How it showed.** A model cleared `errno`, printed a note, called `pow` and then looked at `errno`. With no room for its output it gave other rows. Found by a tester (a model).

**Cause.** The guard does not hear writes, which would slow models that print.

**Fix.** After each command the runner looks at stdio's error flags, and the class falls if one is set. A model that imports `write`, `dprintf` or `clearerr` is never watched.

**Test.** `test_it_falls_when_the_disk_has_no_room_for_what_it_prints`.
