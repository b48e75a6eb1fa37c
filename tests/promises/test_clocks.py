"""On a fleet: a contained model's rows depend on its run's date, and on no other time (bug 661)."""

import json
import time
from datetime import datetime

import pytest
from msgspec.structs import replace
from support.lab import U, Y, var

from convoy.client.api import Client, load_scenarios
from convoy.scenario.model.interface import DAY_S

TOP = "#include <time.h>\n#include <sys/resource.h>"
STAMP = """struct timespec w; clock_gettime(CLOCK_REALTIME, &w);
    R[2] = w.tv_sec + 1e-9 * w.tv_nsec + R[1];"""


def date_of(lab, run):
    lab.columns(run)
    return json.loads((lab.folder / "out.csv.manifest.json").read_text())["date"]


def test_rows_that_follow_the_clock_survive_a_death_and_equal_the_references_and_a_reruns(lab):
    lab.fmu("shares", [U, Y], top=TOP, step=STAMP)
    lab.fmu("alone", [U, Y], top=TOP, leave="srand(time(0));", step="R[2] = rand() % 100 + clock();")
    gate = lab.gate(100)
    lab.up(hosts=2)
    units = {"a": "shares", "b": "alone"}
    run = lab.submit(lab.scenario("run", units, step=1, stop=200, more=gate.unit("a.u", "b.u")))
    lab.fleet("kill", lab.wait(run, gate.reached)["units"]["a"]["host"])
    gate.release()
    rows, date = lab.columns(run), date_of(lab, run)
    assert rows["a.y"][-1] == pytest.approx(
        datetime.fromisoformat(date).timestamp() + 199.0002, abs=1e-6, rel=0
    )
    assert lab.reference("--date", date) == lab.reference("--date", date, "--once") == rows
    assert lab.reference("--date", "2020-02-29")["a.y"][1] == 1582934400.000001
    rerun = json.loads(lab.convoy("rerun", run, "--json").stdout)["runs"][0]["id"]
    assert (date_of(lab, rerun), lab.columns(rerun)) == (date, rows)


def test_a_contained_unit_keeps_the_runs_clock_beside_an_open_one(lab):
    lab.fmu("contained", [U, Y], top=TOP, step=STAMP)
    lab.fmu("open", [U, Y], leave="pipe((int[2]){0});", step="R[2] = R[1] > 0;")
    lab.up()
    run = lab.submit(lab.scenario("run", {"a": "contained", "b": "open"}, [("a.y", "b.u"), ("b.y", "a.u")]))
    assert lab.columns(run) == lab.reference("--date", date_of(lab, run))


def test_also_beside_one_that_turns_out_open_only_in_the_run(lab):  # bug 4000
    lab.fmu("contained", [U, Y], top=TOP, step=STAMP)
    late = "if (R[3] == 2 && m->s.k == 5) pipe((int[2]){0});"
    lab.fmu("late", [U, Y, var("gain", 3, "parameter", 1)], step=late)
    lab.run({"a": "contained", "b": ("late", "parameters.gain = 2")}, [("a.y", "b.u"), ("b.y", "a.u")])


def test_the_reference_starts_again_with_a_model_that_turns_out_open(lab):
    lab.fmu("m", [Y], top=TOP, step="if (m->s.k == 7) pipe((int[2]){0}); R[2] += time(0) > 0;")
    lab.scenario("run", {"a": "m"})
    assert lab.reference()["a.y"] == list(range(11))


def test_a_date_that_is_older_than_a_models_owner_allows_gives_way_to_todays(lab):
    lab.fmu("m", [U, Y], top=TOP, step=STAMP)
    lab.up(more="defaults.date_days = 3")
    (scenario,), now = load_scenarios([lab.scenario("run", {"a": "m"})]), int(time.time())
    with Client(lab.dir / "profile.toml") as client:
        batch = client.submit([replace(scenario, name=f"{n}", date=now - n * DAY_S) for n in (2, 4, -2)])
    kept, *replaced = (lab.columns(run.id)["a.y"][1] for run in batch.runs)
    assert int(kept) == now - 2 * DAY_S and all(now <= each <= time.time() for each in replaced)
    assert "the owner of s/m allows only the last 3 days" in " ".join(batch.notes)
