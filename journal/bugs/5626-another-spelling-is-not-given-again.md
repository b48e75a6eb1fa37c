# 5626: a parameter in another spelling does not count as given again

**Open.** **Found by** the tester of the fixes of 5600 and 5604, the first of which caused it.

**Seen.** A base has `gain = 5` for a model in kW. A variant names one in W, and each row of its sheet has `p.Gain [W]`, or an alias. It is told to give `gain` again. Before those fixes it ran rightly.

**Cause.** `formers._in_use` looks at the base's key alone, and not at which key wins. The fix stays, as a refusal is better than the wrong inputs that it prevents.

**Test.** `test_a_sheet_gives_a_parameter_again_in_any_letter_case` is expected to fail.
