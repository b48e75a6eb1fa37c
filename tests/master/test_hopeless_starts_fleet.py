"""A scenario that can never start fails. The first case of each test is the control."""

import pytest
from support.lab import GAIN, U, Y, var

pytestmark = pytest.mark.heavy
OPEN = pytest.mark.xfail(strict=True, reason="bug 276: the control start fails too, so the host is blamed")


@pytest.mark.parametrize("step", [1, pytest.param(3600, marks=OPEN)])
def test_a_stop_time_past_the_data_fails_the_run_whatever_its_step(lab, step):
    lab.fmu("m", [Y], setup="if (!has_stop || stop > 1800) return 3;")
    lab.up()
    run = lab.submit(lab.scenario("run", {"a": "m"}, step=step, stop=36_000))
    assert lab.wait(run, seconds=30)["state"] == "failed"


@pytest.mark.parametrize(("gain", "state"), [(2, "finished"), pytest.param(-1, "failed", marks=OPEN)])
def test_a_bad_parameter_fails_a_loop_of_two_units_that_each_need_a_channel_of_their_own(lab, gain, state):
    claim = f"""char path[400]; sprintf(path, "{lab.folder}/channel-%g", R[4]);
        if (R[3] < 0 || flock(open(path, O_CREAT | O_RDWR, 0600), LOCK_EX | LOCK_NB)) return 3;"""
    channel = var("channel", 4, "parameter", 1)
    lab.fmu("m", [U, Y, GAIN, channel], top="#include <fcntl.h>\n#include <sys/file.h>", leave=claim)
    lab.up(more="defaults.seats = 2")
    units = {"a": ("m", f"parameters = {{ gain = {gain} }}"), "b": ("m", "parameters = { channel = 2 }")}
    run = lab.submit(lab.scenario("run", units, [("a.y", "b.u"), ("b.y", "a.u")]))
    assert lab.wait(run, seconds=30)["state"] == state
