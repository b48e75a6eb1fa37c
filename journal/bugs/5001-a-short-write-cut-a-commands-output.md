# 5001: a command lost the rest of its output, and exited with 0

**Found by** a hunt with random stops: `status --json` of 520 runs gave JSON that ended after 131,058 characters.

**Cause.** With `PYTHONUNBUFFERED`, which containers often set, standard output is a raw file. A write to a full pipe returns early if the process is stopped and continued, and nobody wrote the rest.

**Fix.** The command puts a line buffer in front of a raw standard output. A buffer finishes short writes. It costs nothing that we could see.

**Test.** `tests/cli/test_whole_output.py`. Without the fix it gets 65,536 bytes of 4 million.
