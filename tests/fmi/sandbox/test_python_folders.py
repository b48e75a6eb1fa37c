"""A Python model has its own home and temporary folder, wherever it stands. Each gives 6."""

import pytest
from fmi.sandbox.test_ctypes import build
from fmi.sandbox.test_ctypes import lab as lab

MODELS = {
    "its home": 'os.chdir(here); six = int(open(os.path.expanduser("~/calibration")).read())',
    "a temporary file": """import tempfile
name = tempfile.mkdtemp() + "/x"; print(6, file=open(name, "w"), flush=True); os.chdir(here)
six = int(open(name).read())""",
    "a program's": """import subprocess, tempfile
print(6, file=open(tempfile.gettempdir() + "/x", "w"), flush=True)
six = min(int(subprocess.check_output("cat $TMPDIR/x", shell=True, env=e)) for e in (None, os.environ))""",
    "a socket file": """import socket, tempfile
socket.socket(socket.AF_UNIX).bind(tempfile.mkdtemp() + "/" + 60 * "x"); six = 6""",
}


@pytest.mark.parametrize("what", MODELS)
def test_a_python_model_finds(lab, monkeypatch, what):
    monkeypatch.setenv("CONVOY_MODEL_HOME", str(lab.write("home/calibration", "6").parent))
    build(lab, MODELS[what])
    assert lab.reference()["a.y"][-1] == 6


def test_each_unit_of_a_loop_has_its_own_on_a_fleet(lab, monkeypatch):
    monkeypatch.setenv("CONVOY_MODEL_HOME", str(lab.write("home/calibration", "5").parent))
    code = """name = os.path.expanduser("~/calibration"); six = int(open(name).read()) + 1
print(six, file=open(name, "w"), flush=True)"""
    build(lab, code)
    columns = lab.run({"a": "m", "b": "m"}, [("a.y", "b.u"), ("b.y", "a.u")])
    assert columns["a.y"][-1] == columns["b.y"][-1] == 6
