"""A contained model recovers from one though it cannot save its state, and others replay."""

import json

import pytest
from fmi.runner.conftest import _where_runners_work  # noqa: F401
from support.lab import GAIN, U, Y
from support.solvers import until

from convoy.fmi.runner import continuity

SETTINGS = "scouts = true\nrecovery_target_s = 1\ndefaults.seats = 4"
LOGS = """
    FILE *log = fopen("log", "a"); fprintf(log, "%g,", R[2]); R[2] += 1e-9 * ftell(log) + h * (1 - R[1]);
    fclose(log); for (volatile int i = 0; i < 60000; i++) {}
"""


def test_a_late_death_costs_no_replay_from_step_0(lab):
    lab.fmu("logger", [U, Y], xml={"saves": False}, step=LOGS)
    lab.up(hosts=2, more=SETTINGS)
    wires = [("a.y", "b.u"), ("b.y", "a.u")]
    run = lab.submit(lab.scenario("run", {"a": "logger", "b": "logger"}, wires, step=0.001, stop=8))
    host = lab.wait(run, lambda status: (status["saved_step"] or 0) > 4000)["units"]["a"]["host"]
    lab.fleet("kill", host)
    assert lab.columns(run) == lab.reference()
    status = lab.status(run)
    assert [each["from_step"] > 0 for each in status["recoveries"]] == [True, True]
    assert status["moves"] == []  # a replay from step 0 would have taken over


def test_a_model_that_reaches_outside_in_a_late_step_starts_again_confined(lab):
    step = 'R[2] += h; if (R[3] > 1 && t > 50) R[2] += !fclose(fopen("/tmp/convoy-test-state", "w"));'
    lab.fmu("late", [U, Y, GAIN], step=step)
    lab.fmu("early", [U, Y], step='system("true");')
    lab.up(more=SETTINGS)
    rows = lab.run({"a": ("late", "parameters = { gain = 2 }")}, stop=100)
    assert rows == lab.reference() and rows["a.y"][-1] > 500
    node = lab.dir / "nodes/s-1"
    assert "without images, as it writes /tmp/convoy-test-state" in next(node.rglob("*.jsonl")).read_text()
    said = lab.convoy("host", "check", "--config", node / "host.toml").stdout
    assert said.count("it has no images") == said.count("it has no images: it calls clone") == 1


def test_a_report_that_is_written_at_the_end_reaches_its_shared_path(lab):  # bug 1262
    report = lab.folder / "report"
    lab.fmu("m", [Y], end=f'fclose(fopen("{report}", "w"));')
    lab.run({"a": "m"})
    until(report.exists, 30)


def test_a_host_that_starts_again_with_no_room_for_runners_does_without(lab):  # bug 1643
    lab.fmu("m", [Y], step="R[2] += h;")
    lab.up()
    lab.fleet("kill", "s-1")
    lab.prefix = ["prlimit", f"--as={64 << 30}"]
    lab.fleet("start", "s-1")
    assert lab.run({"a": "m"}) == lab.reference()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1644: all runners have the same addresses")
def test_a_late_use_of_an_address_fails_the_run_or_gives_the_references_rows(lab):
    lab.fmu("m", [Y, GAIN], step="if (R[3] > 1 && t > 50) R[2] = (long)m;")
    lab.up()
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}, stop=60))
    assert lab.wait(run)["state"] == "failed" or lab.columns(run) == lab.reference()


@pytest.mark.skipif(not continuity.can_trap_cpuid(), reason="this CPU cannot trap cpuid")
def test_a_pure_unit_is_computed_once_and_one_that_reads_the_clock_late_fails_its_run(lab):
    # A sample waits for its image no longer than a replay would take, and a first upload takes 2 s.
    step = "for (volatile int i = 0; i < (R[3] > 1 ? 100000 : 1000000); i++) R[2] += 1e-9;"
    step += "if (R[3] > 1 && t > 30) R[2] = clock();"
    lab.fmu("m", [Y, GAIN], top="#include <time.h>", step=step)
    lab.up(hosts=2)
    assert lab.run({"a": "m"}, step=0.01, stop=32) == lab.reference()
    entries = [json.loads(line) for file in lab.dir.rglob("*-s-?.jsonl") for line in file.open()]
    sample_s, first_s = sorted(each["cpu_s"] for each in entries if each["event"] == "ended")
    assert sample_s < first_s / 3
    late = lab.scenario("late", {"a": ("m", "parameters = { gain = 2 }")}, step=0.01, stop=30.1)
    assert "does not repeat itself" in lab.wait(lab.submit(late))["error"]
