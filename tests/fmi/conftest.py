import ctypes
import math
import os
import re
from pathlib import Path

import pytest
from support.fmi import Bench
from support.tiny import Lab

from convoy.fmi.run import scouts


@pytest.fixture(scope="session")
def bench(tmp_path_factory):
    return Bench(tmp_path_factory.mktemp("fmus"))


@pytest.fixture(scope="session", autouse=True)
def _python_models_finalised():
    """At exit PythonFMU's library frees its state, and then writes to it, unless it has been finalised."""
    yield
    for library in set(re.findall(r"/\S+/PythonLag\.so", Path("/proc/self/maps").read_text())):
        ctypes.CDLL(library, os.RTLD_NOLOAD).finalizePythonInterpreter()


@pytest.fixture(autouse=True)
def _in_a_scratch_folder(tmp_path, monkeypatch):
    """Models write to their working folder."""
    monkeypatch.chdir(tmp_path)


@pytest.fixture(autouse=True)
def _however_busy_the_machine(monkeypatch):
    monkeypatch.setattr(scouts, "QUEUED_FORK_S", math.inf)


@pytest.fixture
def lab(tmp_path):
    return Lab(tmp_path)
