"""A disk that was full between two checks counts, if the instance may write there (bug 2141).

Each test has a process of its own, for its mounts.
"""

import os
import re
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

    return await_look


def change(file):
    """Files' times come from a coarse clock."""
    now_ns = time.time_ns()
    until(lambda: file.touch() or file.stat().st_ctime_ns > now_ns)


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


def test_a_tree_that_is_too_large_to_tell_counts_only_if_its_disk_has_filled_meanwhile(tmp_path, folder):
    (shared := small_disk(folder) / "tables").mkdir()
    for number in range(1500):
        (shared / str(number)).touch()
    with filled(folder):
        await_look = watch(tmp_path / "own", shared)
        full_disks.check()
    await_look()
    full_disks.check()
    full_disks.check()
    with filled(folder), pytest.raises(OSError, match="No space"):
        full_disks.check()
