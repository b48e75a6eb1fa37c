# 2311: after a loss, customers could see a held build that was never open to them (fixed)

**Found by** a review of the fix of 2470. Only its test has shown it, not a fleet.

**How it showed.** A model was open at the backup. It was then closed and replaced, and the host that closed it stayed down after the restore. A spare with a wider policy brought the new build.
The model's earlier customers saw that build's variables and start values. It did not run.

**Cause.** As in 2470, the spare offers the build before its hold is saved. The catalogue hid only whole models.

**Fix.** After a loss, a build counts as not on offer while its statement is unsaved, or while it is held as unknown. So it never replaces the version that the directory remembers.
Hiding it only from customers would have hidden the whole model, and failed its waiting runs.

**Cost.** In such a cluster, a new build appears one round of the directory later.

**Test.** `test_a_build_that_is_newer_than_the_backup_is_not_shown_until_it_is_reopened`.
