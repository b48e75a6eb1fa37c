# 5601: A build that is replaced while its supplier is away runs with no note (open)

**Found** while fixing [5222](5222-silence-passes-for-a-current-build.md).

**How it shows.** No host of a supplier is connected at submission. It returns with a new file, and the run has the old build's rows, with no note about that.

**Cause.** Only a model whose hosts were asked in vain is asked about again.

**Fix.** None yet. Treating a model without hosts in the same way passes this test. But such a run then rests instead of being led, which changes what it says, and failed a test of the memory budget. The master should ask as it places the group.

**Test.** `test_a_file_that_was_replaced_while_its_supplier_was_away_is_noticed_later`, which is expected to fail.
