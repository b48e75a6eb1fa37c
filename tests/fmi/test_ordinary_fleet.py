"""On a real fleet, models that start with difficulty or end early give the reference's rows."""

import pytest
from support.fleets import Night
from support.gate import Gate
from support.tiny import Lab, U, Y, var

from convoy.checker.record import Record
from convoy.checker.verdict import judge
from convoy.client.api import Client
from convoy.fleet.fleet import Fleet

SUPPLIER = '[suppliers.{0}]\nhosts = 2\nround_trip_ms = 2\nmodels = "models/{0}"\nscouts = true\n'
LOOP = [("pack.y", "inverter.u"), ("inverter.y", "pack.u")]


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("ordinary"))
    size = '<Dimension valueReference="4"/>'
    sized = [var("n", 4, "structuralParameter", "UInt64", start=1), var("y", 10, "output", inside=size)]
    pack = [
        U,
        var("y", 2, "output", start=400, initial="exact"),
        var("k", 3, "parameter", variability="tunable"),
    ]
    lab.model(
        "pack", pack, new="V[2] = 400", setup="if (!has_stop) return ERROR", step="V[2] -= h * V[1] * V[3]"
    )
    inverter = [U, Y, var("pace", 3, "input")]
    lab.model("inverter", inverter, 2, get="if (!V[1]) abort(); V[2] = 1000 / V[1]")
    lab.model("divides", [U, Y], get="if (!V[1]) return ERROR; V[2] = 1000 / V[1]")
    lab.model("unread", [U, Y], set="V[9] = 1", get="if (!V[9]) return ERROR; V[2] = 400 - V[1]")
    spoils = "V[2] += h * (1 - V[1] / 1000); if (++V[9] == 150) V[3] = NAN"
    lab.model("spoils", [U, Y, var("z", 3, "output")], new="V[2] = 1", step=spoils)
    lab.model("counts", [Y], step="V[2]++")
    lab.model("cycle", sized, step="V[10] = V[11] = t; m->ends = t + h > 2 - 1e-9")
    (lab.folder / "models" / "t").mkdir()
    (lab.folder / "models" / "s" / "inverter.fmu").rename(lab.folder / "models" / "t" / "inverter.fmu")
    return lab


@pytest.fixture(scope="module")
def night(lab):
    (lab.folder / "fleet.toml").write_text("[brokers]\ncount = 1\n" + "".join(map(SUPPLIER.format, "st")))
    (gate := Gate(lab.folder, 100)).join([])
    with Fleet.up(lab.folder / "fleet.toml", lab.folder / "fleet") as fleet, Client(fleet.profile) as client:
        yield Night(lab.folder, [lab.folder / "run.toml"], fleet, client, gate)


def submit(lab, night, units, *wires, **keywords):
    path = lab.scenario(units, wires, step=0.01, **keywords)
    path.write_text(path.read_text().replace("s/inverter", "t/inverter"))
    return night.client.submit([path]).batch


def test_a_loop_that_needs_care_is_rebuilt_the_same_way_and_stops_at_its_limit(lab, night):
    units = {"inverter": "inverter", "pack": "pack\nparameters = { y = 500 }"}
    more = '[constants]\nk = 10\n[stops.empty]\nsignal = "pack.y"\nmin = 250'
    more += night.gate.unit("inverter.pace")
    batch = submit(lab, night, units, *LOOP, ("constants.k", "pack.k"), stop=12, more=more)
    run = night.until(batch, lambda run: night.gate.reached(run) or run.error)
    night.fleet.kill(*(run.units[unit].host for unit in units))
    night.gate.release()
    (run,) = night.client.wait(batch)
    night.assert_matches_reference([run])
    result = night.client.result(run)
    volts = result.table()["pack.y"].to_pylist()
    assert (volts[0], volts[-2] >= 250 > volts[-1], len(volts)) == (500, True, run.steps + 1)
    assert (run.stopped_by, result.manifest().partial) == ("empty: pack.y was below 250", False)
    assert len(run.notes) == 2 + bool(run.on_one_host) and run.recoveries
    assert "finished early: empty" in night.convoy("status", run.id).stdout


def test_a_nan_in_an_unused_output_fails_the_run_at_its_step(lab, night):
    units = {"inverter": "inverter", "pack": "spoils"}
    (run,) = night.client.wait(submit(lab, night, units, *LOOP, stop=3, more='keep = ["*.y"]'))
    assert (run.state, run.saved_step) == ("failed", 149) and "NaN at step 150" in run.error


def test_late_units_in_one_group_start_as_they_do_apart(lab, night):
    units = {"a": "divides", "b": "unread", "c": "inverter"}
    runs = night.client.wait(
        submit(lab, night, units, ("a.y", "b.u"), ("b.y", "a.u"), ("a.y", "c.u"), stop=0.1)
    )
    night.assert_matches_reference(runs)
    assert night.client.result(runs[0]).table()["c.y"][0].as_py() == pytest.approx(397.48, abs=0.01)


@pytest.mark.parametrize(
    ("stop", "may_end", "state"), [(2, "false", "finished"), (5, "true", "finished"), (5, "false", "failed")]
)
def test_a_model_ends_its_run_only_at_the_stop_or_with_leave(lab, night, stop, may_end, state):
    units = {"a": f"cycle\nmay_end = {may_end}\nparameters = {{ n = 2 }}"}
    (run,) = night.client.wait(submit(lab, night, units, stop=stop))
    assert (run.state, run.saved_step) == (state, 200 if state == "finished" else 199)
    if state == "finished":
        night.assert_matches_reference([run])


def test_the_checker_accepts_only_the_right_last_row(lab, night, tmp_path):
    path = lab.scenario({"a": "counts"}, stop=100, more='[stops.full]\nsignal = "a.y"\nmax = 500')
    options = "--dir", tmp_path / "record", "--models", lab.folder / "models", "--seconds", 2, "--seed", 2
    night.convoy("fleet", "record", path, *options)
    (kept,) = (tmp_path / "record" / "scenarios").iterdir()
    for limit in (500, 499, 501):
        kept.write_text(path.read_text().replace("500", str(limit)))
        broken = [each for found in judge(Record.read(tmp_path / "record")).broken.values() for each in found]
        assert bool(broken) == (limit != 500), broken
