# 5223: An empty `--key` meant none, and a row of height 0 ran as a case

**Found** by a tester of scenarios and results.

**How it showed.** A job whose variable was not set submitted a second batch when it tried again. A workbook's row that nobody could see became a run.

**Cause.** An empty text counted as no key. Only a row marked `hidden` counted as hidden.

**Fix.** Both are refused.

**Cost.** None.

**Test.** `test_an_empty_key_is_refused` and `test_a_row_of_no_height_is_hidden`.
