# 5338: `warnings = false` misses runs under way (open)

**Found** by a tester of suppliers' hosts.

**How it shows.** The customer goes on seeing new warnings' counts until the run ends, though a stricter policy should hold within two seconds.

**Cause.** `host/copy.py` reads the setting once, as a copy starts.

**Fix.** None yet. It needs that of 5337 first, as two copies would hear of the change at different steps.

**Test.** `test_hiding_them_reaches_a_run_under_way`, which is expected to fail.
