# 17: a fixed path mixed runs

**How it showed.** A run with gain 2 finished with another run's 7, which it read from a table in `/tmp`. After a host's restart, a dead instance's
spool changed the recovered rows, and its lock file stalled the run for ever. Found by the directed tests of 0.4.0.

**Cause.** An instance had its own working folder, `HOME` and `TMPDIR`, but could write wherever its user can.

**Fix.** `fmi/confinement.py` gives every process that runs models empty temporary folders and System V IPC of its own, and lets it write nowhere
else but in `shared_paths`. Where namespaces are refused, Landlock refuses the write. Each pass of a probe has its own process, as it must
have its own `/tmp`. See [the options](../confinement.md).

**Cost.** 3 ms for each worker. A probe took 0.54 s of CPU in place of 0.30. A model that writes elsewhere, or reads the host's `/tmp`, needs `shared_paths`.
45 public FMUs gave the same bits on a fleet and in the reference, as root, as an ordinary user and with Landlock alone. The 39 of them that ran as
a pair before gave the bits that they gave then.

**What remains.** With neither namespaces nor Landlock a fixed path is still shared. `host check` says so. That is [590](590-without-namespaces-instances-still-share.md).

**What failed.** A probe could at first write to the folder above its own, where its states lay, and so a model that wrote to `../../..` did not repeat itself.

**Tests.** `tests/host/sandbox/test_fixed_paths.py`. Models that signal through marker files now share their test's folder.
