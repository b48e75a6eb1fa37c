# 5446: A coupled loop of large whole numbers is slow (open)

**Found** by the tester of the fixes to bands.

**How it shows.** Two noisy solvers exchange whole numbers of up to 300,000. The run takes 20 s, and 4 s if they are half a count off. The test needs 252 windows against 26.

**Cause.** It is a cost of the rule that a whole number arrives as it is, however many counts wide its band is. One whole direction, or no noise, costs little.

**Fix.** None yet. A band of many counts could allow any whole number within it.

**Test.** `test_they_take_about_as_many_windows_as_others`, which is expected to fail.
