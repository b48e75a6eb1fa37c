# 484: a library that ran before it was bound was not refused

**How it showed.** A Python model gave 0 for 6, with libm's `gamma` in place of its own. Its library was linked with `-init` and needed by another, or
linked with `-nostartfiles` and closed within the FMI call that loaded it. Found by a tester (a model) of bug 12's fix. 0.4.0 gave 0 too.

**Cause.** A library counted as having start-up code if it named `__gmon_start__`, as one with `-init` does without calling it. A closed library was never looked at.

**Fix.** A library that is rebound must call the hook itself by the end of the FMI call, or the model ends. `dlclose` first looks for libraries that were missed.

**Cost.** A library with `-init` and a clash is now also refused if another's start-up code happened to bind it in time. The manual already said so.

**Test.** `tests/fmi/sandbox/test_libc_names.py`, `..._ran_before_it_was_bound_is_refused`.
