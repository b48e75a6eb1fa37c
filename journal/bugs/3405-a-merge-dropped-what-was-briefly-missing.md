# 3405: A merge dropped a table or replay data that was briefly missing

**Who found it.** A review (by a model) of the fixes of bugs 3400 and 3401. A test on the fake clock confirmed it.

**How it showed.** After a restore, some runs of a batch came from the archive and others from their logs. A file of initial values was absent just then, and those runs could never be replayed. A shared table went the same way if its log had been given up.

**Cause.** The merge passed over any file that it could not find, and nothing later looked for it.

**Fix.** It passes over only a file that is damaged in every archive, or a table of which it has another copy.

**Cost.** A file that is gone for good holds up its batch's merge. `convoy broker list` names it.

**Left.** `repeat_cancellation` still passes over a missing file. The list of batches may then not say who cancelled a run, though its status does.

**Test.** `test_a_merge_waits_for_replay_data_that_is_missing`, and the next two.
