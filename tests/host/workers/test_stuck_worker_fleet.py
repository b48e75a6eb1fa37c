"""A run whose worker is held up by its machine says so, long before the worker is given up."""

import json
import os
import signal
from contextlib import suppress
from types import SimpleNamespace

import pytest
from support.lab import GAIN, U, Y

from convoy.host.workers.stuck_worker import StuckWatch


def start(lab, step):
    lab.fmu("cell", [Y, GAIN], top="#include <fcntl.h>", step=f"R[2] += h; if (R[3] == 2) {{ {step} }}")
    lab.up(more="defaults.hang_timeout_s = 3600\ndefaults.seats = 1")
    run = lab.submit(lab.scenario("run", {"x": ("cell", "parameters = { gain = 2 }")}, stop=100_000))
    lab.wait(run, lambda status: (status["computed_step"] or 0) > 0)
    return run


def stall_of(lab, run):
    status = lab.wait(run, lambda status: status["state"] == "stalled", seconds=40)
    assert status["waiting_for"] == ["s"]
    return status


def goes_on(lab, run, stalled):
    status = lab.wait(
        run, lambda s: s["state"] == "running" and s["computed_step"] > stalled["computed_step"]
    )
    return status["state"] == "running" and not status["recoveries"]


def test_a_stopped_worker_stalls_its_run_until_it_goes_on(lab):
    note = f'FILE *f = fopen("{lab.folder}/pid", "w"); fprintf(f, "%d", getpid()); fclose(f);'
    run = start(lab, f"usleep(2000); if (t == 0) {{ {note} }}")
    os.kill(worker := int((lab.folder / "pid").read_text()), signal.SIGSTOP)
    stalled = stall_of(lab, run)
    assert stalled["notes"][0] == "The worker of x on s-1 has been stopped."
    os.kill(worker, signal.SIGCONT)
    assert goes_on(lab, run, stalled)


def test_a_hanging_disk_stalls_a_run_that_waits_but_a_slow_step_does_not(lab):
    """Opening a pipe that nobody reads hangs as a disk does."""
    run = start(lab, f'usleep(2000); close(open("{lab.folder}/hang", O_RDONLY));')
    os.mkfifo(hang := lab.folder / "hang")
    assert (
        lab.wait(run, lambda status: status.get("held_up") or status["state"] != "running")["state"]
        == "running"
    )
    pipe, draft = lab.folder / "pipe", lab.dir / "nodes/s-1/data/.status.json.draft"
    os.mkfifo(pipe)
    while not draft.is_fifo():
        with suppress(FileExistsError):
            os.link(pipe, draft)
    stalled = stall_of(lab, run)
    assert stalled["notes"][0] == "The worker of x on s-1 waits for a disk that does not answer."
    hang.rename(lab.folder / "over").write_text("")
    pipe.read_bytes()
    assert goes_on(lab, run, stalled)


@pytest.mark.parametrize(("ticks", "why"), [(8, None), (12, "disk")])
def test_a_long_wait_in_the_kernel_counts_though_the_agents_own_disk_answers(ticks, why):
    watch = StuckWatch(SimpleNamespace(is_held_up=lambda: True, is_stopped=lambda: False))
    for _ in range(ticks):
        watch.tick(0.5, is_still=True, disk_hangs=False)
    assert watch.why == why


@pytest.mark.parametrize("in_a_call", [True, False])
def test_a_stopped_worker_is_rebuilt_after_the_hang_timeout(lab, in_a_call):
    lab.fmu("m", [U, Y], step="R[2] += h;" + "if (m->s.k == 20) sleep(4);" * in_a_call)
    lab.fmu("far", [U, Y], step="R[2] += h;", supplier="t")
    lab.up(round_trip_ms=20, more="defaults.hang_timeout_s = 6")
    wires = [("a.y", "b.u"), ("b.y", "a.u")]
    run = lab.submit(lab.scenario("loop", {"a": "m", "b": "t/far"}, wires, stop=1000))
    lab.wait(run, lambda status: (status["saved_step"] or 0) >= 19)
    nodes = json.loads(lab.fleet("status", "--json").stdout)["nodes"]
    for pid in next(node for node in nodes if node["name"] == "s-1")["pids"][2:]:
        os.kill(pid, signal.SIGSTOP)
    lab.wait(run, lambda status: status["recoveries"], seconds=50)
