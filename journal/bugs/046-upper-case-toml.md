# `COLD.TOML` in a folder was skipped

**How it showed.** The folder ran without it, though the file ran when named.
Found by the directed tests of 0.4.0.

**Cause.** The folder was searched for `*.toml`.

**Fix.** The suffix may be in any case.

**Cost.** Nothing.

**Test.** `test_a_folder_holds_scenarios_in_any_letter_case` in `tests/scenario/read/tables/test_nothing_dropped.py`.
