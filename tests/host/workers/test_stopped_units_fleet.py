"""A stopped process stalls its run, also if it holds one unit of a loop. A lone unit is the control."""

import os
import signal
import subprocess
import sys
from contextlib import suppress

import pytest
from support.lab import GAIN, U, Y


@pytest.mark.heavy
@pytest.mark.parametrize("names", ["ab", "a"])
def test_a_stopped_unit_with_a_process_of_its_own_stalls_its_run(lab, names):
    note = f'FILE *f = fopen("{lab.folder}/pids", "a"); fprintf(f, "%d ", getpid()); fclose(f);'
    lab.fmu("m", [U, Y, GAIN], leave=f"if (R[3] == 2) {{ {note} }}", step="if (R[3] == 2) usleep(1000);")
    lab.up()
    units = dict.fromkeys(names, ("m", "parameters = { gain = 2 }"))
    wires = [("a.y", "b.u"), ("b.y", "a.u")] * (len(names) - 1)
    run = lab.submit(lab.scenario("run", units, wires, stop=100_000))
    lab.wait(run, lambda status: (status["computed_step"] or 0) > 0)
    pid = int((lab.folder / "pids").read_text().split()[-1])
    os.kill(pid, signal.SIGSTOP)
    try:
        stalled = lab.wait(run, lambda status: "has been stopped" in " ".join(status["notes"]))
        assert stalled["state"] == "stalled"
    finally:
        os.kill(pid, signal.SIGCONT)
    lab.wait(
        run,
        lambda status: status["state"] == "running" and status["computed_step"] > stalled["computed_step"],
    )


@pytest.mark.parametrize("how", ["debugger", "large call"])
def test_a_unit_that_is_held_between_two_calls_shows_as_stopped(tmp_path, how):
    script = """if True:
        import ctypes, os, signal, sys, threading, time
        from pathlib import Path
        from convoy.fmi.run import unit_process as apart
        from convoy.fmi.run import progress
        remote, fd = apart.Remote(Path("unit"), None), progress.create()
        remote._progress_fd = fd
        progress.sign(fd)
        if sys.argv[1] == "large call":
            os.kill(remote.pid, signal.SIGSTOP)
        else:
            done, told = os.pipe()
            if not os.fork():
                libc = ctypes.CDLL(None)
                libc.prctl(1, signal.SIGKILL)  # it ends with its parent
                os.write(told, b"n" if libc.ptrace(16, remote.pid, 0, 0) else b"y")  # PTRACE_ATTACH
                signal.pause()
            if os.read(done, 1) == b"n":
                os._exit(77)
        size = 8 << 20 if sys.argv[1] == "large call" else 8
        threading.Thread(target=remote.set, args=(bytes(size),), daemon=True).start()
        while not progress.is_stopped(fd):
            time.sleep(0.01)
        os._exit(0)"""
    process = subprocess.Popen([sys.executable, "-c", script, how], cwd=tmp_path, start_new_session=True)
    try:
        code = process.wait(30)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(
                process.pid, signal.SIGKILL
            )  # its child may be stopped before it can ask to end with it
    if code == 77:
        pytest.skip("this machine lets no debugger attach")
    assert code == 0
