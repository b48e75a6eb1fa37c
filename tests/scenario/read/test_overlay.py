"""A variant gives the scenario that an edited copy would."""

import pytest
from msgspec.structs import replace
from support.scenario import plans, unit, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.read.file import load_all

DIP = '[[events]]\nname = "dip"\ninput = "inverter.demand"\nat = 0.2\nset = 0\n'
CYCLE = '[tables.cycle]\nfile = "city.csv"\n' + wire("cycle.v", "inverter.demand")
CHECK = '[checks.low]\nsignal = "pack.voltage"\nmin = 1\nmax = 5\n'
CAR = vehicle(CYCLE + DIP + CHECK + "[constants]\nfull = 0.5\n", pack='parameters.soc0 = "constants.full"')


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "city.csv").write_text("time,v\n0,1\n9,1\n")
    (tmp_path / "car.toml").write_text(CAR)
    return tmp_path


def loaded(folder, text, *overlays):
    (folder / "night.toml").write_text(text)
    (scenario,) = load_all([folder / "night.toml"], overlays)
    return replace(scenario, origin="")


@pytest.mark.parametrize(
    ("change", "old", "new"),
    [
        ("constants.full=0.25", "full = 0.5", "full = 0.25"),
        ("units.pack.parameters.soc0=0.1", '"constants.full"', "0.1"),
        ('events.dip.at="300 ms"', "at = 0.2", 'at = "300 ms"'),
        ("events.dip.add=2", "set = 0", "add = 2"),
        ("checks.low.max=7", "max = 5", "max = 7"),
        ('connections."inverter.demand".delay=0.2', CYCLE, CYCLE + "\ndelay = 0.2\n"),
        ('remove="tables.cycle"', CYCLE, ""),
        ('remove=["events.dip"]', DIP, ""),
    ],
)
def test_a_base_and_a_set_equal_an_edited_copy(folder, change, old, new):
    wanted = loaded(folder, CAR.replace(old, new))
    assert wanted != loaded(folder, CAR)
    assert loaded(folder, CAR, change) == loaded(folder, f'base = "car.toml"\n{change}') == wanted


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ("stpo=1", 'did you mean "stop"'),
        ("units.pakc.step=1", 'did you mean "pack"'),
        ("events.dpi.at=1", 'did you mean "dip"'),
        ("constants.ful=1", 'did you mean "full"'),
        ("remove=checks.lwo", 'did you mean "low"'),
        ("stop", "KEY=VALUE"),
        ("keep=[1", "not valid TOML"),
        ("stop.x=1", "is no table"),
    ],
)
def test_a_bad_set_is_refused(folder, change, message):
    with pytest.raises(Refused, match=f"--set.*{message}"):
        loaded(folder, CAR, change)


def test_a_set_that_a_sweep_would_hide_is_refused(folder):
    with pytest.raises(Refused, match="every case sets"):
        loaded(folder, CAR + "[sweep.grid]\npack.soc0 = [1]", "units.pack.parameters.soc0=0")


def test_a_file_cannot_be_its_own_base(folder):
    with pytest.raises(Refused, match="its own base"):
        loaded(folder, 'base = "night.toml"')


def test_a_sweep_moves_an_event_and_a_constant_that_feeds_a_parameter(folder):
    batch = plans(
        folder, 'base = "car.toml"\n[sweep.grid]\nevents.dip.at = [0.1, 0.3]\nconstants.full = [0.2, 0.4]'
    )
    assert [(p.stated.events[0].at, unit(p, "pack").parameters["soc0"]) for p in batch] == [
        (at, full) for at in (0.1, 0.3) for full in (0.2, 0.4)
    ]
