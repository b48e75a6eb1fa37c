"""A scout gives what the real units would, and never harms them."""

import math
import os
import random
import select
import signal
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace
from support import snippets
from support.fmi import floats, lag, pack, started, take, unit

from convoy.fmi.probe.describe import unpack
from convoy.fmi.run import scouts
from convoy.fmi.run.scout_process import ScoutProcess, Window
from convoy.scenario.model.plan import Feed

INPUTS = [math.cos(step) for step in range(40)]


def scouted(group, inputs, timeout_s=60):
    answer = group.scout(pack(inputs), len(inputs), timeout_s)
    assert len(answer.signals) == 0 or len(answer.signals) % answer.count == 0
    return floats(answer.signals)


def scout_pid(group):
    return group._scouts.process.pid


@pytest.fixture(params=[3, 0], ids=["rewinding", "forking"])
def either_way(request, monkeypatch):
    monkeypatch.setattr(scouts, "REWINDERS", request.param)


@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize(
    "quirk",
    [
        "plain",
        "global_gain",
        "bundled",
        "random",
        "rounds_up",
        "events",
        "leaks",
        "allocates",
        "large",
        "python",
    ],
)
def test_every_window_is_what_the_real_units_then_give(bench, quirk):
    """Each round keeps some of the guesses, and the real units take some, right or wrong."""
    feedback = Feed("u", 0, inside=True, delay_steps=3, sample_steps=2)
    group = started(bench.group(unit(bench.model(quirk)), unit(bench.model("plain"), "b", [feedback])))
    rng, guesses = random.Random(quirk), []
    for _ in range(60):
        guesses = guesses[: rng.choice([0, 3, 1000, 1000])]
        guesses += [rng.random() for _ in range(rng.randrange(1, 50))]
        window = guesses[: rng.randrange(1, 2 * len(guesses))]
        rows = scouted(group, window)
        assert len(rows) == 2 * len(window)
        proven = rng.randrange(len(window) + 1)
        assert take(group, guesses[:proven]) == rows[: 2 * proven]
        take(group, [rng.random() for _ in range(rng.choice([0, 0, 1, 70]))])
        del guesses[:proven]
    assert group.scouts_off is None
    group.close()


def test_a_worker_whose_fork_had_to_queue_keeps_that_scout_but_forks_no_other_for_a_while(bench, monkeypatch):
    clock = SimpleNamespace(late_s=0.0, thread_time=time.thread_time)
    clock.monotonic = lambda: time.monotonic() + clock.late_s

    def queued(*arguments):
        clock.late_s += 100
        return ScoutProcess(*arguments)

    for name, value in ("time", clock), ("ScoutProcess", queued), ("QUEUED_FORK_S", 50):
        monkeypatch.setattr(scouts, name, value)
    group = bench.lag("plain")
    assert scouted(group, INPUTS) == scouted(group, INPUTS) == lag(INPUTS)
    group.end_scout()
    clock.late_s += 500
    assert (group.scout(pack(INPUTS), len(INPUTS), 60).count, group.scouts_off) == (0, None)
    clock.late_s += 2000
    assert scouted(group, INPUTS) == lag(INPUTS)
    group.close()


@pytest.mark.xfail(strict=True, reason="bug 118: a worker takes no real step while its fork waits")
def test_a_fork_that_is_kept_waiting_holds_up_no_real_step(bench, monkeypatch):
    group, stepped, in_time = bench.lag("plain"), threading.Event(), []

    def queued(*arguments):
        in_time.append(stepped.wait(0.5))
        return ScoutProcess(*arguments)

    monkeypatch.setattr(scouts, "ScoutProcess", queued)
    group.begin_scouting(Window(pack(INPUTS), len(INPUTS), 60, bytes(4)))
    take(group, INPUTS[:1])
    stepped.set()
    group.close()
    assert in_time == [True]


