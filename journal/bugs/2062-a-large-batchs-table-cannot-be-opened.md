# 2062: A large batch's table cannot be opened

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** pyarrow could not open the table of 1,000 runs with 1,500 parameters each.

**Cause.** All manifests were one value of the footer, and pyarrow reads at most 100 MB of one.

**Fix.** Past 90 MB they are several lists under numbered keys. The plain key is then absent, so that no reader takes a part for all. Past 1 GiB the export is refused. Compressing them would only have moved the limit.

**Cost.** A reader of such manifests joins the lists.

**Test.** `test_a_table_with_over_100_mb_of_manifests_can_be_opened`.
