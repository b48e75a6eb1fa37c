"""A restored instance learns nothing from its host that an uninterrupted one could not have (bug 884)."""

import os
import signal
import time
from contextlib import suppress

import pytest
from support.fmi import floats, pack, take

from convoy.errors import Refused
from convoy.fmi.runner.guard import Uncontained
from convoy.fmi.runner.process import Died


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


@pytest.mark.parametrize("clock", [1, 2, 3, 4, 6, 7])
def test_clocks_go_on_from_a_chain_of_images(model, contained, tmp_path, monkeypatch, clock):
    """The first host has been up for a day longer, and its process is a day older."""
    step = f"""struct timespec s; for (volatile int i = 0; i < 2e7 * u; i++) {{}}
        clock_gettime({clock}, &s); y = s.tv_sec + 1e-9 * s.tv_nsec;"""
    built, read = model(step=step), time.clock_gettime_ns
    (first,) = take(group := contained(built), [0])
    with monkeypatch.context() as patch:
        patch.setattr(time, "clock_gettime_ns", lambda clock: read(clock) + 86_400 * 10**9)
        group.save(tmp_path / "image")
    times = [first + 86_400]
    for _ in range(2):
        (group := contained(built)).restore(tmp_path / "image")
        times += take(group, [0, 2])
        group.save(tmp_path / "image")
    assert times == sorted(times) and times[1] < times[2] and times[-1] < times[0] + 60


@pytest.mark.parametrize(
    "call",
    [
        "getrusage(0, (void *)room)",
        "times((void *)room)",
        "sysinfo((void *)room)",
        "syscall(204, 0, 128, room)",
        "getrlimit(RLIMIT_STACK, (void *)room)",
        "clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, (void *)room, 0)",
        "syscall(202, room, 137, 1, room, 0, -1)",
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


def test_so_does_the_cpus_own_counter(model, restored):
    group = restored(model(step="y = __builtin_ia32_rdtsc();"))
    with pytest.raises(Died) as died:
        take(group, [1])
    assert died.value.exit_code == -signal.SIGSEGV


@pytest.mark.xfail(strict=True, reason="bug 1265: the model's own handler takes the fault")
def test_also_in_a_model_that_survives_its_crashes(model, restored):
    top = "#include <setjmp.h>\nsigjmp_buf back; void survive(int n) { siglongjmp(back, 1); }"
    step = "if (sigsetjmp(back, 1)) y = -1; else y = __builtin_ia32_rdtsc() > 0;"
    group = restored(model(top, "signal(SIGSEGV, survive);", step))
    with suppress(Died, Uncontained):
        assert take(group, [1]) == [1]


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


def test_an_image_from_the_future_is_refused(model, restored, monkeypatch):
    with pytest.raises(Refused, match="clock is ahead"):
        restored(model(), lambda: monkeypatch.setattr(time, "time_ns", lambda: 10**18))


def test_it_keeps_its_umask_and_its_scouts(model, restored):
    built = model(step='struct stat s; unlink("x"), fstat(creat("x", 0666), &s), y = s.st_mode & 0777;')
    before = os.umask(0o022)
    try:
        group = restored(built, lambda: os.umask(0o077))
    finally:
        os.umask(before)
    assert floats(group.scout(pack([1]), 1, 60).signals) == take(group, [1]) == [0o644]
