# 5371: C++'s `last_write_time` passed for no clock (fixed)

**Found** by the tester of the fixes to clocks. The fix of 5055 exposed it, as files' times stood still before.

**How it shows.** A model tells the age of its own log by `std::filesystem`. Beside an open unit in its loop, it finishes with 280 wrong rows of 401.

**Cause.** `probe/clocks.py` does not know that import, so the unit has no clock on record, and loses its runner in a mixed group. By reading, `ftw`, `nftw` and `fts_read` are missed too.

**Fix.** All those count as clocks.

**Test.** `test_a_files_time_by_any_library_call_counts_as_a_clock`.
