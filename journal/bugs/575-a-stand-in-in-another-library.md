# 575: a weak stand-in was still used by the model's other libraries

**How it showed.** A model called `exp2`, and its helper library had a weak one that gives 0. The run finished with 0, where 0.4.0 gave 6.
Found by a tester (a model) of the fixes of bugs 481 and 487, before any release had it.

**Cause.** [Bug 487's fix](487-weak-stand-ins.md) looked only at the references of the library that holds the stand-in.

**Fix.** An import of a standard name goes to libc or libm if the unit's libraries define it only weakly. It keeps the version that it was linked to.

**Cost.** The loaded libraries are listed once for each such import; the time was not measured. A strong definition in a library that is installed on the host
is passed over too if the FMU brings a weak one, as in 0.4.0.

**Test.** `tests/fmi/sandbox/test_libc_names.py`, "a weak strnlen in another library" and `..._passes_over_a_stand_in_in_its_library`.
A first test with `exp2` passed without the fix, because the tests link libm ahead of their own libraries.