def test_one_process_serves_round_after_round(bench):
    group, pids = bench.lag("plain"), set()
    for step, value in enumerate(INPUTS):
        assert scouted(group, [value, step]) == lag([*INPUTS[: step + 1], step])[-2:]
        pids.add(scout_pid(group))
        take(group, [value])
    (pid,) = pids
    assert psutil.Process(pid).nice() == 19
    group.close()
    assert not psutil.pid_exists(pid)


@pytest.mark.usefixtures("either_way")
def test_rows_whose_inputs_did_not_change_are_not_computed_again(bench):
    group = bench.lag("plain")
    scouted(group, INPUTS)
    take(group, INPUTS[:10])
    os.kill(scout_pid(group), signal.SIGSTOP)
    assert scouted(group, INPUTS[10:]) == lag(INPUTS)[10:]
    group.close()


def test_a_scout_goes_back_only_to_a_little_before_the_first_changed_input(bench):
    """Checkpoints are spaced by measured time, which these steps' sleeps outlast by far."""
    group, inputs = bench.lag("slow"), INPUTS[:32]
    scouted(group, inputs)
    for changed in (9, 13):
        inputs[changed] = 5.0
        answer = group.scout(pack(inputs), 32, 60)
        assert floats(answer.signals) == lag(inputs)
        assert 32 - changed <= answer.steps < 32
    group.close()


def test_so_does_one_whose_model_writes_megabytes_in_each_step(bench, tmp_path):
    step = "y = 0; for (int i = 0; i < 1 << 18; i++) y += cells[i] += u; usleep(8000);"
    fmu = snippets.build(tmp_path / "m.fmu", "double cells[1 << 18];", step=step)
    group, inputs = started(bench.group(unit(unpack(fmu, tmp_path / "m")))), [1.0] * 32
    scouted(group, inputs)
    inputs[20] = 5.0
    answer = group.scout(pack(inputs), 32, 60)
    assert floats(answer.signals) == take(group, inputs) and answer.steps < 32
    group.close()


def test_so_does_one_whose_model_has_leaked_more_than_its_checkpoints_hold(bench, tmp_path):
    step = "y = cells[at += 512] = u; usleep(2000);"
    fmu = snippets.build(tmp_path / "m.fmu", "double cells[1 << 17]; int at;", step=step)
    group, steps = started(bench.group(unit(unpack(fmu, tmp_path / "m")))), []
    for number in range(12):
        inputs = [float(number)] * 16
        group.scout(pack(inputs), 16, 60)
        inputs[12] = -1.0
        answer = group.scout(pack(inputs), 16, 60)
        assert floats(answer.signals) == take(group, inputs)
        steps.append(answer.steps)
    assert min(steps[6:]) < 16
    group.close()


@pytest.mark.parametrize("quirk", ["plain", "global_gain", "random", "leaks", "allocates", "large"])
def test_long_windows_that_change_anywhere_are_what_the_real_units_give(bench, quirk):
    group, rng = bench.lag(quirk), random.Random(quirk)
    guesses = []
    for _ in range(80):
        guesses += [rng.random() for _ in range(3000 - len(guesses))]
        guesses[int(3000 * rng.random() ** 2)] += 1
        rows = scouted(group, guesses[: rng.choice([2000, 3000])])
        proven = rng.choice([0, 10, 300, 2000])
        assert take(group, guesses[:proven]) == rows[:proven]
        del guesses[:proven]
    group.close()


def test_a_scout_outlives_a_full_timeline_and_a_restore(bench, tmp_path):
    group = bench.lag("plain")
    scouted(group, INPUTS)
    take(group, [1.0] * 20_000)
    assert scouted(group, INPUTS) == take(group, INPUTS)
    assert scouted(group, [2.0] * 20_000) == take(group, [2.0] * 20_000)
    group.save(tmp_path / "state")
    restored = bench.lag("plain")
    scouted(restored, INPUTS)
    restored.restore(tmp_path / "state")
    assert scouted(restored, INPUTS) == take(group, INPUTS)
    group.close()
    restored.close()


