"""An SSP connector's unit is held against its model's, also after an import without the models."""

import itertools
from contextlib import suppress

import pytest
from support.lab import U, Y, var
from support.scenario import floats, interface, unit

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve, resolve_all
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.ssp.importer import import_ssp

UNITS = {
    "degC": 'K="1" offset="273.15"',
    "C": 'K="1" offset="273.15"',
    "1/min": 's="-1" rad="1" factor="0.10471975511965977"',
    "daN": 'kg="1" m="1" s="-2" factor="10"',
}


def model(name, unit=None):
    u, y, p = ((Variable(each, unit=unit),) for each in "uyp")
    return interface(f"acme/{name}", inputs=u, outputs=y, parameters=p)


def planned(folder, text, *models):
    (folder / "car.toml").write_text(text, encoding="utf-8")
    [plan] = resolve_all(load(folder / "car.toml"), models)
    return plan


def part(name, connector, kind, unit, value=None):
    port = f'<Connector name="{connector}" kind="{kind}"><Real unit="{unit}"/></Connector>'
    inside = f"<Connectors>{port}</Connectors>"
    if value is not None:
        values = f'<Parameters><Parameter name="{connector}"><Real value="{value}"/></Parameter></Parameters>'
        binding = f"<ParameterValues><ParameterSet>{values}</ParameterSet></ParameterValues>"
        inside += f"<ParameterBindings><ParameterBinding>{binding}</ParameterBinding></ParameterBindings>"
    return f'<Component name="{name}" source="{name}.fmu">{inside}</Component>'


def imported(folder, parts, *models, connections="", offline=False):
    units = "".join(f'<Unit name="{name}"><BaseUnit {base}/></Unit>' for name, base in UNITS.items())
    (folder / "car.ssd").write_text(
        '<SystemStructureDescription xmlns="http://ssp-standard.org/SSP1/SystemStructureDescription" '
        f'version="1.0" name="car"><System name="top"><Elements>{parts}</Elements>'
        f"<Connections>{connections}</Connections></System><Units>{units}</Units></SystemStructureDescription>"
    )
    draft = import_ssp(folder / "car.ssd", [] if offline else models, step_s=1, stop_s=1, supplier="acme")
    return planned(folder, draft.toml, *models)


def joined(folder, connectors, models, way=">", offline=False):
    """The plan for two components whose connectors and models are in these units."""
    parts = part("a", "y", "output", connectors[0]) + part("b", "u", "input", connectors[1])
    ends = 'startElement="a" startConnector="y" endElement="b" endConnector="u"'
    both = model("a", models[0] or None), model("b", models[1] or None)
    plan = imported(
        folder, parts, *both, connections=f"<Connection {ends} {way}</Connection>", offline=offline
    )
    assert resolve(pinned(plan), both) == plan
    return plan.connections[0].conversion or (1, 0)


@pytest.mark.parametrize("own", ["1/min", "C"])
def test_offline_a_value_in_its_models_own_unit_is_taken(tmp_path, own):  # bug 295
    plan = imported(tmp_path, part("a", "p", "parameter", own, 80), model("a", own), offline=True)
    assert unit(plan, "a").parameters == {"p": 80}


def test_offline_a_connectors_unusual_unit_is_not_lost(tmp_path):  # bug 298
    with suppress(Refused):
        plan = imported(tmp_path, part("a", "p", "parameter", "daN", 80), model("a", "N"), offline=True)
        assert unit(plan, "a").parameters == {"p": 800}


@pytest.mark.parametrize(
    ("connectors", "models", "conversion"),
    [(("degC", "degC"), ("K", ""), (1, -273.15)), (("degC", "degC"), ("", ""), (1, 0)),
     (("km/h", "m/s"), ("m/s", "m/s"), (1, 0)), (("daN", "N"), ("daN", ""), (10, 0)),
     (("-", "-"), ("V", ""), (1, 0))],
)  # fmt: skip
def test_offline_the_units_of_both_connectors_count(tmp_path, connectors, models, conversion):  # bug 221
    assert joined(tmp_path, connectors, models, offline=True) == conversion


@pytest.mark.parametrize(
    "way", [">", '><LinearTransformation factor="2"/>', 'suppressUnitConversion="true">']
)
@pytest.mark.parametrize("units", [("", "K", "degC"), ("", "N", "daN"), ("", "1", "%")])
def test_offline_a_connection_gives_what_it_would_with_the_models_or_is_refused(
    tmp_path, units, way
):  # bug 221
    for ends in itertools.product(units, repeat=4):
        with suppress(Refused):
            offline = joined(tmp_path, ends[:2], ends[2:], way, offline=True)
            try:
                assert offline == pytest.approx(joined(tmp_path, ends[:2], ends[2:], way)), ends
            except Refused as error:
                pytest.fail(f"{ends}: {error}")


@pytest.mark.parametrize(("name", "kind"), [("p", "parameter"), ("u", "input")])
def test_offline_a_ratio_is_not_taken_for_a_percentage(tmp_path, name, kind):  # bug 221
    assert imported(tmp_path, part("a", name, kind, "1", 0.5), model("a"), offline=True)
    with pytest.raises(Refused, match='in "%"'):
        imported(tmp_path, part("a", name, kind, "1", 0.5), model("a", "%"), offline=True)


@pytest.mark.parametrize("written", ["Real", "Integer"])
@pytest.mark.parametrize(("stated", "own"), [("degC", "V"), ("hp", "W"), ("degC", "K")])
def test_a_plain_number_on_a_connector_in_another_unit_is_refused(tmp_path, stated, own, written):  # bug 217
    valued = part("a", "p", "parameter", stated, 20).replace("Real value", f"{written} value")
    with pytest.raises(Refused, match="depends on which counts"):
        imported(tmp_path, valued, model("a", own))


@pytest.mark.parametrize(("stated", "own"), [("N*m", "N.m"), ("-", "V"), ("rpm", "1/min"), ("KM/H", "km/h")])
def test_a_connector_may_spell_its_models_unit_otherwise(tmp_path, stated, own):  # bug 217
    plan = imported(tmp_path, part("a", "p", "parameter", stated, 20), model("a", own))
    assert unit(plan, "a").parameters == {"p": 20}


def test_a_connectors_odd_unit_does_no_harm_between_two_known_ones(tmp_path):  # bug 217
    assert joined(tmp_path, ("hp", "hp"), ("kW", "W")) == (1000, 0)


def test_a_broker_holds_an_offline_import_against_its_models(lab):  # bug 221
    lab.fmu("a", [var("y", 2, "output", attrs='unit="N"')], get="R[2] = 80;", supplier="acme")
    lab.fmu("b", [U, Y], get="R[2] = R[1];", supplier="acme")
    lab.up()
    joined(lab.folder, ("daN", "daN"), ("N", ""), offline=True)
    assert lab.columns(lab.submit("car.toml"))["b.y"][-1] == 8


@pytest.mark.parametrize("offline", [False, True])
@pytest.mark.parametrize("stated", ['<Real unit="K"/>', "<Real/>"])
def test_a_value_for_an_input_becomes_a_constant_that_states_its_unit(tmp_path, stated, offline):
    valued = part("a", "u", "input", "K", 300).replace('<Real unit="K"/>', stated)
    plan = imported(tmp_path, valued, model("a", "K"), offline=offline)
    assert (floats(plan.tables[0].values), plan.connections[0].conversion or (1, 0)) == ([300], (1, 0))
