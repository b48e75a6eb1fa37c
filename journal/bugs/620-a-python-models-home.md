# 620: a Python model's HOME and TMPDIR were wherever it stood

**How it showed.** A Python model never found the files of `CONVOY_MODEL_HOME`, and lost those from `mkdtemp` at its next `chdir`. Its run finished with 1 for 7. 0.4.0 did the same.
Found by a tester (a model) of rows.

**Cause.** Python's copy of the environment named `/proc/PID/cwd` for both, from the time when such units shared a process.

**Fix.** It names two descriptors, `/proc/PID/fd/N`, which lead to the unit's own `home` and `tmp` (`fmi/isolate.py`). The real paths would be too long for a socket file, as `multiprocessing` makes.

**Cost.** Two descriptors a worker. A Python model that took its working folder and its home for one folder now finds them apart, as under FMPy.

**Test.** `tests/fmi/sandbox/test_python_folders.py`.
