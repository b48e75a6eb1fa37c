"""A restored instance learns nothing from its host that an uninterrupted one could not have (bug 884)."""

import os
from resource import RLIMIT_STACK, getrlimit, setrlimit

import pytest
from support.fmi import floats, pack, take

from convoy.errors import Refused
from convoy.fmi.runner import continuity
from convoy.fmi.runner.guard import Uncontained


@pytest.fixture
def restored(contained, tmp_path):
    def restore(built, between=lambda: None):
        first = contained(built)
        take(first, [1])
        first.save(tmp_path / "image")
        between()
        (group := contained(built)).restore(tmp_path / "image")
        return group

    return restore


@pytest.mark.parametrize(
    "call",
    [
        "sysinfo((void *)room)",
        "syscall(204, 0, 128, room)",
        "getrlimit(RLIMIT_STACK, (void *)room)",
        'close(open("/proc/stat", 0))',
        'scandir(".", (void *)room, 0, 0)',  # bug 1263
    ],
)
def test_a_question_that_this_host_would_answer_otherwise_ends_it(model, restored, call):
    top = "#include <sys/resource.h>\n#include <sys/sysinfo.h>\n#include <sys/times.h>\nlong room[99];"
    group = restored(model(top, step=f"if (u) {call}; y = time(0) > 0 && !usleep(1);"))
    assert take(group, [0]) == [1]
    with pytest.raises(Uncontained, match="restored from an image"):
        take(group, [1])


def test_a_model_that_swaps_crash_handlers_keeps_its_images_and_scouts(model, restored, tmp_path):
    top = "void a(int n) { _exit(1); } void b(int n) { _exit(2); } int n;"
    group = restored(model(top, "signal(SIGSEGV, a);", "y = signal(SIGSEGV, ++n % 3 ? b : a) == a;"))
    assert take(group, [1, 1]) == [0, 0]
    group.save(tmp_path / "next"), group.restore(tmp_path / "next")
    group.scout(pack([1]), 1, 5, insist=True)  # one that rewinds cannot set a handler
    assert take(group, [1]) == [1]
    assert floats(group.scout(pack([1] * 3), 3, 5, insist=True).signals) == take(group, [1] * 3) == [0, 0, 1]


CPUID = 'if (u) __asm__ volatile("cpuid" ::: "eax", "ebx", "ecx", "edx"); y = 1;'


@pytest.mark.skipif(not continuity.can_trap_cpuid(), reason="this CPU cannot trap cpuid")
def test_cpuid_ends_it_only_on_another_kind_of_cpu(model, restored, monkeypatch, tmp_path):
    built = model(step=CPUID)
    assert take(restored(built), [1]) == [1]
    group = restored(built, lambda: monkeypatch.setattr(continuity, "this_cpu", int))
    group.save(tmp_path / "next"), group.restore(tmp_path / "next")
    assert take(group, [0]) == [1]
    with pytest.raises(Uncontained, match="cpuid"):
        take(group, [1])


def test_another_kind_of_cpu_that_cannot_trap_cpuid_refuses_the_image(model, restored, monkeypatch):
    monkeypatch.setattr(continuity, "can_trap_cpuid", bool)
    built = model(step=CPUID)
    assert take(restored(built), [1]) == [1]
    with pytest.raises(Refused, match="another kind of CPU"):
        restored(built, lambda: monkeypatch.setattr(continuity, "this_cpu", int))


def test_new_mappings_lie_where_they_would_have(model, contained, restored):
    """The kernel begins them at a random distance below the stack's limit."""
    built, limits = model(step="y = (long)mmap(0, u * 3e6, 3, 0x22, -1, 0);"), getrlimit(RLIMIT_STACK)
    expected = take(contained(built), [1, 0.01, 2])
    try:
        group = restored(built, lambda: setrlimit(RLIMIT_STACK, (limits[1], limits[1])))
    finally:
        setrlimit(RLIMIT_STACK, limits)
    assert take(group, [0.01, 2]) == expected[1:]


@pytest.mark.parametrize(
    ("mapping", "release"),
    [
        ("mmap(0, n, 3, 0x22, -1, 0)", "5.9"),
        ("mremap(mmap(0, 1, 3, 0x22, -1, 0), 1, n, 1)", "5.9"),
        ('mmap(0, n, 1, 2, open("/etc/passwd", 0), 0)', os.uname().release),
    ],
)
def test_a_mapping_that_this_host_might_align_otherwise_ends_it(
    model, restored, monkeypatch, mapping, release
):
    other = os.uname_result(("Linux", "other", release, "", "x86_64"))
    built = model(step=f"long n = u * 1e6; y = {mapping} != MAP_FAILED;")
    group = restored(built, lambda: monkeypatch.setattr(os, "uname", lambda: other))
    assert take(group, [1]) == [1]
    with pytest.raises(Uncontained, match="large mapping"):
        take(group, [3])


def test_so_does_a_file_of_the_hosts_that_is_not_as_it_was(model, restored, monkeypatch):
    built = model(step='y = close(open("/etc/passwd", 0));')
    assert take(restored(built), [1]) == [0]
    stat = os.stat

    def elsewhere():
        monkeypatch.setattr(
            os, "stat", lambda path, **k: stat("/bin/sh" if path == "/etc/passwd" else path, **k)
        )

    with pytest.raises(Uncontained, match="/etc/passwd, which is not as it was"):
        take(restored(built, elsewhere), [1])


def test_it_keeps_its_umask_and_its_scouts(model, restored):
    built = model(step='struct stat s; unlink("x"), fstat(creat("x", 0666), &s), y = s.st_mode & 0777;')
    before = os.umask(0o022)
    try:
        group = restored(built, lambda: os.umask(0o077))
    finally:
        os.umask(before)
    assert floats(group.scout(pack([1]), 1, 60).signals) == take(group, [1]) == [0o644]
