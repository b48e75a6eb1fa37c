"""A system gives the same values online and offline, for whole variables, elements and aliases (bug 2017)."""

import pytest
from msgspec.structs import replace
from support.scenario import floats, interface, unit

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.ssp.importer import import_ssp

SPACE = "http://ssp-standard.org/SSP1/SystemStructure"
PAIR = Variable("", shape=(2,), cells=2, unit="km/h", start=[0.0, 0.0])
SLOW = Variable("", unit="m/s")


def model(pair=lambda name, **more: [replace(PAIR, name=name, **more)]):
    return interface(
        "s/m",
        inputs=(
            *pair("demand"),
            replace(SLOW, name="v", alias_group=1),
            replace(SLOW, name="w", alias_group=1),
        ),
        outputs=(*pair("speed"), replace(SLOW, name="wish")),
        parameters=(*pair("limit", alias_group=2), *pair("cap", alias_group=2)),
    )


ARRAYS = model()
SCALARS = model(lambda name, **_: [Variable(f"{name}[{n}]", unit="km/h") for n in (1, 2)])


def port(name, kind, unit):
    return f'<Connector name="{name}" kind="{kind}"><Real unit="{unit}"/></Connector>'


def bindings(*values):
    """The later wins."""
    each = (
        f'<ParameterBinding><ParameterValues><ParameterSet xmlns="{SPACE}ParameterValues"><Parameters>'
        f'<Parameter name="{name}"><Real value="{value}" unit="{unit}"/></Parameter>'
        "</Parameters></ParameterSet></ParameterValues></ParameterBinding>"
        for name, value, unit in values
    )
    return f"<ParameterBindings>{''.join(each)}</ParameterBindings>"


def link(start, end, indices="", inside="", of='startElement="a"'):
    ends = f'{of} startConnector="{start}" endElement="b" endConnector="{end}"'
    return f"<Connection {ends} {indices}>{inside}</Connection>"


@pytest.fixture
def plan(tmp_path):
    def plan(is_online, ports="", links="", own="", model=ARRAYS):
        parts = (
            f'<Component name="{n}" source="m.fmu"><Connectors>{ports}</Connectors></Component>' for n in "ab"
        )
        (path := tmp_path / "car.ssd").write_text(
            f'<SystemStructureDescription xmlns="{SPACE}Description" version="2.0" name="car">'
            f'<System name="top">{own}<Elements>{"".join(parts)}</Elements>'
            f"<Connections>{links}</Connections></System></SystemStructureDescription>"
        )
        imported = import_ssp(path, [model] * is_online, supplier="s", step_s=1, stop_s=1, first_index=1)
        (tmp_path / "car.toml").write_text(imported.toml)
        return resolve(*load(tmp_path / "car.toml"), [model])

    return plan


@pytest.mark.parametrize("model", [ARRAYS, SCALARS])
@pytest.mark.parametrize("by_index", [False, True])
@pytest.mark.parametrize("is_online", [False, True])
def test_an_elements_connection_converts_its_unit(plan, model, by_index, is_online):
    fast, slow = ("", "") if is_online else ("km/h", "m/s")
    speed, demand = ("speed", "demand") if by_index else ("speed[2]", "demand[1]")
    ports = port(speed, "output", fast) + port(demand, "input", fast)
    ports += port("v", "input", slow) + port("wish", "output", slow)
    flip = '<LinearTransformation factor="-1"/>'
    links = link(speed, "v", 'startIndices="2"' * by_index, flip)
    links += link("wish", demand, 'endIndices="1"' * by_index, flip)
    factors = {c.target: c.conversion[0] for c in plan(is_online, ports, links, model=model).connections}
    assert factors == pytest.approx({"b.v": -1 / 3.6, "b.demand[1]": -3.6})


WHOLE, ELEMENT = ("b.limit", "1 2", "km/h"), ("b.limit[2]", 10, "m/s")


@pytest.mark.parametrize("is_online", [False, True])
@pytest.mark.parametrize(
    ("values", "wanted"), [([ELEMENT], [0, 36]), ([WHOLE, ELEMENT], [1, 36]), ([ELEMENT, WHOLE], [1, 2])]
)
def test_the_stronger_binding_of_an_element_wins(plan, is_online, values, wanted):
    assert unit(plan(is_online, own=bindings(*values)), "b").parameters == {"limit": pytest.approx(wanted)}


@pytest.mark.parametrize("weaker", [("b.cap[2]", 9, "km/h"), ("b.cap", "8 9", "km/h")])
def test_so_does_that_of_an_alias_which_is_refused_offline(plan, weaker):
    assert unit(plan(True, own=bindings(weaker, WHOLE)), "b").parameters == {"limit": [1, 2]}
    with pytest.raises(Refused, match=r"is part of|are one variable"):
        plan(False, own=bindings(weaker, WHOLE))


def test_a_weaker_binding_of_an_inputs_alias_feeds_nothing(plan):
    system = port("v", "input", "m/s"), "", bindings(("b.v", 1, "m/s"), ("b.w", 2, "m/s"))
    online = plan(True, *system)
    assert (online.connections, unit(online, "b").parameters) == ((), {"w": 2})
    with pytest.raises(Refused, match="would change nothing"):
        plan(False, *system)


def test_a_value_for_an_inputs_element_is_fed_unless_a_component_feeds_its_array(plan):
    value = bindings(("b.demand[2]", 10, "m/s"))
    assert floats(plan(True, own=value).tables[0].values) == pytest.approx([36])
    ports = port("speed", "output", "") + port("demand", "input", "")
    for is_online in False, True:
        assert [c.source for c in plan(is_online, ports, link("speed", "demand"), value).connections] == [
            "a.speed"
        ]


@pytest.mark.parametrize("is_online", [False, True])
def test_values_that_connections_carry_to_elements_meet_their_arrays_binding(plan, is_online):
    ports = port("demand[1]", "input", "km/h") + port("demand[2]", "input", "km/h")
    links = link("x", "demand[1]", of="") + link("x", "demand[2]", of="")
    own, values = (
        f"<Connectors>{port('x', 'input', 'km/h')}</Connectors>",
        [("b.demand", "1 2", ""), ("x", 5, "")],
    )
    assert unit(plan(is_online, ports, links, own + bindings(*values)), "b").parameters == {"demand": [5, 5]}
    with pytest.raises(Refused, match="but a connection gives it"):
        plan(is_online, ports, links, own + bindings(*values[::-1]))


@pytest.mark.parametrize("is_online", [False, True])
def test_an_arrays_value_for_a_model_of_scalars_is_not_left_out(plan, is_online):
    with pytest.raises(Refused, match=r"limit\[\d\]"):
        plan(is_online, own=bindings(WHOLE), model=SCALARS)


NO_ALIASES = pytest.mark.xfail(strict=True, raises=Refused, reason="bug 2071: offline, aliases are unknown")


@pytest.mark.parametrize("is_online", [True, pytest.param(False, marks=NO_ALIASES)])
def test_an_aliass_element_wins_over_its_array(plan, is_online):
    own = bindings(("a.limit", "1 2", "km/h"), ("a.cap[2]", 15, "km/h"))
    assert [list(each) for each in unit(plan(is_online, own=own), "a").parameters.values()] == [[1, 15]]
