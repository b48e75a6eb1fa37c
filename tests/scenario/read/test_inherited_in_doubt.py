"""What another model or signal changes behind an inherited plain number. Each remedy is tried."""

import pytest
from support.scenario import interface

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load_all
from convoy.scenario.resolve.resolver import resolve_all


def pack(name, t, power):
    return interface(
        f"ash/{name}",
        inputs=(Variable("load", unit=power, start=0.0), Variable("u", start=0.0)),
        outputs=(Variable("t", unit=t), Variable("p", unit=power), Variable("heat", unit="W")),
        parameters=(Variable("most", unit=power),),
    )


PACKS = [pack("old", "degC", "kW"), pack("alike", "degC", "kW"), pack("new", "K", "W")]
CAR = 'step = 1\nstop = 9\nunits.a.model = "ash/old"\nunits.p.model = "ash/old"\n'
WIRE = 'connections = [{{ from = "{}", to = "{}"{} }}]'
PLAIN = {  # what the base says, and how a layer gives it again
    'checks.c = { signal = "p.t", min = 0 }': "checks.c.min=273.15",
    'checks.c = { signal = "p.p", minus = "a.p", max = 1 }': "checks.c.max=1000",
    'stops.c = { signal = "p.p", max = 5 }': "stops.c.max=5000",
    'figures.c = { signal = "p.p", take = "crossing", above = 5 }': 'figures.c.above="5 kW"',
    "units.p.parameters.most = 5": "units.p.parameters.most=5000",
    'events = [{ name = "e", input = "p.load", at = 1, add = 5 }]': "events.e.add=5000",
    'events = [{ input = "p.load", at = 1, set = 5 }]': "events=[]",
    WIRE.format("p.p", "a.u", ", factor = 1000"): 'connections."a.u".factor=1',
    WIRE.format("p.p", "a.u", ""): 'connections."a.u".factor=0.001',
    WIRE.format("a.heat", "p.load", ", factor = 0.001"): 'connections."p.load".factor=1',
}
RIGHT_FOR_ANY = [
    'checks.c = { signal = "p.t", min = "0 degC" }',
    'checks.c = { signal = "p.p", min = 0 }',
    'figures.c = { signal = "p.p", take = "max", unit = "kW", max = 5 }',
    'units.p.parameters.most = "5 kW"',
    WIRE.format("p.p", "a.load", ", convert = true"),
    WIRE.format("p.p", "a.u", ", factor = 1"),
]


@pytest.fixture
def plans(tmp_path):
    def read(base, variant, *sets, models=PACKS):
        (tmp_path / "car.toml").write_text(CAR + base)
        (tmp_path / "night.toml").write_text(f'base = "car.toml"\n{variant}')
        return resolve_all(load_all([tmp_path / "night.toml"], sets), models)

    return read


@pytest.mark.parametrize("base", PLAIN)
def test_a_plain_number_stays_with_its_models_unit(plans, base):  # bugs 5357, 5224 and 5600
    for change in 'units.p.model = "ash/{}"', 'sweep.grid.p.model = ["ash/{}"]':
        assert plans(base, change.format("alike"))
        with pytest.raises(Refused, match="written for"):
            plans(base, change.format("new"))
        assert plans(base, change.format("new"), PLAIN[base])
    with pytest.raises(Refused, match="written for"):
        plans(base, "", "units.p.model=ash/new")


@pytest.mark.parametrize("base", RIGHT_FOR_ANY)
@pytest.mark.parametrize("models", [PACKS, PACKS[1:]], ids=["on offer", "gone"])
def test_what_is_right_for_any_model_is_taken(plans, base, models):
    assert plans(base, "", "units.a.model=ash/alike", "units.p.model=ash/new", models=models)


@pytest.mark.parametrize("base", [each for each in PLAIN if "signal" in each or "factor" in each])
def test_a_limit_or_factor_for_a_model_that_is_gone_is_given_again(plans, base):
    swap = 'units.a.model = "ash/alike"\nunits.p.model = "ash/alike"'
    with pytest.raises(Refused, match="of ash/old, which is not on offer"):
        plans(base, swap, models=PACKS[1:])
    assert plans(base, swap, PLAIN[base], models=PACKS[1:])


def test_a_factor_is_compared_in_the_model_that_it_was_written_for(plans):  # bug 5242
    base, other = WIRE.format("p.heat", "a.u", ", factor = 2"), 'connections."a.u".from'
    assert plans(base, "", "units.p.model=ash/new", f"{other}=p.p")
    with pytest.raises(Refused, match=r'written for p\.heat, in "W"'):
        plans(base, "", "remove=units.p", f"{other}=a.p")


def test_a_plain_limit_does_not_pass_between_a_signal_and_an_expression(plans):  # bug 5242
    base, change = 'checks.c = { signal = "p.p", min = 5 }', "checks.c.expression=2 * p.heat"
    with pytest.raises(Refused, match="give min again"):
        plans(base, "", change)
    assert plans(base, "", change, "checks.c.min=5000")
