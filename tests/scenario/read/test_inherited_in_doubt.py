"""What another model or signal changes behind an inherited plain number. Each remedy is tried."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace
from support import tiny
from support.scenario import interface

from convoy.client.results.selection import Selection
from convoy.errors import Refused
from convoy.reference.results import reference_results
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load_all
from convoy.scenario.resolve import formers
from convoy.scenario.resolve.cases import Cases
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
ROUNDED = WIRE.format("a.heat", "p.load", ", convert = true")
DIP = 'events = [{ name = "e", input = "p.load", at = 1, set = 5 }]'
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
    ROUNDED.replace("true", "true, resolution = 0.5"): 'connections."p.load".resolution=500',  # bug 5606
    ROUNDED + '\nresolutions."*.load" = 0.5': 'resolutions."*.load"=500',
    ROUNDED + '\ntuning."p.load".resolution = 0.5': 'tuning."p.load".resolution=500',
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
    def read(base, variant, *sets, models=PACKS, as_a_broker=False):
        (tmp_path / "car.toml").write_text(CAR + base)
        (tmp_path / "night.toml").write_text(f'base = "car.toml"\n{variant}')
        scenarios = load_all([tmp_path / "night.toml"], sets)
        if not as_a_broker:
            return resolve_all(scenarios, models)
        cases = Cases(lambda each: (resolve_all([each], models)[0], models))
        return [cases.plan(each, (), lambda each=each: each) for each in scenarios]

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


@pytest.mark.parametrize("base", [each for each in PLAIN if each != WIRE.format("p.p", "a.u", "")])
def test_a_plain_number_for_a_model_that_is_gone_is_given_again(plans, base):  # bugs 5224 and 5607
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


def test_a_sweep_gives_an_event_or_a_resolution_again(plans, tmp_path):  # bug 5604
    swap = 'units.p.model = "ash/new"\n'
    assert plans(DIP, swap + "sweep.grid.events.e.set = [5000, 6000]")
    rounded = ROUNDED + '\nresolutions."*.load" = 0.5'
    assert plans(rounded, swap + 'sweep.grid.resolutions."*.load" = [500]')
    (tmp_path / "cases.csv").write_text("name,events.e.set [W]\nhigh,6000\nusual,\n")
    with pytest.raises(Refused, match=r"line 3.*written for"):
        plans(DIP, swap + 'sweep.cases = "cases.csv"')


@pytest.mark.parametrize("as_a_broker", [False, True])
def test_a_later_case_keeps_no_number_in_another_unit(plans, tmp_path, as_a_broker):  # bug 5605
    (tmp_path / "cases.csv").write_text("name,p.most [W]\nhigh,6000\nusual,\n")
    base, variant = "units.p.parameters.most = 5", 'units.p.model = "ash/{}"\nsweep.cases = "cases.csv"'
    assert plans(base, variant.format("alike"), as_a_broker=as_a_broker)
    with pytest.raises(Refused, match=r"line 3.*written for"):
        plans(base, variant.format("new"), as_a_broker=as_a_broker)


@pytest.mark.parametrize("as_a_broker", [False, True])
@pytest.mark.parametrize("key", ["sweep.grid.p.most", "sweep.grid.events.e.set"])
def test_a_sweeps_numbers_stay_with_their_unit_under_set(plans, key, as_a_broker):  # bug 5606
    def read(values, *sets):
        return plans(DIP if "events" in key else "", f"{key} = {values}", *sets, as_a_broker=as_a_broker)

    swap = "units.p.model=ash/new"
    assert read([0, 2], "units.p.model=ash/alike") and read(["1 kW", "2 kW"], swap)
    assert read([0, 2], swap, f"{key}=[0, 2]")
    for other in "stop=8", "sweep.grid.a.most=[1]":
        with pytest.raises(Refused, match="written for"):
            read([0, 2], swap, other)


@pytest.mark.parametrize(
    ("old", "new", "is_same"),
    [
        ("W/K", "W/degC", True), ("J/(kg.K)", "J/kg/K", True), ("W/(m2.K)", "W m^-2 K^-1", True),
        ("N.s/m", "kg/s", True), ("1/K", "1/°C", True), ("W/(m²·K)", "W/m2/K", True),
        ("W/K", "kW/K", False), ("W/K", "W/degF", False), ("J/(kg.K)", "J/(kg/K)", False),
        ("J/kg.K", "J.K/kg", False), ("degC", "K1", False), ("l/km", "L/km2", False), ("W/K)", "W/K", False),
    ],
)  # fmt: skip
def test_one_unit_may_be_spelled_in_two_ways(plans, old, new, is_same):  # bug 5604
    models = [pack("old", "K", old), pack("new", "K", new)]
    with nullcontext() if is_same else pytest.raises(Refused, match="written for"):
        plans("units.p.parameters.most = 5", 'units.p.model = "ash/new"', models=models)


@pytest.mark.parametrize("as_a_broker", [False, True])
def test_a_later_case_keeps_no_number_for_a_model_that_is_gone(plans, tmp_path, as_a_broker):  # bug 5607
    (tmp_path / "cases.csv").write_text("name,p.most [W]\nhigh,6000\nusual,\n")
    variant = 'units.a.model = "ash/alike"\nunits.p.model = "ash/new"\nsweep.cases = "cases.csv"'
    with pytest.raises(Refused, match=r"line 3.*not on offer"):
        plans("units.p.parameters.most = 5", variant, models=PACKS[1:], as_a_broker=as_a_broker)


@pytest.mark.parametrize(
    ("unit", "refusal"), [("W", ""), ("kW", r'written for p\.most, in "kW"'), (None, "not on offer")]
)
def test_a_replaced_own_fmu_has_the_units_of_its_file(plans, tmp_path, unit, refusal):  # bug 5607
    if unit:
        tiny.Lab(tmp_path).model("own", [tiny.var("most", 1, "parameter", unit=unit)])
    variant = 'units.p = { model = "./models/s/own.fmu", parameters.most = 5 }'
    with pytest.raises(Refused, match=refusal) if refusal else nullcontext():
        plans("", variant, "units.p.model=ash/new")
    assert plans("", variant, "units.p.model=ash/new", "units.p.parameters.most=5000")


DRAW = '{ distribution = "choice", values = [1] }'
SWEEPS = {  # what a sweep says, and how `--set` gives it again
    'sweep.grid.resolutions."p.load" = [0.1, 0.5]': 'sweep.grid.resolutions."p.load"=[100]',
    'sweep = { cases = "cases.csv", units = "inputs" }': "sweep.units=inputs",
    'sweep = { cases = "names.csv", grid.p.most = [1, 2] }': "sweep.grid.p.most=[1000]",
    f"sweep.sample = {{ count = 2, seed = 1, draw.p.most = {DRAW} }}": f"sweep.sample.draw.p.most={DRAW}",
}


@pytest.mark.parametrize("as_a_broker", [False, True])
@pytest.mark.parametrize("swept", SWEEPS)
def test_each_part_of_a_sweep_is_given_again_by_itself(plans, tmp_path, swept, as_a_broker):  # bug 5625
    def read(*sets):
        return plans(ROUNDED, swept, *sets, as_a_broker=as_a_broker)

    (tmp_path / "cases.csv").write_text("name,p.Most\nhigh,6\n")
    for name in "names", "others":
        (tmp_path / f"{name}.csv").write_text(f"name,stop [s]\n{name},6\n")
    other = "sweep.cases=" + str(tmp_path / "others.csv") if "names" in swept else "sweep.grid.stop=[8]"
    assert read("units.p.model=ash/alike", other)
    with pytest.raises(Refused, match="written for"):
        read("units.p.model=ash/new", other)
    assert read("units.p.model=ash/new", SWEEPS[swept])


def test_a_swept_pattern_does_not_excuse_a_connections_own_resolution(plans):  # bug 5625
    wires = """connections = [
        { from = "a.heat", to = "p.load", convert = true, resolution = 0.5 },
        { from = "p.heat", to = "a.load", convert = true },
    ]"""
    with pytest.raises(Refused, match="written for"):
        plans(wires, 'units.p.model = "ash/new"\nsweep.grid.resolutions."*.load" = [1]')


@pytest.mark.parametrize("as_a_broker", [False, True])
def test_a_sheet_gives_a_parameter_again_in_any_letter_case(plans, tmp_path, as_a_broker):  # bug 5626
    (tmp_path / "cases.csv").write_text("name,p.Most [W]\nhigh,6000\nhigher,7000\n")
    variant = 'units.p.model = "ash/new"\nsweep.cases = "cases.csv"'
    assert plans("units.p.parameters.most = 5", variant, as_a_broker=as_a_broker)


MODEL_SWEEPS = {  # how a sweep names p's model, and how `--set` names another
    'sweep.grid.p.model = ["ash/old"]': 'sweep.grid.p.model=["ash/{0}"]',
    'sweep.cases = "old.csv"': "sweep.cases={1}/{0}.csv",
    'sweep.sample = { count = 1, seed = 1, draw.p.model = { distribution = "choice", values = ["ash/old"] }}':
        'sweep.sample.draw.p.model.values=["ash/{0}"]',
}  # fmt: skip


@pytest.mark.parametrize("as_a_broker", [False, True])
@pytest.mark.parametrize("own", ["new", "gone"])
@pytest.mark.parametrize("swept", MODEL_SWEEPS)
@pytest.mark.parametrize("number", ["sweep.grid.p.most = [2]", "units.p.parameters.most = 2"])
def test_a_number_is_for_the_models_that_its_sweep_named(plans, tmp_path, number, swept, own, as_a_broker):
    def read(*sets):  # bug 5890
        return plans("", f'units.p.model = "ash/{own}"\n{swept}\n{number}', *sets, as_a_broker=as_a_broker)

    for name in "old", "alike", "new":
        (tmp_path / f"{name}.csv").write_text(f"name,p.model\n{name},ash/{name}\n")
    alike, new = (MODEL_SWEEPS[swept].format(name, tmp_path) for name in ("alike", "new"))
    assert read("stop=8") and read("sweep.grid.stop=[8]") and read(alike) and read(new, number)
    with pytest.raises(Refused, match=r'written for p\.most, in "kW"'):
        read(new)


def test_a_case_is_compared_with_those_that_are_most_like_it(plans, tmp_path):  # bug 5890
    (tmp_path / "cases.csv").write_text("name,p.model,p.most\nusual,,2\nother,ash/new,2000\n")
    sheet = 'sweep = { cases = "cases.csv", units = "inputs" }'
    assert plans("", sheet, "sweep.grid.stop=[8]", "units.p.model=ash/alike")
    with pytest.raises(Refused, match=r"line 2.*written for"):
        plans("", sheet, "units.p.model=ash/new")
    with pytest.raises(Refused, match="written for"):
        plans("", 'sweep.grid = { p.model = ["ash/new"], p.most = [2] }', "remove=sweep.grid.p.model")


TABLE = 'tables.c = { file = "c.csv", units = "inputs" }\n'
FED, COMPARED = WIRE.format("c.x", "p.load", ""), 'checks.k = { signal = "p.p", minus = "c.x", max = "1 W" }'
SHEET = 'sweep = { cases = "cases.csv", units = "inputs" }'
AS_INPUTS = [  # a base, its variant, and how `--set` gives the numbers again
    (TABLE + FED, "", "tables.c.units=inputs"),
    (TABLE + COMPARED, "", "tables.c.units=inputs"),
    (TABLE + FED, 'sweep.grid.c.file = ["c.csv"]', "tables.c.units=inputs"),
    ('constants.g = 5\nunits.p.parameters.most = "constants.g"', SHEET, "sweep.units=inputs"),
    ("constants.g = 5\n" + WIRE.format("constants.g", "p.load", ""), SHEET, "sweep.units=inputs"),
]


@pytest.mark.parametrize("as_a_broker", [False, True])
@pytest.mark.parametrize(("base", "variant", "again"), AS_INPUTS)
def test_numbers_in_their_inputs_unit_stay_with_it(plans, tmp_path, base, variant, again, as_a_broker):
    def read(*sets):  # bug 5891
        return plans(base, variant, *sets, as_a_broker=as_a_broker)

    (tmp_path / "c.csv").write_text("time [s],x\n0,5\n9,5\n")
    (tmp_path / "cases.csv").write_text("name,constants.g\nhigh,6\n")
    assert read("units.p.model=ash/alike") and read("units.p.model=ash/new", again)
    with pytest.raises(Refused, match="written for"):
        read("units.p.model=ash/new")


OVERRIDDEN = {  # the vehicle's number, and the heading under which a case has its own
    "p.most": "units.p.parameters.most = 5",
    "p.MOST": "units.p.parameters.most = 5",
    "events.e.set": DIP,
    "resolutions.*.load": ROUNDED + '\nresolutions."*.load" = 0.5',
}


@pytest.mark.parametrize("as_a_broker", [False, True])
@pytest.mark.parametrize("first", ["a,ash/old,\n", ""])
@pytest.mark.parametrize("heading", OVERRIDDEN)
def test_a_case_with_its_own_number_vouches_for_no_other(plans, tmp_path, heading, first, as_a_broker):
    def read(*sets):  # bug 5981
        return plans("", f"{OVERRIDDEN[heading]}\n{SHEET}", *sets, as_a_broker=as_a_broker)

    (tmp_path / "cases.csv").write_text(f"name,p.model,{heading}\n{first}b,ash/new,2000\n")
    for name in "alike", "new":
        (tmp_path / f"{name}.csv").write_text(f"name,p.model\nc,ash/{name}\n")
    assert read("stop=8") and read("sweep.grid.stop=[8]") and read(f"sweep.cases={tmp_path}/alike.csv")
    with pytest.raises(Refused, match=r'written for p\.\w+, in "kW"'):
        read(f"sweep.cases={tmp_path}/new.csv")


def test_nor_does_a_grid_with_its_own_numbers(plans):  # bug 5981
    grid = 'units.p.parameters.most = 5\nsweep.grid = { p.model = ["ash/new"], p.most = [2000] }'
    with pytest.raises(Refused, match="written for"):
        plans("", grid, "remove=sweep.grid.p.most")


def test_a_column_keeps_its_unit_when_it_is_wired_to_another_input(plans, tmp_path):  # bug 5981
    (tmp_path / "c.csv").write_text("time [s],x\n0,5\n9,5\n")
    variant = 'remove = ["units.p"]\n' + WIRE.format("c.x", "r.load", "") + "\nunits.r.model = "
    assert plans(TABLE + FED, variant + '"ash/alike"')
    assert plans(TABLE + FED, variant + '"ash/new"', "tables.c.units=inputs")
    with pytest.raises(Refused, match=r'written for p\.load, in "kW"'):
        plans(TABLE + FED, variant + '"ash/new"')
    base, swept = f'{TABLE}{FED}\nunits.r.model = "ash/new"', 'sweep.grid.c.file = ["c.csv"]'
    with pytest.raises(Refused, match=r'written for p\.load, in "kW"'):
        plans(base, swept, 'connections=[{ from = "c.x", to = "r.load" }]')


def test_a_variant_may_name_a_model_with_its_own_tables(plans, tmp_path):  # bug 5891
    (tmp_path / "c.csv").write_text("time [s],x\n0,5\n9,5\n")
    for files in 'tables.c.file = "c.csv"', 'sweep.grid.c.file = ["c.csv"]':
        assert plans(TABLE + FED, f'units.p.model = "ash/new"\n{files}')


def test_only_the_last_pattern_that_fits_gives_a_resolution(plans):  # bug 5892
    base = """resolutions = { "*.load" = 0.1, "p.load" = 0.5 }
    connections = [
        { from = "a.heat", to = "p.load", convert = true },
        { from = "p.heat", to = "a.load", convert = true },
    ]"""
    swept = 'sweep.grid.resolutions."*.load" = [0.2]'
    with pytest.raises(Refused, match="written for"):
        plans(base, f'units.p.model = "ash/new"\n{swept}')
    assert plans(base, swept, "units.p.model=ash/new", 'resolutions."p.load"=500')


def test_an_input_with_no_unit_needs_a_factor_once_its_source_is_gone(plans):  # bug 5893
    base, swap = WIRE.format("p.p", "q.u", "") + '\nunits.q.model = "ash/alike"', "units.p.model=ash/new"
    with pytest.raises(Refused, match="of ash/old, which is not on offer"):
        plans(base, 'remove = ["units.a"]', swap, models=PACKS[1:])
    assert plans(base, 'remove = ["units.a"]', swap, 'connections."q.u".factor=1', models=PACKS[1:])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 5893: it gets W for kW")
def test_an_input_with_no_unit_needs_a_factor_if_both_models_are_replaced(plans):
    with pytest.raises(Refused):
        plans(WIRE.format("p.p", "a.u", ""), 'units.p.model = "ash/new"\nunits.a.model = "ash/alike"')


def test_no_other_build_stands_in_for_a_pin_that_is_gone(plans):  # bug 5894
    base, models = 'units.p.version = "1"\nunits.p.parameters.most = 5', [replace(PACKS[0], version="2")]
    with pytest.raises(Refused, match='of ash/old "1", which is not on offer'):
        plans(base, 'units.p.version = "2"', models=models)
    assert plans(base, 'units.p = { version = "2", parameters.most = 5 }', models=models)


@pytest.mark.parametrize("value", ['"5 kW"', "0"])
def test_no_case_searches_its_sweep_for_a_value_that_suits_any_model(plans, monkeypatch, value):  # bug 5895
    monkeypatch.setattr(formers, "is_swept_over", lambda *_: pytest.fail("searched"))
    variant = 'units.p.model = "ash/new"\nsweep.grid.a.most = [1, 2, 3]'
    assert plans(f"units.p.parameters.most = {value}", variant, as_a_broker=True)


def test_the_reference_needs_no_replaced_model_for_a_limit(tmp_path):  # bug 5604
    definitions = '<UnitDefinitions><Unit name="kW"/></UnitDefinitions>'
    (lab := tiny.Lab(tmp_path)).model("m", [tiny.var("y", 2, "output", unit="kW")], definitions=definitions)
    car = lab.scenario({"a": "gone"}, more='checks.c = { signal = "a.y", max = 5 }')
    scenarios = load_all([car], ["units.a.model=s/m"])
    with reference_results(scenarios, tmp_path / "models", Selection()) as (result,):
        assert len(result.table()) == 11
