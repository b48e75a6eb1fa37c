"""A probe finds the models whose rows the date or the run's clock would change (bugs 661 and 5059)."""

import time

import pytest
from fmi.runner.conftest import _where_runners_work  # noqa: F401
from msgspec.structs import replace
from support.lab import GAIN, Lab, Y, var

from convoy.fmi.package.model import Access
from convoy.fmi.probe import clocks
from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe

TOP = """#include <pthread.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <time.h>
static struct timespec now; static struct timeval of_day;
static void *idle(void *unused) { return 0; }"""
OPEN = "pthread_t thread; pthread_create(&thread, 0, idle, 0); pthread_join(thread, 0);"
CPU_TIME = "clock_gettime(CLOCK_MONOTONIC, &now), R[4] = now.tv_nsec;"
NOW = int(time.time())


def model_of(folder, **snippets):
    return unpack(Lab(folder).fmu("m", [Y], top=TOP, link=["-pthread"], **snippets), folder / "m")


@pytest.mark.parametrize(
    "seed",
    [
        "time(0) / 60",
        "time(0) / 86400",
        "(gettimeofday(&of_day, 0), of_day.tv_sec / 3600)",
        "(clock_gettime(CLOCK_REALTIME, &now), now.tv_sec / 3600)",
        "(timespec_get(&now, TIME_UTC), now.tv_sec / 3600)",
    ],
)
def test_an_open_models_seed_from_the_date_is_found(tmp_path, seed):
    found = probe(model_of(tmp_path, new=f"{OPEN} srand({seed});", step="R[2] = rand();"))
    assert found.follows_date or not found.repeatable  # if its minute has ended meanwhile


@pytest.mark.parametrize(
    "step",
    [
        f"R[2] = time(0) > {NOW - 600} && time(0) < {NOW + 86400};",
        f"if (time(0) < {NOW - 600}) return 3;",
        # On an earlier date, the deadline has passed for the kernel.
        """int fd = timerfd_create(CLOCK_REALTIME, 0); struct itimerspec due = {.it_value = {time(0) + 3600}};
        timerfd_settime(fd, TFD_TIMER_ABSTIME, &due, 0), timerfd_gettime(fd, &due), close(fd);
        R[2] = due.it_value.tv_sec > 0;""",
    ],
    ids=["licence with a fallback", "licence", "deadline"],
)
def test_a_model_that_only_needs_the_true_date_is_left_alone(tmp_path, step):
    found = probe(model_of(tmp_path, new=OPEN, step=step))
    assert found.repeatable and not (found.follows_date or found.problem)


def test_a_licence_manager_that_keeps_notes_sees_only_minutes_go_back(tmp_path):
    model = replace(model_of(tmp_path), access=Access(shared_paths=("/srv/licences",)))
    assert all(0 < NOW - date <= 180 for date in clocks.earlier_dates(model, NOW))


def test_a_timeout_that_only_a_longer_step_trips_is_found(tmp_path):
    step = "static time_t then; R[2] += !then || time(0) - then < 3600; then = time(0);"
    assert probe(model_of(tmp_path, step=step)).needs_clock_choice


@pytest.mark.parametrize(
    "snippets",
    [
        {"step": f"R[2] += time(0) < {NOW + 86400};"},
        {"new": f"R[5] = time(0) > {NOW - 600};", "step": "R[2] += R[5];"},
        {"new": "R[5] = time(0) / 86400;", "step": "R[2] += R[5];"},
    ],
    ids=["licence that ends soon", "new licence", "seed"],
)
def test_a_date_is_no_timeout(tmp_path, snippets):
    found = probe(model_of(tmp_path, **snippets))
    assert not (found.images_problem or found.needs_clock_choice or found.follows_date)


@pytest.mark.parametrize(
    ("new", "step", "clocked"),
    [
        (OPEN, f"R[2]++, R[4] = fmin(time(0) / 86400 - {NOW // 86400}, 0);", ("z",)),
        ("R[5] = time(0);", "R[2]++, R[4] = time(0) - R[5] > 3600;", ("z",)),
        ("R[5] = time(0);", f"R[2] = time(0) - R[5] > 3600; {CPU_TIME}", ("y",)),
        ("", f"R[2]++; {CPU_TIME}", ()),
    ],
    ids=["date", "timer", "timeout beside a CPU time", "CPU time"],
)
def test_it_names_the_outputs_that_follow_the_clock(tmp_path, new, step, clocked):  # bugs 5912 and 5914
    fmu = Lab(tmp_path).fmu("m", [Y, var("z", 4, "output")], top=TOP, link=["-pthread"], new=new, step=step)
    found = probe(unpack(fmu, tmp_path / "m"))
    assert (found.clocked, found.follows_date or found.needs_clock_choice) == (clocked, bool(clocked))


@pytest.mark.xfail(reason="bug 661, bug 5059: a probe has only the default parameters")
@pytest.mark.parametrize("new", [OPEN, ""], ids=["open", "contained"])
def test_a_use_of_the_clock_that_a_parameter_turns_on_is_found(tmp_path, new):
    fmu = Lab(tmp_path).fmu("m", [Y, GAIN], top=TOP, new=new, step="R[2] = R[3] > 1 ? time(0) / 60 : 0;")
    found = probe(unpack(fmu, tmp_path / "m"))
    assert found.follows_date or found.needs_clock_choice
