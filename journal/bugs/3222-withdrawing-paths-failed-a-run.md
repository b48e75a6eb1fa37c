# 3222: Withdrawing `paths` failed a run under way

**Who found it.** A tester (a model) of the core.

**How it showed.** An owner took an input out of `paths` for 20 s. The unit was rebuilt without that leave, and failed its run 1,500 steps later, when the input first named a file.

**Cause.** The fix of 2454 left this key out of what a unit needs of its hosts. A test even expected the failure, against the manual.

**Fix.** Each connected input that may name a path is a need. That test now expects a stall, and the run's end once the change is undone.

**Cost.** Such a run stalls even if its input would never have named a path.

**Test.** `test_paths_hold_in_a_unit_that_has_an_image`.
