"""No garbage that another test has left can stop the whole suite."""

import os
import subprocess
import sys
from pathlib import Path

FAILS_BESIDE_GARBAGE = """
import traceback, pytest

class Garbage:
    left = 100_000

    def __init__(self):
        self.itself = self

    def __del__(self):
        try:
            1 + None
        except TypeError:
            traceback.format_exc()
        Garbage.left -= 1
        if Garbage.left > 0:
            Garbage()

@pytest.mark.xfail
def test_it():
    Garbage()
    assert False
"""


def test_a_failure_is_reported_beside_finalisers_that_format_tracebacks(tmp_path):  # bug 562
    padding = "".join(f"def f{n}(a): return [b + {n} for b in a]\n" for n in range(400))
    (tmp_path / "test_garbage.py").write_text(FAILS_BESIDE_GARBAGE + padding)
    done = subprocess.run(
        [sys.executable, "-m", "pytest", "-q", "-p", "conftest", "test_garbage.py"],
        cwd=tmp_path, env=os.environ | {"PYTHONPATH": str(Path(__file__).parent)},
        capture_output=True, text=True,
    )  # fmt: skip
    assert "1 xfailed" in done.stdout, done.stdout + done.stderr
