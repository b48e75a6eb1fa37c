# 5626: a parameter in another spelling did not count as given again

**Found by** the tester of the fixes of 5600 and 5604, the first of which caused it.

**Seen.** A base has `gain = 5` for a model in kW. A variant names one in W, and each row of its sheet has `p.Gain [W]`, or an alias. It was told to give `gain` again.

**Cause.** `formers._in_use` looked at the base's key alone, and not at which key wins.

**Fix.** It asks `assignment.is_swept_over`, which compares variables and not names. **Cost:** it slowed large samples, until [5895](5895-a-large-sample-is-not-resolved-in-time.md).

**Test.** `test_a_sheet_gives_a_parameter_again_in_any_letter_case`.
