"""A runner that starts from the image of a blank one is like one that loads libc itself."""

import os
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.fmi import take

from convoy.fmi.package import symbols
from convoy.fmi.runner import process, ready


@pytest.fixture
def fresh_starts(monkeypatch):
    starts, start = [], process.start
    monkeypatch.setattr(ready, "_newest", {})
    monkeypatch.setattr(process, "start", lambda *given: starts.append(given) or start(*given))
    return starts


def test_only_the_first_loads_libc_and_all_give_the_same_rows(model, contained, fresh_starts):
    step = "volatile long unset[999]; y = (long)malloc(u) + (long)&unset + unset[(int)u] % 999 + rand();"
    built = model(step=step)
    first, *later = (take(contained(built), [1, 500, 900]) for _ in range(3))
    assert later == [first, first] and len(fresh_starts) == 1


def test_each_has_a_pid_and_a_folder_of_its_own(model, contained, fresh_starts):
    built = model(step='y = open("new", O_CREAT | O_EXCL | O_WRONLY, 0600) < 0 ? -1 : getpid();')
    groups = [contained(built) for _ in range(3)]
    assert [take(group, [0]) for group in groups] == [[group.pid] for group in groups]


def test_and_libc_knows_its_thread_by_that_pid(model, contained, fresh_starts):  # bug 1264
    step = """clockid_t id; struct timespec now;
        y = pthread_getcpuclockid(pthread_self(), &id) + clock_gettime(id, &now);"""
    built = model(step=step)
    assert [take(contained(built), [0]) for _ in range(2)] == [[0], [0]]


def test_a_changed_environment_is_seen(model, contained, fresh_starts, monkeypatch):
    built = model(step='y = atoi(getenv("CONVOY_TEST"));')
    for value in 1, 2:
        monkeypatch.setenv("CONVOY_TEST", str(value))
        assert take(contained(built), [0]) == [value]


def test_so_is_an_updated_library(model, contained, fresh_starts, monkeypatch, tmp_path):
    (folder := tmp_path / "lib").mkdir()
    shutil.copy(
        next(each for each in symbols.mapped() if "/libm." in each or "/libm-" in each),
        libm := folder / "libm.so.6",
    )
    monkeypatch.setenv("LD_LIBRARY_PATH", str(folder))
    built = model(step="y = cbrt(u);")
    for starts in 1, 2:
        assert [take(contained(built), [8]) for _ in "12"] == [[2], [2]] and len(fresh_starts) == starts
        os.replace(shutil.copy(libm, folder / "draft"), libm)


def test_they_share_the_code_that_they_have_edited(model, contained, fresh_starts):
    *_, group = (contained(built) for built in [model()] * 2)
    mappings = re.findall(
        r" r-xp .*?Anonymous: +(\d+)", Path(f"/proc/{group.pid}/smaps").read_text(), re.DOTALL
    )
    assert set(mappings) == {"0"}


def test_threads_that_start_together_make_one_blank_for_all(tmp_path, fresh_starts, monkeypatch):
    def start(number):
        (folder := tmp_path / str(number)).mkdir()
        together.wait()
        ready.start(folder, is_watched=True).close()

    monkeypatch.setattr("convoy.fmi.runner.first_use._PATIENCE_S", 300)
    together = threading.Barrier(6)
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(start, range(6)))
    assert sum(given[1:] == (True,) for given in fresh_starts) <= 1
