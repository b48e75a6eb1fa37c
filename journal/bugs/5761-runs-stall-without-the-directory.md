# 5761: Runs with a majority of their own stall while the directory has none (open)

**Found** by a review of the guarantees, as K117. It is the cost of the fix of [3443](3443-an-island-stepped-past-a-pause.md).

**How it shows.** Of five brokers, two of the directory's three members die. Ten seconds later, a run that has lost only one of its brokers saves no more.

**Why it stays.** Its brokers see the same silence if those two are alive beyond a cut, and have just revoked a host or paused the batch. [Each way round that](../without-the-directory.md) gives up another promise.

**Test.** `test_a_run_with_a_majority_goes_on_while_most_of_the_directorys_members_are_dead` is expected to fail. The test before it shows the other history.
