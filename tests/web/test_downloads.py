"""Downloads' turns, and their temporary files."""

import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from support.waiting import until

from convoy.client.base.files import Written
from convoy.errors import Unavailable
from convoy.web import downloads, scratch
from convoy.web.messages import Visit
from convoy.wire.jobs.child import Errand, frame, raw
from convoy.wire.jobs.parent import start_child

# The analyst, with a download that never ends.
STUCK = """
import runpy, threading
from convoy.web import downloads
from convoy.web.v1 import reads

def write(path):
    path.write_text("rows")
    threading.Event().wait()

reads.answer = lambda *_: downloads.of_file("csv", write, str)
runpy.run_module("convoy.web.analyst", run_name="__main__")
"""


@pytest.fixture
def temporary(tmp_path, monkeypatch):
    (folder := tmp_path / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    monkeypatch.setattr("tempfile.tempdir", str(folder))
    return folder


@pytest.mark.parametrize("is_killed", [False, True])
def test_no_rows_outlast_the_process_that_wrote_them(temporary, tmp_path, monkeypatch, is_killed):  # bug 2043
    (tmp_path / "stuck.py").write_text(STUCK)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    process, line = start_child(["stuck"])
    with process, line:
        line.sendall(frame(Errand(0, raw(Visit("/v1/results/r", {}, False)))))
        until(lambda: list(temporary.glob("convoy-*/**/draft.csv")))
        scratch.sweep()
        assert list(temporary.rglob("draft.csv"))
        if is_killed:
            process.kill()
            process.wait()
            scratch.sweep()
    assert not list(temporary.iterdir())


def test_a_large_download_holds_up_only_large_ones_and_those_are_answered(temporary, monkeypatch):  # bug 2057
    began, may_end = threading.Event(), threading.Event()
    monkeypatch.setattr(downloads, "_TURN_S", 0.01, raising=False)

    def write(path, units=False):
        path.touch()
        if not began.is_set():
            began.set()
            assert may_end.wait(60)
        return Written("run", None)

    def download(rows):
        return downloads.of_result(
            SimpleNamespace(columns=[], steps=range(rows), write=write), "csv", 1 << 30
        )

    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        stack.callback(may_end.set)
        large = pool.submit(download, 10**7)
        assert began.wait(60)
        assert download(10)[0].status == downloads.of_file("xml", write, lambda _: "report")[0].status == 200
        with pytest.raises(Unavailable, match="busy"):
            download(10**7)
    assert large.result()[0].status == 200
