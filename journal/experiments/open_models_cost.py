"""Figures for journal/open-models.md. Run it under `unshare -Urm`, with tests/ on PYTHONPATH.

Its arguments are the `convoy` commands to compare.
"""

import subprocess
import sys
import tempfile
import time

from support.disks import small_disk
from support.lab import Lab, Y

SCRATCH = 'static int fd; if (!fd) fd = creat("x", 0600), system("true"); R[2] = pwrite(fd, "1", 1, 0);'
# Its program needs more than is free, and tidies up before the model sees anything.
GREEDY = 'R[2] = !system("head -c 70M /dev/zero > %s/x; status=$?; rm %s/x; exit $status");'


def reference(lab, program, *options):
    lab.program, began_s = program, time.monotonic()
    done = lab.convoy("reference", "run.toml", "--models", "models", "-o", "o.parquet", "--once", *options)
    return done, time.monotonic() - began_s


with tempfile.TemporaryDirectory() as folder:
    lab = Lab(folder)
    (disk := lab.folder / "disk").mkdir()
    lab.fmu("scratch", [Y], step=SCRATCH)
    lab.fmu("greedy", [Y], step=GREEDY % (small_disk(disk), disk))
    for units, steps in ({"a": "scratch"}, 60_000), ({"a": "scratch", "b": "scratch"}, 20_000):
        lab.scenario("run", units, step=1, stop=steps)
        for program in sys.argv[1:] * 3:
            done, seconds = reference(lab, program)
            print(program, len(units), "units", steps, "steps", f"{seconds:.2f} s", done.returncode)
    lab.scenario("run", {"a": "greedy"}, step=1, stop=1)
    for program in sys.argv[1:]:
        seen = 0
        for _ in range(20):
            seen += "machine failed" in reference(lab, program, "--shared-path", disk)[0].stderr
            (disk / "x").unlink(missing_ok=True)
        print(program, f"saw the full disk {seen} times in 20")
    subprocess.run(["umount", disk], check=True)
