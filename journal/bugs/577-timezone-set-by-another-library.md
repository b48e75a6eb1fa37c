# 577: a `timezone` in doubt was not refused if another library called `tzset`

**How it showed.** A C model had `long timezone;`, and its helper library called `tzset`. The run finished with 0, where 0.4.0 gave 6.
Found by a tester (a model) of the fixes of bugs 481 and 487, before any release had it.

**Cause.** [Bug 481's refusal](481-libcs-variables-without-extern.md) looked only at the calls of the library that uses the variable.

**Fix.** It looks at all of the unit's libraries, as for the other variables. The message names the one that calls.
On a fleet the unit ends while initialising, and the run stalls with that reason and gives no rows.

**Cost.** A model with its own `timezone` or `daylight`, of libc's size and starting at 0, now also ends if a library that it brings calls `localtime` for its own reasons.
It must rename or hide the variable. A caller that is loaded later is still missed, which is the open part of 481.

**Test.** `tests/fmi/sandbox/test_libc_names.py`, `test_a_variable_that_may_be_either_is_refused`.
