"""An open instance ends if a disk on which it may write has no blocks or inodes left (bugs 2141, 4020, 4021).

Each test has a process of its own, for its mounts.
"""

import errno
import os
import subprocess
import sys
from contextlib import contextmanager, suppress
from itertools import count

import pytest
from support.disks import filled, small_disk

from convoy.fmi.sandbox import full_disks, trouble

pytestmark = pytest.mark.own_mounts

INSTANCE = """import sys
from convoy.fmi.sandbox import full_disks
full_disks.watch(sys.argv[1], sys.argv[2:])
while input("ready\\n"):
    full_disks.check()
"""


@pytest.fixture
def folder(tmp_path):
    (folder := tmp_path / "shared/a disk é").mkdir(parents=True)
    (tmp_path / "own").mkdir()
    return folder


@contextmanager
def watching(own, *shared):
    command = [sys.executable, "-c", INSTANCE, own, *shared]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as instance:
        try:
            yield instance
        finally:
            instance.kill()


def ending(instance):
    """The error that has ended it before its next answer, if any."""
    if instance.stdout.readline():
        return None
    return trouble.error_of(instance.wait())


def checked(instance):
    with suppress(BrokenPipeError):
        instance.stdin.write(b"check\n")
    return ending(instance)


def mount(folder, options, *source):
    subprocess.run(["mount", "-o", options, *(source or ["-t", "tmpfs", "none"]), folder], check=True)
    return folder


@pytest.mark.parametrize("is_own", [True, False], ids=["its own", "mounted in its last shared path"])
def test_no_answer_leaves_once_a_disk_is_full(tmp_path, folder, is_own):
    for other in (others := [tmp_path / str(number) for number in range(70)]):
        other.mkdir()
    small_disk(folder)
    with watching(*[folder] if is_own else [tmp_path / "own", *others, folder.parent]) as instance:
        assert (ending(instance), checked(instance)) == (None, None)
        with filled(folder):
            assert checked(instance) == errno.ENOSPC


def test_it_ends_between_answers_too_and_none_starts(folder):
    with watching(small_disk(folder)) as instance:
        assert not ending(instance)
        with filled(folder), watching(folder) as next_one:
            assert trouble.error_of(instance.wait(60)) == ending(next_one) == errno.ENOSPC


def test_so_with_a_disk_that_is_out_of_inodes(tmp_path, folder):
    with watching(tmp_path / "own", small_disk(folder)) as instance:
        assert not ending(instance)
        with suppress(OSError):
            for number in count():
                (folder / str(number)).touch()
        assert checked(instance) == errno.ENOSPC


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="only root can mount ext4")
def test_the_blocks_that_ext4_keeps_back_are_no_room(tmp_path, folder):
    (image := tmp_path / "image").touch()
    os.truncate(image, 128 << 20)
    subprocess.run(["/sbin/mkfs.ext4", "-qF", "-b4096", image], check=True)
    try:
        mount(folder, "loop", image)
    except subprocess.CalledProcessError:
        pytest.skip("only root can mount ext4")
    assert not full_disks.is_any_full(folder, ())
    with filled(folder):
        assert full_disks.is_any_full(folder, ())
    subprocess.run(["umount", folder], check=True)
    image.unlink()


def test_a_disk_that_is_read_only_counts_only_if_it_becomes_so(tmp_path, folder):
    with watching(tmp_path / "own", small_disk(folder)) as instance:
        assert not ending(instance)
        subprocess.run(["mount", "-o", "remount,bind,ro", folder], check=True)
        assert checked(instance) == errno.EROFS
    with watching(tmp_path / "own", folder) as instance:
        assert (ending(instance), checked(instance)) == (None, None)


def test_a_tiny_disk_counts_only_once_it_has_filled(tmp_path, folder):  # bug 3363
    (mount(folder, "size=1m,nr_inodes=20") / "lock").write_text("in use")
    assert not full_disks.is_any_full(tmp_path / "own", [folder])
    with filled(folder):
        assert full_disks.is_any_full(tmp_path / "own", [folder])
