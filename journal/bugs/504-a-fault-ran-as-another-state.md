# 504: A recorded fault ran as another state

**How it showed.** A complete `map` by a recording's names lost its pair for a state called `Fault`, `Error` or `Init`, so the fault ran as "run".
The fix of 498 made that. The guard of 371 and checks with `minus` had never seen such states either. Found by a tester (a model) of the readers.

**Cause.** Such a code was fed, but was not among the channel's named states. So its pair was passed over as one that does not occur.

**Fix.** Every named code that is fed is listed, by the number that it is fed as. That includes those of `named_values`.

**Cost.** The guard now also refuses a recording that numbers such a state otherwise than the input, until it has a `map`.

**Test.** `test_a_state_named_like_a_fault_is_mapped_like_any_other`, in `tests/scenario/read/tables/test_mdf_conversions.py`.
