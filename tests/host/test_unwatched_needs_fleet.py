"""What a model takes of its host that its probe does not show."""

import shutil
import subprocess

import pytest
from support.lab import GAIN, U, Y
from support.waiting import audit_entries, until


def up_with_a_small_disk(lab, megabytes, more=""):
    """For its host's `data`, which does not hold the vault."""
    lab.up(more=more)
    lab.fleet("kill", "s-1").check_returncode()
    data = lab.dir / "nodes/s-1/data"
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "disk", data], check=True)
    lab.fleet("start", "s-1", "--wait").check_returncode()


@pytest.mark.own_mounts
@pytest.mark.skipif(not shutil.which("fallocate"), reason="needs fallocate")
def test_no_row_follows_a_programs_refused_request_for_disk(lab):
    lab.fmu("m", [Y, GAIN], step='R[2] = R[3] == 1 || !system("fallocate -l 300M scratch && rm scratch");')
    up_with_a_small_disk(lab, 256)
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters.gain = 2")}, step=1, stop=1))
    lab.wait(run, lambda status: status["state"] == "stalled")  # bug 5332
    subprocess.run(["mount", "-o", "remount,size=1g", lab.dir / "nodes/s-1/data"], check=True)
    assert lab.columns(run)["a.y"][-1] == 1


def test_a_host_takes_no_second_run_while_the_first_fills_its_memory(lab):
    lab.fmu("m", [U, Y, GAIN], leave="m->s.p = memset(malloc(R[3] * 1e6), 1, R[3] * 1e6);")
    gate = lab.gate(10)
    lab.up(more="cores = 8\nmemory_bytes = 200_000_000\ndefaults.images = false")
    file = lab.scenario("run", {"a": ("m", "parameters.gain = 150")}, step=1, stop=20, more=gate.unit("a.u"))
    lab.wait(first := lab.submit(file), gate.reached)
    second = lab.submit(file)
    gate.hold_at(15)
    lab.wait(first, gate.reached)
    gate.release()
    assert lab.wait(first)["state"] == lab.wait(second)["state"] == "finished"

    def first_time(event, run):
        entries = audit_entries(lab.dir, event)
        return min(each["time"] for each in entries if (each["run"], each["models"]) == (run, ["m"]))

    assert first_time("started", second) >= first_time("ended", first)  # bug 5336


@pytest.mark.own_mounts
def test_images_that_do_not_fit_end_no_open_model(lab):
    noise = "long *p = m->s.p = malloc(R[3] * 1e6); for (long i = 0; i < R[3] * 125000; i++) p[i] = random();"
    lab.fmu("pack", [U, Y, GAIN], leave=noise, step="for (volatile int i = 0; i < 2e6; i++);")
    lab.fmu("open", [U, Y], new="fclose(tmpfile());", step="usleep(5000);")
    up_with_a_small_disk(lab, 80, "cores = 8\nrecovery_target_s = 1")
    run = lab.submit(
        lab.scenario("run", {"a": ("pack", "parameters.gain = 150"), "b": "open"}, step=1, stop=10**6)
    )
    until(lambda: "a snapshot could not be taken" in (lab.dir / "nodes/s-1/log.txt").read_text())  # bug 5339
    step = lab.wait(run, lambda status: status["saved_step"])["saved_step"]
    lab.wait(run, lambda status: (status["saved_step"] or 0) > step + 50)
    assert not [each["detail"] for each in audit_entries(lab.dir, "failed")]
