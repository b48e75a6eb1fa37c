"""What tests of every package share: fixtures, and the `own_mounts` mark."""

import gc
import os
import subprocess
import sys

import pytest
from support.lab import Lab

from convoy.fmi.sandbox import confinement, namespaces

UNSHARE = ["unshare", "--user", "--map-root-user", "--mount"]

if namespaces.refusal():  # the tests' models then run without, and the tests that need them skip
    os.environ[confinement.UNCONFINED] = "1"


@pytest.fixture
def lab(tmp_path):
    lab = Lab(tmp_path)
    yield lab
    lab.down()


@pytest.fixture
def one_copy_at_a_time(monkeypatch):
    """As where seats are short: no group has its second copy, and no row is saved, before the last step."""
    monkeypatch.setattr("convoy.master.copies.seconds.Seconds._with_room", lambda *_: [])


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    """A report parses source, as does the traceback of a finaliser's error. Python 3.11 cannot nest that."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.enable()


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """Runs a test marked `own_mounts` in a mount namespace of its own, where it may make file systems."""
    if not pyfuncitem.get_closest_marker("own_mounts") or "OWN_MOUNTS" in os.environ:
        return None
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode:
        pytest.skip("user namespaces are refused here")
    scratch = pyfuncitem.config._tmp_path_factory.mktemp("mounts")
    test = f"{pyfuncitem.path}::{pyfuncitem.name}"
    command = [*UNSHARE, sys.executable, "-m", "pytest", "-q", "--runxfail", f"--basetemp={scratch}", test]
    done = subprocess.run(command, env=os.environ | {"OWN_MOUNTS": "1"}, capture_output=True, text=True)
    assert not done.returncode, done.stdout + done.stderr
    return True
