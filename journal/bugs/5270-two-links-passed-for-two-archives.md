# 5270: Two links to one folder passed for two archives

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** The brokers dropped their logs with one copy of the results left.

**Cause.** Places were compared by their spelling.

**Fix.** Where the brokers run, folders are compared by device and inode.

**Cost.** Two separate mounts of one export, or two endpoints of one bucket, may still pass.

**Test.** `test_two_ways_to_one_folder_are_not_two_archives` in `tests/broker/recover/test_nothing_made_up.py`.