@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize("quirk", ["crash", "abort", "exit", "error", "fatal", "discard", "terminate", "nan"])
def test_a_wild_guess_only_shortens_the_window(bench, quirk):
    group = bench.lag(quirk, at_step=-1, limit=10.0)
    for step in range(5):
        assert scouted(group, [*INPUTS[step : step + 3], 1e9, 0.0]) == lag(INPUTS)[step : step + 3]
        assert scouted(group, INPUTS[step:]) == lag(INPUTS)[step:]
        assert take(group, [INPUTS[step]]) == [lag(INPUTS)[step]]
    assert (group.failure, group.scouts_off) == (None, None)
    group.close()


@pytest.mark.parametrize("quirk", ["hang", "spin"])
def test_a_hanging_scout_is_killed_and_its_rows_are_kept(bench, quirk):
    group = bench.lag(quirk, at_step=-1, limit=10.0)
    assert scouted(group, INPUTS[:3]) == lag(INPUTS[:3])
    pid = scout_pid(group)
    assert scouted(group, [*INPUTS[:3], 1e9, 0.0], timeout_s=0.2) == lag(INPUTS[:3])
    assert scouted(group, INPUTS) == take(group, INPUTS) == lag(INPUTS)
    group.close()
    assert not psutil.pid_exists(pid)


@pytest.mark.parametrize("quirk", ["hang", "spin"])
def test_a_step_that_outlasts_a_windows_patience_is_the_models_own_hang(bench, quirk):
    group = bench.lag(quirk, at_step=-1, limit=10.0)
    scouted(group, INPUTS[:3])  # a scout that is late for lack of a core takes only one new step
    began_s = time.monotonic()
    answer = group.scout_window(window_of([*INPUTS[:3], 1e9, 0.0], 0.2, patience_s=0.5)._replace(pins=b""))
    assert (answer.count, answer.failed) == (3, "hung") and time.monotonic() - began_s >= 0.7
    group.close()


def test_a_scout_that_was_stopped_from_outside_is_only_lost(bench):
    scouted(group := bench.lag("plain"), INPUTS[:3])
    os.kill(scout_pid(group), signal.SIGSTOP)
    assert group.scout_window(window_of(INPUTS, 0.05, patience_s=3600)._replace(pins=b"")).failed == "lost"
    group.close()


def window_of(inputs, timeout_s=60, **fields):
    return Window(pack(inputs), len(inputs), timeout_s, bytes(4), bytes(4), **fields)


def answer_of(group):
    while (answer := group.scouted()) is None:
        select.select([group.awaited_scout[0]], [], [], 1)
    return answer


def test_real_steps_go_on_while_a_scout_waits_for_a_core_and_it_is_not_replaced(bench, monkeypatch):
    monkeypatch.setattr(ScoutProcess, "state", lambda process: "R")
    group = bench.lag("plain")
    scouted(group, INPUTS[:3])
    os.kill(pid := scout_pid(group), signal.SIGSTOP)
    group.begin_scouting(window_of(INPUTS, timeout_s=0.05)._replace(pins=b""))
    assert take(group, [7.0]) == lag([7.0])
    time.sleep(0.1)
    assert group.scouted() is None
    os.kill(pid, signal.SIGCONT)
    answer = answer_of(group)
    assert floats(answer.signals) == lag(INPUTS)[: answer.count] and not answer.failed
    assert (scouted(group, INPUTS), scout_pid(group)) == (lag([7.0, *INPUTS])[1:], pid)
    group.close()


