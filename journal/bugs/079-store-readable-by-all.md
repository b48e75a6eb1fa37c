# A broker's store was readable by every local user

**How it showed.** Under the usual umask, `data` had the mode 755, and `logs.sqlite` 644.
Found by the directed tests of 0.4.0.

**Cause.** The folder was made with the default mode, and the documented layout puts it outside the protected one.

**Fix.** A broker makes the folder with 0700, and closes one that exists. If it may not, it refuses to start, and says why.
The systemd units set `UMask=0077`.

**Cost.** A backup that ran as another ordinary user must run as the broker's, or as root.

**Test.** `test_the_folder_is_closed_to_other_users_also_if_it_exists` in `tests/log/test_disk.py`.
