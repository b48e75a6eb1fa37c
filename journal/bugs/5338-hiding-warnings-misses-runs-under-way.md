# 5338: `warnings = false` missed runs under way (fixed)

**Found** by a tester of suppliers' hosts.

**How it showed.** The customer goes on seeing new warnings' counts until the run ends, though a stricter policy should hold within two seconds.

**Cause.** `host/copy.py` reads the setting once, as a copy starts.

**Fix.** A copy reads it again at each change of policy. Since [5337](5337-hidden-warnings-count-as-a-difference.md), two copies may hear of that at different steps.

**Test.** `test_hiding_them_reaches_a_run_under_way`.
