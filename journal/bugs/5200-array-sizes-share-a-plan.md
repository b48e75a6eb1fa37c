# 5200: Runs that differ in an array's size got the first one's layout

**Found** by a tester of scenarios and results.

**How it showed.** A sweep over 2 x 3 and 3 x 2 cells fed the second run's unit cell [2,2] for [2,1], and named its columns wrongly. Alone, the same case was right.

**Cause.** A batch copies an earlier case's plan if only plain numbers differ. It asked the fitted model which parameters give sizes, and fitting had emptied that list.

**Fix.** The list is taken before fitting. So a plan is copied only between cases whose fitted interfaces are equal.

**Cost.** Each size gets a plan of its own.

**Test.** `test_so_does_a_case_whose_arrays_have_other_sizes`.
