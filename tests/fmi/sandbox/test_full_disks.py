"""A disk that was full between two checks counts, if the instance may write there (bug 2141).

Each test has a process of its own, for its mounts.
"""

import os
import re
import subprocess
import time
from pathlib import Path

import pytest
from support.disks import filled, small_disk
from support.waiting import until

from convoy.fmi.run.scouts import thread_ids
from convoy.fmi.sandbox import full_disks

pytestmark = pytest.mark.own_mounts


@pytest.fixture
def folder(tmp_path):
    (folder := tmp_path / "shared/a disk é").mkdir(parents=True)
    (tmp_path / "own").mkdir()
    return folder


def watch(own, *shared):
    """Gives a function that waits until the thread has looked again."""
    before = thread_ids()
    full_disks.watch(own, shared)
    (thread,) = thread_ids() - before

    def sleeps():
        status = Path(f"/proc/self/task/{thread}/status").read_text()
        return int(re.search(r"\nvoluntary_ctxt_switches:\t(\d+)", status)[1]) * ("State:\tS" in status)

    def await_look():
        while not (first := sleeps()):
            pass
        until(lambda: sleeps() > first + 2)

    await_look.sleeps = sleeps
    return await_look


def change(file):
    """By a program. Files' times come from a coarse clock."""
    now_ns = time.time_ns()
    until(lambda: subprocess.check_call(["touch", file]) or file.stat().st_ctime_ns > now_ns)


@pytest.mark.parametrize("is_own", [True, False], ids=["its own", "mounted in a shared path"])
def test_a_past_spell_counts_once_the_instance_has_written(tmp_path, folder, is_own):
    (file := small_disk(folder) / "deep/down/x").parent.mkdir(parents=True)
    file.touch()
    await_look = watch(folder) if is_own else watch(tmp_path / "own", folder.parent)
    full_disks.check()
    change(file)
    full_disks.check()
    with filled(folder):
        await_look()
    with pytest.raises(OSError, match="No space"):
        full_disks.check()


def test_none_counts_for_an_instance_that_has_only_printed_since_it_was_loaded(folder):
    (own := small_disk(folder) / "own").mkdir()
    os.dup2(os.open(own / "output", os.O_WRONLY | os.O_CREAT), 2)
    watch(own)
    change(own / "library")
    full_disks.check()
    change(own / "output")
    with filled(folder):
        full_disks.check()
        change(own / "library")
        with pytest.raises(OSError, match="No space"):
            full_disks.check()


def test_a_large_tree_counts_once_a_file_deep_in_it_has_changed(tmp_path, folder):  # bug 3360
    (file := small_disk(folder) / "deep/down/x").parent.mkdir(parents=True)
    for number in range(1500):
        (folder / str(number)).touch()
    with filled(folder):
        watch(tmp_path / "own", folder)
        change(tmp_path / "own/x")
        full_disks.check()
        change(file)
        with pytest.raises(OSError, match="No space"):
            full_disks.check()


def test_the_last_of_many_shared_paths_is_watched(tmp_path, folder):
    for other in (others := [tmp_path / str(number) for number in range(70)]):
        other.mkdir()
    watch(tmp_path / "own", *others, small_disk(folder))
    change(folder / "x")
    with filled(folder), pytest.raises(OSError, match="No space"):
        full_disks.check()


def tiny_disk(folder, size):
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", folder], check=True)
    return folder


def test_a_tiny_disk_counts_only_once_it_has_filled(tmp_path, folder):  # bug 3363
    watch(tmp_path / "own", tiny_disk(folder, "1m"))
    (folder / "lock").write_text("in use")
    change(folder / "lock")
    full_disks.check()
    change(folder / "lock")
    with filled(folder), pytest.raises(OSError, match="No space"):
        full_disks.check()


def test_an_instance_without_programs_seldom_looks_at_a_tiny_disk(tmp_path, folder):  # bug 3366
    tiny_disk(folder, "5m")
    began_s = time.monotonic()
    await_look = watch(tmp_path / "own", folder)
    until(lambda: await_look.sleeps() > 30)
    assert time.monotonic() - began_s > 1


@pytest.mark.xfail(strict=True, reason="bug 3362: a change does not show its author")
def test_a_full_shared_disk_ends_no_instance_whose_program_never_used_it(tmp_path, folder):
    (log := small_disk(folder) / "log").touch()
    watch(tmp_path / "own", folder)
    change(tmp_path / "own/x")
    now_ns = time.time_ns()
    with filled(folder):
        until(lambda: os.utime(log) or log.stat().st_ctime_ns > now_ns)  # as another's failed write does
        full_disks.check()
