# 3190: The first broker marked its empty mount point

**Who found it.** A tester (a model) of the fix of bug 2962. It was in no release.

**How it showed.** The broker that writes the marks lost a mount. Its share of the batches was then neither archived nor deleted.

**Cause.** It took the empty folder for a new archive and marked it, which ended its handicap. Only a claim first asked whether others see more.

**Fix.** Every look asks that, through `Ownership._others_see_more`. If they do, an archive with no mark is not written to, and is named in `convoy broker list`.

**Cost.** A new archive may get its mark only once every broker has looked at it, a few seconds later.

**Rejected.** A second guard in `review`. The marking of a first archive, and mending, would still have written there.

**Test.** `test_the_first_broker_writes_nothing_to_its_empty_mount_point`.
