"""A disk that can be filled, for a test that has `own_mounts`."""

import subprocess
from contextlib import contextmanager, suppress


def small_disk(folder):
    options = "size=64m,nr_inodes=2000,mode=700"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "none", folder], check=True)
    return folder


@contextmanager
def filled(folder):
    with (folder / "filler").open("wb", buffering=0) as filler, suppress(OSError):
        while True:
            filler.write(bytes(1 << 20))
    try:
        yield
    finally:
        (folder / "filler").unlink()
