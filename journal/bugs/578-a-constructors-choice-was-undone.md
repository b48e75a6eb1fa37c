# 578: a pointer that a constructor had changed was set back

**How it showed.** A C model had a weak `exp2` and `double (*curve)(double) = exp2;`, which a constructor pointed elsewhere. The run finished with 2, where 0.4.0 gave 6.
Found by a tester (a model) of the fixes of bugs 481 and 487, before any release had it.

**Cause.** `restore_from` in `fmi/native/loader.c` serves libraries without start-up code, and so runs after constructors. It went over the others a second time too.
That also refused an `int daylight = 1` which a constructor had cleared.

**Fix.** The start-up hook gives a library a mark of its own, and `restore_from` skips those. The existing mark would not do, as libraries without start-up code get that too.
In those, a pointer is now rewritten only while it points to a definition of its name.

**Cost.** None is known.

**Test.** `tests/fmi/sandbox/test_libc_names.py`, `test_a_constructors_choice_is_kept_on_a_fleet` and "a daylight that a constructor clears".
