"""A stopped process stalls its run, also if it holds one unit of a loop. A lone unit is the control."""

import os
import signal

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
    lab.wait(run, lambda status: (status["saved_step"] or 0) > 0)
    pid = int((lab.folder / "pids").read_text().split()[-1])
    os.kill(pid, signal.SIGSTOP)
    try:
        stalled = lab.wait(run, lambda status: "has been stopped" in " ".join(status["notes"]))
        assert stalled["state"] == "stalled"
    finally:
        os.kill(pid, signal.SIGCONT)
    lab.wait(
        run, lambda status: status["state"] == "running" and status["saved_step"] > stalled["saved_step"]
    )