@pytest.mark.parametrize("quirk", ["plain", "random", "large"])
def test_one_process_goes_round_its_ring_and_neither_probes_nor_echoes_change_what_it_gives(bench, quirk):
    """The real units take whatever it says that it consumed, some rounds later."""
    group, rng, pids = bench.lag(quirk), random.Random(quirk), set()
    echo = struct.pack("<ii3f24f", 0, 0, 1e9, -math.inf, math.inf, 0.0, *[1e-4] * 23)
    guesses, exact, probed, echoed = [], 0, 0, 0
    for _ in range(200):
        guesses += [rng.random() for _ in range(exact + 400 - len(guesses))]
        guesses[exact + rng.randrange(400)] += 1
        expected = pack([0.5] * 400)
        group.begin_scouting(
            window_of(guesses, exact_count=exact, nudge=1e-3, echoes=echo, expected=expected)
        )
        if feeds := rng.random() < 0.5:
            take(group, guesses[:exact])
        answer, pids = answer_of(group), pids | {scout_pid(group)}
        consumed = floats(answer.inputs)
        assert answer.count == len(guesses) and consumed[: exact + 1] == guesses[: exact + 1]
        probed, echoed = probed + bool(answer.models), echoed + (consumed != guesses)
        if feeds:
            proven = rng.randrange(200)
            assert take(group, consumed[exact : exact + proven]) == floats(answer.signals)[:proven]
            guesses, exact = consumed[exact + proven :], 0
        else:
            guesses, exact = consumed, exact + rng.randrange(100)
    assert group.step > scouts.RING_STEPS and len(pids) == 1 and probed > 50 and echoed > 150
    group.close()


@pytest.mark.parametrize(
    ("step", "order", "numbers"),
    [
        ("y = 3 * u;", 0, (0, 0, 3, 0, 0)),
        ("y += 0.25 * (2 * u - y);", 1, (0.25, 0, 0.5, 0.5, 0)),
        ("y += 0.01 * u;", 1, (0, 0, 0.01, 0.01, 0)),
        ("y += v; v += 0.02 * (u - y) - 0.1 * v;", 2, (0.12, 0.02, 0, 0.02, 0.02)),
    ],
)
def test_a_probe_finds_a_linear_models_coefficients(bench, tmp_path, step, order, numbers):
    fmu = snippets.build(tmp_path / "m.fmu", "double v;", step=step)
    group = started(bench.group(unit(unpack(fmu, tmp_path / "m"))))
    for shift in 0.0, 0.01:  # a block is probed on its second pass
        group.begin_scouting(window_of([shift + math.sin(k / 20) for k in range(64)], nudge=1e-3))
        models = answer_of(group).models
        assert bool(models) == bool(shift)
    block, cell, found_order, terms, *decay, pin, w0, w1, w2 = struct.unpack("<iibb10x2f8xi3f8x", models)
    assert (block, cell, found_order, terms, pin) == (0, 0, order, 1, 0)
    assert (*decay, w0, w1, w2) == pytest.approx(numbers, abs=1e-5)
    group.close()


def test_a_slow_scout_gives_what_it_has(bench):
    group = bench.lag("slow")
    rows = scouted(group, INPUTS * 100, timeout_s=0.1)
    assert len(rows) <= 20
    assert rows == lag(INPUTS)[: len(rows)]
    assert scouted(group, INPUTS[:5]) == lag(INPUTS[:5])
    group.close()


def test_a_scout_that_is_killed_costs_one_window(bench):
    group = bench.lag("plain")
    scouted(group, [0.0])
    os.kill(scout_pid(group), signal.SIGKILL)
    scouted(group, INPUTS)
    assert scouted(group, INPUTS) == lag(INPUTS)
    group.close()


@pytest.mark.usefixtures("either_way")
def test_scouts_that_are_killed_before_their_first_step_are_not_held_against_their_model(bench, monkeypatch):
    group, begin = bench.lag("plain"), ScoutProcess.begin

    def killed_at_once(process, window):
        os.kill(process.pid, signal.SIGSTOP)
        began = begin(process, window)
        os.kill(process.pid, signal.SIGKILL)
        return began

    monkeypatch.setattr(scouts, "QUEUED_FORK_S", math.inf)
    with monkeypatch.context() as patch:
        patch.setattr(ScoutProcess, "begin", killed_at_once)
        for _ in range(4 * scouts.STRIKES):
            assert group.scout(pack(INPUTS), len(INPUTS), 60).failed == "lost"
    assert (group.scouts_off, scouted(group, INPUTS)) == (None, lag(INPUTS))
    group.close()


