# 3406: A batch was taken in without its runs' names

**Who found it.** A review (by a model) of the fixes of bugs 3400 and 3401. A test on the fake clock confirmed it.

**How it showed.** Restored brokers took in a batch whose index has no record, while its file of statuses was absent. The runs' name gave only an older night, even once the file was back.

**Cause.** Such a record is rebuilt once, from the statuses, and a missing one left a blank name.

**Fix.** The batch waits for the file, unless that is damaged in every archive.

**Cost.** If the file is gone for good, so is the batch. An id or a name that may mean it waits until its folder is moved out of the archives.

**Test.** `test_a_batch_is_not_taken_in_without_the_names_that_a_missing_file_holds`.
