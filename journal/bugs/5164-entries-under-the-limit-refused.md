# A Jacobian under the limit of entries was refused

**How it showed.** 7.8 million entries failed as too large.
Found by a tester of limits.

**Cause.** The scan's spare room counted against the limit.

**Fix.** Only entries count.

**Cost.** None.

**Test.** `test_a_jacobian_just_under_the_limit_of_entries_is_taken`, in `tests/fmi/run/test_solver_traces.py`.