@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize("quirk", ["threads", "reads_file", "maps_file"])
def test_a_model_that_reaches_outside_its_memory_gets_no_scouts_and_no_harm(bench, quirk):
    results = []
    for scouts_wanted in (False, True):
        Path("quirky.dat").write_bytes(bytes(range(100)))
        group, rows = bench.lag(quirk), []
        for value in INPUTS[:20]:
            assert not scouts_wanted or scouted(group, [value, 0.0]) == []
            rows += take(group, [value])
        group.close()
        results.append((rows, Path("quirky.dat").read_bytes()))
    assert results[0] == results[1]
    assert group.scouts_off


LOGS = {
    "kept open": 'fprintf(kept, "%g", t); fflush(kept); fsync(fileno(kept));',
    "raw": 'struct iovec v[] = {{"ab", 2}, {"c", 1}}; y += writev(raw, v, 2) + write(raw, "d", 1);',
    "its position": 'dprintf(raw, "%g", u), fprintf(kept, "%g", u), y = lseek(raw, 0, SEEK_CUR);',
    "its size": 'struct stat s; dprintf(raw, "%g", u), fstat(raw, &s), y = s.st_size;',
}


@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize("habit", LOGS)
def test_a_model_that_writes_a_log_has_scouts_and_they_leave_nothing_in_it(bench, tmp_path, habit):
    top = "#include <sys/stat.h>\nFILE *kept; int raw;"
    start = 'kept = fopen("own.log", "w"), raw = open("raw.log", O_WRONLY | O_APPEND);'
    model = unpack(snippets.build(tmp_path / "m.fmu", top, start, f"y += u; {LOGS[habit]}"), tmp_path / "m")
    logs = []
    for scouts_wanted in (False, True):
        Path("own.log").unlink(missing_ok=True)
        Path("raw.log").unlink(missing_ok=True)
        Path("raw.log").write_text("earlier")
        group = started(bench.group(unit(model)))
        for first in range(0, 20, 4):
            window = INPUTS[first : first + 4]
            if scouts_wanted:
                assert len(scouted(group, [9.0] * 8)) == 8
                assert scouted(group, window) == take(group, window)
            else:
                take(group, window)
        group.close()
        logs.append(Path("own.log").read_bytes() + Path("raw.log").read_bytes())
    assert logs[0] == logs[1] != b"earlier"
    assert not group.scouts_off


@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize(
    "deed",
    [
        'FILE *f = fopen("data", "a+"); rewind(f); y = fgetc(f); fclose(f);',
        'y = !fopen("data", "r+");',
        'y = open("other", O_WRONLY | O_CREAT | O_EXCL, 0600);',
        'y = access("data", F_OK);',
        'truncate("data", 0);',
        'y = !fopen("missing/log", "a");',
        'y = unlink("missing") + rename("missing", "other");',
        'y = mkdir("data", 0700);',
        'y = write(999, "x", 1);',
    ],
)
def test_a_scout_that_would_learn_from_a_file_or_empty_one_is_ended(bench, tmp_path, deed):
    Path("data").write_text("x")
    group = started(bench.group(unit(unpack(snippets.build(tmp_path / "m.fmu", step=deed), tmp_path / "m"))))
    assert scouted(group, INPUTS) == []
    assert Path("data").read_text() == "x" and not Path("other").exists()
    group.close()


@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize(
    ("deed", "goes_on"),
    [
        ('dprintf(kept, "guess");', True),
        ("fsync(kept);", True),
        ('pwrite(kept, "guess", 5, 0);', False),
        ("ftruncate(kept, 0);", False),
        ("lseek(kept, 0, SEEK_SET);", False),
        ("close(kept);", False),
        ("flock(kept, LOCK_EX);", False),
        ('close(creat("data", 0600)), close(creat("other", 0600));', False),
        ('write(kept, "guess", 5), pread(kept, &y, 1, 0);', False),
        ("fallocate(kept, 0, 0, 100);", False),
        ("mmap(0, 1, PROT_WRITE, MAP_SHARED, kept, 0);", False),
        ('rename("data", "other");', False),
        ('unlink("data");', False),
        ('mkdir("other", 0700);', False),
    ],
)
def test_what_a_scout_does_to_a_file_that_its_unit_holds_open_reaches_neither(bench, tmp_path, deed, goes_on):
    start = 'kept = open("data", O_RDWR | O_CREAT, 0600);'
    step = f'if (u == 9) {{ {deed} }} else dprintf(kept, "%g,", u); y += u;'
    model = unpack(snippets.build(tmp_path / "m.fmu", "int kept;", start, step), tmp_path / "m")
    group = started(bench.group(unit(model)))
    assert take(group, [1.0]) == [1]
    assert scouted(group, [9.0, 2.0]) == ([10, 12] if goes_on else [])
    assert take(group, [2.0, 3.0]) == [3, 6]
    group.close()
    assert Path("data").read_text() == "1,2,3," and not Path("other").exists()


