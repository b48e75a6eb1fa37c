# 2140: A restore changed what files told a model (fixed)

**How it showed.** A review of 7361b0ec suspected three differences, and a test showed each. A restored file lacked `O_NOATIME` and `O_NOFOLLOW`. A sparse one had no holes.
And a file of the host's that changed between the model's first look and the image passed for unchanged.

**Cause.** An image kept a list of flags, and only a file's bytes. It summed the host's files when it was taken, and took an I/O error for absence.

**Fix.** A file is opened again with all its flags. A restored model that asks for the holes of any file but its FMU's replays. So does one that looks again at a file that had changed since its first look.

**Cost.** One `stat` for each of the host's files that a model names. The format is the same.

**Tests.** The last three of `tests/fmi/runner/test_trouble.py`.
