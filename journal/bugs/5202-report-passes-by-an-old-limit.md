# 5202: `report --checks` passed a run by its old limit

**Found** by a tester of scenarios and results.

**How it showed.** A variant of a variant lowered `constants.limit` from 10 to 1. The report passed a signal of 5.

**Cause.** To learn whether a file's rules read its tables or constants, the report looked only into its direct base. It missed both a deeper base and the file itself.

**Fix.** It asks the whole file, as a submission reads it. The run is then not judged, as the manual says.

**Cost.** None.

**Test.** `test_a_constant_counts_in_whichever_base_it_stands` and `test_a_constant_that_the_variant_itself_adds_counts`.