@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize(
    "step",
    [
        "y += getpid() + gettid();",
        "volatile double root = sqrt(u); y += fetestexcept(FE_ALL_EXCEPT);",
        "volatile long double root = sqrtl(u); y += fetestexcept(FE_ALL_EXCEPT);",
    ],
)
def test_a_scout_has_its_units_process_number_and_floating_point_flags(bench, tmp_path, step):
    fmu = snippets.build(tmp_path / "m.fmu", "#include <fenv.h>\n#include <math.h>", step=step, link=["-lm"])
    group = started(bench.group(unit(unpack(fmu, tmp_path / "m"))))
    for window in [4.0, 9.0], [4.0, -1.0], [4.0, 9.0]:
        scouted(group, [-1.0, 2.0])
        assert scouted(group, window) == take(group, window)
    group.close()


def test_a_model_that_keeps_a_thread_gets_no_scouts(bench):
    group = bench.lag("thread_pool")  # never closed, as its thread runs the library's code
    assert scouted(group, INPUTS) == []
    assert "threads" in group.scouts_off


def test_a_model_with_an_external_tool_gets_no_scouts(bench):
    group = started(bench.group(unit(replace(bench.model("plain"), needs_tool=True))))
    assert "tool" in group.scouts_off
    assert scouted(group, INPUTS) == []


@pytest.mark.usefixtures("either_way")
def test_what_a_scout_prints_is_dropped(bench, capfd):
    group = bench.lag("prints")
    assert scouted(group, INPUTS) == lag(INPUTS)
    assert capfd.readouterr() == ("", "")
    group.close()


def test_a_scout_holds_none_of_the_workers_files(bench):
    reading, writing = os.pipe()
    group = bench.lag("plain")
    scouted(group, INPUTS)
    os.close(writing)
    assert os.read(reading, 1) == b""
    os.close(reading)
    group.close()


def test_a_busy_scout_dies_with_its_worker(tmp_path):
    script = """
import pathlib, sys
from support.fmi import Bench, pack
group = Bench(pathlib.Path(sys.argv[1])).lag("spin", at_step=2)
group.scout(pack([0]), 1, 60)
print(group._scouts.process.pid, flush=True)
group.scout(pack([0, 0]), 2, 600)
"""
    command = [sys.executable, "-c", script, tmp_path]
    with subprocess.Popen(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE) as worker:
        scout = psutil.Process(int(worker.stdout.readline()))
        while scout.cpu_times().user < 0.05:
            assert worker.poll() is None
        worker.kill()
    while scout.is_running() and scout.status() != psutil.STATUS_ZOMBIE:
        assert scout.cpu_times().user < 20


@pytest.mark.usefixtures("either_way")
def test_scouts_give_way_until_they_are_told_otherwise_and_give_the_same_rows(bench):
    group = started(bench.group(unit(bench.model("plain"))))
    rows = scouted(group, INPUTS)
    for gives_way, is_new in (True, False), (True, True), (False, False):
        group.let_scouts_give_way(gives_way)
        if is_new:
            group.end_scout()
        assert scouted(group, INPUTS) == rows
        assert os.sched_getscheduler(scout_pid(group)) == (os.SCHED_IDLE if gives_way else os.SCHED_BATCH)
