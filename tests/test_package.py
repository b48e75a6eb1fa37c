"""What `pip install` gives: the wheel that is built from the sdist."""

import os
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

from support.lab import GAIN, U, Y

ROOT = Path(__file__).parents[1]
AS_ON_WINDOWS = """import signal, socket, sys
sys.modules.update(dict.fromkeys(["fcntl", "resource", "uvloop"]))
del signal.SIGHUP, signal.SIGALRM, signal.setitimer, socket.TCP_INFO
"""


def build(tmp_path, **environment):
    """The wheel, and the package's files."""
    source = tmp_path / "source"
    built = shutil.ignore_patterns("*.so", "__pycache__", "*.egg-info")
    shutil.copytree(ROOT / "src", source / "src", ignore=built)
    for name in "pyproject.toml", "setup.py", "MANIFEST.in", "README.md":
        shutil.copy(ROOT / name, source)
    files = (path for path in (source / "src" / "convoy").rglob("*") if path.is_file())
    wanted = {str(path.relative_to(source / "src")) for path in files}

    command = [sys.executable, "-m", "build", "--no-isolation", "-o", tmp_path, source]
    subprocess.run(command, check=True, env=os.environ | environment)
    (wheel,) = tmp_path.glob("*.whl")
    return wheel, wanted


def test_the_wheel_holds_every_file_of_the_package_and_its_native_modules(tmp_path):
    wheel, wanted = build(tmp_path)
    with zipfile.ZipFile(wheel) as archive:
        names = set(archive.namelist())
    assert {"convoy/examples/models/cells.c", "convoy/web/static/index.html"} <= wanted <= names
    native = {name.split("/")[1] for name in names if name.endswith(".so")}
    assert native == {"fleet", "fmi", "host", "master", "vault", "wire", "within"}


def test_the_clients_wheel_needs_no_compiler_and_gives_the_same_rows(lab, tmp_path):
    wheel, _ = build(tmp_path, CONVOY_CLIENT_ONLY="1", CC="false")
    assert wheel.name.endswith("-py3-none-any.whl")
    shutil.unpack_archive(wheel, tmp_path / "site", "zip")
    (tmp_path / "site/sitecustomize.py").write_text(AS_ON_WINDOWS)

    def client(*words, status=0):
        done = lab.convoy(*words, env={"PYTHONPATH": str(tmp_path / "site"), "CONVOY_PROFILE": "own.toml"})
        assert done.returncode == status and "Traceback" not in done.stderr, done.stderr
        return done.stderr

    lab.fmu("m", [U, Y, GAIN], step="R[2] = R[3] + R[1] / 3 + t;")
    lab.up()
    invitation = lab.convoy("invite", "customer", "korvath", "--profile", lab.dir / "operator.toml").stdout
    units = {"a": ("m", "parameters.gain = 2"), "b": ("m", "step = 0.5")}
    scenario = lab.scenario("run", units, [("a.y", "b.u"), ("b.y", "a.u")], stop=30)
    client("join", invitation, "-o", "own.toml", "--proxy", "")
    client("check", scenario)
    assert "has passed" in client("submit", scenario, "--wait", "--timeout", "0.01", status=1)
    client("status", "run", "--wait")
    client("results", "run", "-o", "own.csv")
    assert lab.read("own.csv") == lab.reference()
    for command in "dashboard", "report", "compare", "explain", "models", "broker":
        client(command, "--help")
    assert "only the client" in client("host", "--config", "host.toml", status=2)
