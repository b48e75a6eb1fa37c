# 3366: A small shared disk made every open instance poll (fixed for those with no child)

**This mechanism was deleted in 0.7.0.** See [two copies, and few watchers](../open-models.md).

**How it showed.** With an empty tmpfs of 5 MiB in `shared_paths`, 32 sleeping instances used 0.44 to 0.72 cores. Found by a tester of the fixes of 2141, 2424 and 2809.

**Cause.** The wait between looks followed only the free bytes.

**Fix.** It is 100 ms until the instance has had a child. The same 32 now use 0.02 cores.

**Cost.** A spell of under 100 ms is more easily missed for calls without libc, and at the start of a first program. Instances with children poll as before.

**Test.** `test_an_instance_without_programs_seldom_looks_at_a_tiny_disk`.
