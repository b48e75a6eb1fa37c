# 2311: after a loss, customers can see a held build that was never open to them

**Open. Found by** a review of the fix of 2470. Only its test has shown it, not a fleet.

**How it shows.** A model is open at the backup. It is then closed and replaced, and the host that closed it stays down after the restore. A spare with a wider policy brings the new build.
The model's earlier customers see that build's variables and start values. It does not run.

**Cause.** As in 2470, the spare offers the build before its hold is saved. The catalogue hides only whole models that the directory did not know.

**Why it is open.** No fix was tried. That offer can replace the version that the directory remembers, so hiding it would hide the model, and fail its waiting runs (2340). The offer would have to be kept out of the catalogue until its statement is saved.

**Test.** In `tests/broker/directory/test_returning_hosts.py`, by this bug's number. It is expected to fail.
