"""Instances of real models, counted by a lock that each holds for as long as its process lives."""

import time

import pytest
from support.lab import GAIN, Y


def licensed(lab, name, when, **snippets):
    """It notes in the file `over` that it has found the licence taken."""
    take = f"""if ({when} && flock(open("{lab.folder}/licence", O_CREAT | O_RDWR, 0600), LOCK_EX | LOCK_NB))
        close(creat("{lab.folder}/over", 0600));
        close(creat("{lab.folder}/{name}-started", 0600));"""
    lab.fmu(name, [Y, GAIN], top="#include <fcntl.h>\n#include <sys/file.h>", leave=take, **snippets)


def test_a_model_that_is_slow_to_end_has_one_instance_for_one_seat(lab):
    licensed(lab, "slow", "R[3] == 2", end="if (R[3] == 2) sleep(1);")
    lab.up(hosts=2, more="defaults.seats = 1")
    scenario = lab.scenario("run", {"x": ("slow", "parameters = { gain = 2 }")})
    runs = [lab.submit(scenario) for _ in range(2)]
    assert [lab.wait(run)["state"] for run in runs] == ["finished"] * 2
    assert (lab.folder / "licence").exists() and not (lab.folder / "over").exists()


@pytest.mark.xfail(strict=True, reason="bug 109: probes take no seat")
def test_a_probe_waits_for_a_seat(lab):
    licensed(lab, "cell", "1", step="if (R[3] == 2) usleep(1000);")
    lab.up(more="defaults.seats = 1")
    run = lab.submit(lab.scenario("run", {"x": ("cell", "parameters = { gain = 2 }")}, stop=100_000))
    lab.wait(run, lambda status: (status["saved_step"] or 0) > 0)
    (lab.folder / "cell-started").unlink()
    licensed(lab, "cell", "2")
    deadline_s = time.monotonic() + 30
    while not (lab.folder / "cell-started").exists() and time.monotonic() < deadline_s:
        time.sleep(0.1)
    assert not (lab.folder / "over").exists()
