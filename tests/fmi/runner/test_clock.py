"""A contained model's clocks depend only on its run: the date, the step, and what it has read and slept."""

import pytest
from msgspec.structs import replace
from support.fmi import DATE, STEP_S, floats, pack, take, unit

from convoy.errors import Refused
from convoy.fmi.runner import purity
from convoy.fmi.runner.guard import Uncontained

TOP = """#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <sys/timeb.h>
#include <sys/times.h>
#include <setjmp.h>
struct timespec s; struct timeval v; struct rusage r; struct sysinfo i; struct timeb b; struct stat f;
static double now(int clock) { return clock_gettime(clock, &s), s.tv_sec + 1e-9 * s.tv_nsec; }
"""
UPTIME_S, TICK_S = 86_400, 1e-6
# Each way of reading: what it shows at row 0, and its resolution.
READINGS = {
    **{f"now({clock})": (DATE, 1e-6) for clock in (0, 5, 8, 11)},
    **{f"now({clock})": (UPTIME_S, 1e-6) for clock in (1, 4, 6, 7, 9)},
    **{f"now({clock})": (0, 1e-6) for clock in (2, 3, -6)},
    "time(0)": (DATE, 1),
    "syscall(201, 0)": (DATE, 1),
    "(gettimeofday(&v, 0), v.tv_sec + 1e-6 * v.tv_usec)": (DATE, 1e-6),
    "(timespec_get(&s, TIME_UTC), s.tv_sec + 1e-9 * s.tv_nsec)": (DATE, 1e-6),
    "(ftime(&b), b.time + 1e-3 * b.millitm)": (DATE, 1e-3),
    "1e-6 * clock()": (0, 1e-6),
    "0.01 * times(0)": (UPTIME_S, 0.01),
    "(getrusage(0, &r), r.ru_utime.tv_sec + 1e-6 * r.ru_utime.tv_usec)": (0, 1e-6),
    "1e-9 * __builtin_ia32_rdtsc()": (UPTIME_S, 1e-6),
    "1e-9 * __builtin_ia32_rdtscp(&(unsigned){0})": (UPTIME_S, 1e-6),
}


@pytest.mark.parametrize("is_pure", [False, True])
@pytest.mark.parametrize("reading", READINGS)
def test_every_clock_shows_simulated_time_in_a_unit_its_scout_and_its_image(
    model, contained, tmp_path, reading, is_pure
):
    built = replace(model(TOP, step=f"y = {reading};"), is_pure=is_pure)
    group, (origin_s, resolution_s) = contained(built), READINGS[reading]
    rows = take(group, [0] * 250)
    assert rows[-1] == pytest.approx(origin_s + 249 * STEP_S + 250 * TICK_S, abs=resolution_s, rel=0)
    group.save(tmp_path / "image")
    scouted = floats(group.scout(pack([0] * 60), 60, 60, insist=True).signals)
    assert take(group, [0] * 60) == scouted
    (restored := contained(built)).restore(tmp_path / "image")
    assert take(restored, [0] * 60) == scouted
    assert take(contained(built), [0] * 310) == rows + scouted
    if is_pure and not purity.hosts_obstacle():
        assert group.purity_problem is None and restored.purity_problem is None


def test_the_uptime_and_a_written_files_time_are_the_runs_too(model, contained):
    step = 'y = u ? (sysinfo(&i), i.uptime) : (fstat(creat("x", 0600), &f), f.st_mtime);'
    assert take(contained(model(TOP, step=step)), [0, 1]) == [DATE, UPTIME_S]


@pytest.mark.parametrize(
    "change",
    [
        'write(fd, "a", 1)',
        "ftruncate(fd, 9)",
        'close(creat("x", 0600))',
        'fputc(1, fopen("x", "a")), fflush(0)',
    ],
)
def test_a_files_time_is_its_units_clock_at_the_last_change(model, contained, tmp_path, change):  # bug 5055
    step = f"""if (u) {{ {change}; }} else close(open("x", O_WRONLY | O_CREAT, 0600));
        stat("x", &f); y = f.st_mtime - {DATE} + 1e-9 * f.st_mtim.tv_nsec;"""
    built = model(f"{TOP} int fd;", start='fd = creat("x", 0600);', step=step)
    group = contained(built)
    assert take(group, [0, 0, 1, 0, 1, 0]) == pytest.approx([STEP_S * k for k in (0, 0, 2, 2, 4, 4)])
    group.save(tmp_path / "image")
    (restored := contained(built)).restore(tmp_path / "image")
    assert take(restored, [0, 1]) == pytest.approx([4 * STEP_S, 7 * STEP_S])


def test_a_model_that_spins_until_the_clock_has_moved_ends(model, contained):
    step = "for (long then = time(0); time(0) < then + 2;) y++;"
    assert take(contained(model(TOP, step=step)), [0]) == [2 / TICK_S - 2]


@pytest.mark.parametrize(
    "sleep",
    [
        "usleep(3000)",
        "nanosleep(&(struct timespec){0, 3000000}, 0)",
        "s.tv_nsec += 3000000, clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &s, 0)",
    ],
)
def test_a_sleep_moves_it_by_just_its_length(model, contained, sleep):
    step = f"now(0); long then = s.tv_nsec; {sleep}; now(0); y = s.tv_nsec - then;"
    assert take(contained(model(TOP, step=step), date=2 * DATE), [0, 0]) == [3_001_000] * 2


def test_a_neighbours_readings_do_not_count(model, contained):
    built = model(TOP, step="for (int n = 0; n < gain; n++) y = now(2);")
    alone = take(contained(built), [0] * 3)
    assert take(contained(unit(built, "busy", gain=100.0), unit(built, "b")), [0] * 3)[1::2] == alone


@pytest.mark.parametrize(
    "first", ["", '__asm__ volatile("cpuid" ::: "eax", "ebx", "ecx", "edx");', "*page = 1;"]
)
def test_the_cpus_counter_stays_the_runs_whatever_other_faults_it_meets(model, contained, first):  # bug 1265
    top = TOP + "sigjmp_buf back; volatile char *page; void survive(int n) { siglongjmp(back, 1); }"
    step = f"if (!sigsetjmp(back, 1)) {{ {first} }} y = sigsetjmp(back, 1) ? -1 : __builtin_ia32_rdtsc();"
    group = contained(replace(model(top, "signal(SIGSEGV, survive);", step), is_pure=True))
    assert take(group, [0]) == [UPTIME_S * 10**9 + 1000]


@pytest.mark.parametrize(
    "deed",
    [
        '__asm__ volatile("syscall" : "=a"(n) : "a"(201), "D"(0) : "rcx", "r11")',
        "syscall(202, &n, 137, 0, &s, 0, -1)",  # a wait until a time
    ],
)
def test_a_way_to_the_hosts_clock_makes_the_model_open(model, contained, deed):
    with pytest.raises(Uncontained):
        take(contained(model(TOP, step=f"long n = 0; {deed};")), [0])


@pytest.mark.parametrize("reading", ["time(0)", "clock()", "__builtin_ia32_rdtsc()"])
def test_so_does_any_reading_in_a_run_with_no_date(model, contained, reading):
    group = contained(model(TOP, step=f"usleep(1); y = u ? {reading} : 1;"), date=None)
    assert take(group, [0]) == [1]
    with pytest.raises(Uncontained):
        take(group, [1])


def test_an_image_of_another_date_is_refused(model, contained, tmp_path):
    contained(built := model()).save(tmp_path / "image")
    with pytest.raises(Refused, match="date"):
        contained(built, date=DATE + 1).restore(tmp_path / "image")
