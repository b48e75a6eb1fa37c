"""A unit that Convoy integrates is a unit like any other."""

import json

import pytest
from support import exchange
from support.exchange import LAG, RESTLESS
from support.lab import Lab
from support.windows import needs_wine

LOOP = [("a.y", "b.u"), ("b.y", "a.u")]


@pytest.fixture
def lab(tmp_path):
    lab = Lab(tmp_path)
    yield lab
    lab.down()


def test_a_scouted_loop_that_loses_its_hosts_gives_the_references_bits(lab):
    exchange.build(lab.folder / "models/s/restless.fmu", 3, **RESTLESS)
    exchange.build(lab.folder / "models/t/lag.fmu", 2, **LAG)
    exchange.build(lab.folder / "models/t/soars.fmu", states=1, slopes="dx[0] = 1 + p * x[0] * x[0];")
    gate = lab.gate(200)
    lab.up(round_trip_ms=10, more="scouts = true")
    units = {"a": "restless", "b": "t/lag"}
    run = lab.submit(lab.scenario("run", units, LOOP, step=0.01, stop=4, more=gate.unit()))
    lab.wait(run, gate.reached)
    for verb in ("kill", "start"):
        lab.fleet(verb, "s", "t")
    gate.release()
    found = lab.columns(run)
    (loop,) = lab.wait(run)["loops"]
    assert loop["scout_steps_per_step"] > 0 and "disagreed" not in (loop["scouts_off"] or "")
    lab.scenario("run", units, LOOP, step=0.01, stop=4)
    right = lab.reference()
    assert {name: found[name] for name in right} == right and len(set(right["b.y"])) > 300

    failed = lab.wait(lab.submit(lab.scenario("soars", {"a": "t/soars"}, stop=2)))
    assert (
        "could not be integrated at step 16. That is at 1.6 s. It could not meet its tol" in failed["error"]
    )


def test_qualify_finds_images_states_and_scouts(lab):
    done = lab.convoy("qualify", exchange.build(lab.folder / "m.fmu", **RESTLESS), "--steps", 200, "--json")
    found = json.loads(done.stdout)
    assert found["probe"]["restores"] and found["steps"] == 200
    assert found["scouts_off"] is found["probe"]["images_problem"] is None


@needs_wine
@pytest.mark.parametrize("fmi", [2, 3])
def test_a_windows_library_gives_the_same_bits(lab, fmi):
    for name in ("linux", "windows"):
        exchange.build(lab.folder / f"models/s/{name}.fmu", fmi, for_windows=name == "windows", **RESTLESS)
    lab.scenario("run", {"a": "linux", "b": "windows"}, step=0.01)
    found = lab.reference()
    assert (found["a.y"], found["a.y2"]) == (found["b.y"], found["b.y2"]) and len(set(found["a.y"])) > 90
