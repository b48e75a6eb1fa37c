# 626: a file cannot be renamed from /tmp into the working folder

**Open.**

**How it shows.** A model renames a file so, and does not check. Its run finishes with 0 for 7. 0.4.0 gave 7 where both lie on one file system; elsewhere such a model fails under any importer.
Found by a tester (a model) of rows. The fix of [bug 17](017-fixed-paths.md) caused it.

**Cause.** An instance's own `/tmp` is a mount, and Linux gives `EXDEV` between mounts.

**Considered, and not built.** Reaching the unit's folder through that mount. It would change every path that a model is given, and `/var/tmp` would still be apart.

**Test.** `test_a_file_is_renamed_out_of_tmp` in `tests/fmi/test_plugins.py`, expected to fail.
