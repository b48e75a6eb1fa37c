"""A model that starts threads unless its environment forbids them, as numpy does."""

from support.lab import U, Y

from convoy.fleet import processes
from convoy.fleet.fleet import Fleet

LAG = "R[2] += h * (1 - R[2] - 0.1 * R[1]);"
THREAD = "#include <pthread.h>\nstatic pthread_t thread; static void *idle(void *x) { for (;;) pause(); }"


def test_a_model_like_numpy_has_the_scouts_that_its_probe_promised(lab, monkeypatch):  # bug 5345
    leave = 'if (!getenv("OPENBLAS_NUM_THREADS")) pthread_create(&thread, 0, idle, 0);'
    lab.fmu("m", [U, Y], top=THREAD, leave=leave, step=LAG, link=["-pthread"])
    lab.fmu("m", [U, Y], supplier="t", step=LAG)
    lab.up(round_trip_ms=10, more="scouts = true\ndefaults.images = false")
    monkeypatch.delitem(processes._ENVIRONMENT, "OPENBLAS_NUM_THREADS")  # as on a supplier's own host
    monkeypatch.delenv("OPENBLAS_NUM_THREADS", raising=False)
    fleet = Fleet(lab.dir)
    lab.fleet("kill", "s-1").check_returncode()
    fleet.start("s-1")
    fleet.wait_ready("s-1")
    file = lab.scenario("run", {"a": "m", "b": "t/m"}, [("a.y", "b.u"), ("b.y", "a.u")], step=0.01, stop=2)
    assert not lab.wait(lab.submit(file))["loops"][0].get("scouts_off")
