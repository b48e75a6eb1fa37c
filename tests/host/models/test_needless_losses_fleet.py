"""Runs that go without scouts, though their models could have them."""

import pytest
from support.lab import GAIN, U, Y

from convoy.fleet import processes
from convoy.fleet.fleet import Fleet

LOOP = [("a.y", "b.u"), ("b.y", "c.u"), ("c.y", "a.u")]
LAG = "R[2] += h * (1 - R[2] - 0.1 * R[1]);"
THREAD = "#include <pthread.h>\nstatic pthread_t thread; static void *idle(void *x) { for (;;) pause(); }"


def up_with_scouts(lab, is_threaded):
    """Its model s/m starts a thread on this condition. Units of t/m need a process each."""
    leave = f"if ({is_threaded}) pthread_create(&thread, 0, idle, 0);"
    lab.fmu("m", [U, Y, GAIN], top=THREAD, leave=leave, step=LAG, link=["-pthread"])
    lab.fmu("m", [U, Y, GAIN], supplier="t", step=f'if (R[3] > 9) fopen("x", "w"); {LAG}')
    lab.up(round_trip_ms=10, more="scouts = true\ndefaults.images = false")


def loop(lab, gain=1, stop=2):
    units = {"a": ("m", f"parameters.gain = {gain}"), "b": "t/m", "c": "t/m"}
    return lab.scenario("run", units, LOOP, 0.01, stop)


def scouts_off(lab, scenario):
    return lab.wait(lab.submit(scenario))["loops"][0].get("scouts_off")


@pytest.mark.xfail(strict=False, reason="bug 5344: the loss is recorded for the build")
def test_one_odd_run_costs_no_other_its_scouts(lab):
    up_with_scouts(lab, "R[3] > 1")
    assert not scouts_off(lab, loop(lab)) and scouts_off(lab, loop(lab, gain=2))
    scouts_off(lab, loop(lab, stop=0.1))  # which gives the brokers time to hear of it
    assert not scouts_off(lab, loop(lab))


@pytest.mark.xfail(strict=False, reason="bug 5345: only the probe is told to start no threads")
def test_a_model_like_numpy_has_the_scouts_that_its_probe_promised(lab, monkeypatch):
    up_with_scouts(lab, '!getenv("OPENBLAS_NUM_THREADS")')
    monkeypatch.delitem(processes._ENVIRONMENT, "OPENBLAS_NUM_THREADS")  # as on a supplier's own host
    monkeypatch.delenv("OPENBLAS_NUM_THREADS", raising=False)
    fleet = Fleet(lab.dir)
    lab.fleet("kill", "s-1").check_returncode()
    fleet.start("s-1")
    fleet.wait_ready("s-1")
    assert not scouts_off(lab, loop(lab))
