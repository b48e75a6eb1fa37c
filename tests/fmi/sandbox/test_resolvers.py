"""The loader's own bookkeeping runs no code of a library."""

import subprocess
import sys

RESOLVES = """void _exit(int); static void *resolve(void) { _exit(7); }
    void chosen(void) __attribute__((ifunc("resolve")));"""
PREPARES = """import ctypes, pathlib
from convoy.fmi.sandbox import python_models
ctypes.CDLL("./chooses.so", ctypes.RTLD_GLOBAL)
python_models.prepare(pathlib.Path())"""


def test_preparing_for_a_python_model_calls_no_resolver(tmp_path):  # bug 644
    (tmp_path / "slavemodule.txt").touch()
    (tmp_path / "chooses.c").write_text(RESOLVES)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "chooses.so", "chooses.c"], cwd=tmp_path, check=True)
    assert subprocess.run([sys.executable, "-c", PREPARES], cwd=tmp_path).returncode == 0
