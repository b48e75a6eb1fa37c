"""Connections and values for elements and rows of arrays, from scenario files and from SSP."""

import pytest
from msgspec.structs import replace
from scenario.ssp.test_ssp import bound, connection, connectors, package, real, ssd, ssv, system
from support.fmi import interface, values_of
from support.tiny import Lab, var

from convoy.errors import Refused
from convoy.host.owner import policy
from convoy.host.owner.config import Rules
from convoy.reference import plain_loop
from convoy.scenario.read import file
from convoy.scenario.resolve import resolver
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.ssp.importer import import_ssp


def sized(*sizes):
    return "".join(f'<Dimension start="{size}"/>' for size in sizes)


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    """`grid` counts up from 11 to 23. `echo` shows its input and its parameter."""
    lab = Lab(tmp_path_factory.mktemp("parts"))
    cells = "for (int i = 0; i < 6; i++) V[1 + i] = 11 + i / 3 * 10 + i % 3"
    lab.model("grid", [var("y", 1, "output", inside=sized(2, 3))], get=cells)
    echo = [
        var("u", 1, "input", inside=sized(3), start="7 8 9"),
        var("y", 10, "output", inside=sized(5)),
        var("k", 7, "parameter", inside=sized(2), start="1 2", unit="K"),
    ]
    start = "V[1] = 7, V[2] = 8, V[3] = 9, V[7] = 1, V[8] = 2"
    lab.model("echo", echo, new=start, get="memcpy(V + 10, V + 1, 24), memcpy(V + 13, V + 7, 16)")
    return lab


def interfaces(lab):
    return [interface(model, "s") for model in lab.models.values()]


def last_row(lab, plan):
    for group in plan.groups:
        offered = [interface(lab.models[unit.model], "s") for unit in group.spec.units]
        policy.check(group.spec, offered, dict.fromkeys(lab.models, Rules(terms=())))
    assert resolver.resolve(pinned(plan), interfaces(lab)).groups == plan.groups
    return values_of(plan, plain_loop.run(plan, {model.sha256: model for model in lab.models.values()}))[-1]


@pytest.mark.parametrize(
    ("wires", "more", "expected"),
    [
        ([("g.y[2,3]", "e.u[1]"), ("g.y[1, 2]", "e.u[03]")], "", [23, 8, 12]),
        ([("g.y[2]", "e.u")], "", [21, 22, 23]),
        ([("g.y[1,1]", "e.u[2]")], "parameters.u = [4, 5, 6]", [4, 11, 6]),
        ([("constants.c", "e.u[2]")], 'parameters."u[3]" = 1', [7, 5, 1]),
        ([("e.y[1]", "e.u[2]"), ("e.y[2]", "e.u[3]"), ("g.y[2,1]", "e.u[1]")], "", [21, 21, 21]),
    ],
)
def test_parts_are_connected_and_the_rest_keeps_its_value(lab, wires, more, expected):
    plan = lab.plan({"g": "grid", "e": f"echo\n{more}"}, wires, more='keep = ["e.y"]\n[constants]\nc = 5')
    assert list(last_row(lab, plan)["e.y"][:3]) == expected


@pytest.mark.parametrize(
    ("values", "expected"),
    [('"k[2]" = "1 degC"', [1, 274.15]), ('"k[1]" = 5, k = ["3 K", "4 K"]', [5, 4])],
)
def test_an_element_of_a_parameter_is_set(lab, values, expected):
    assert list(last_row(lab, lab.plan({"e": f"echo\nparameters = {{{values}}}"}))["e.y"][3:]) == expected


def test_a_sheet_of_cases_sets_an_element(lab):
    (lab.folder / "cases.csv").write_text("name,e.k[2],e.k[1] [degC]\ncold,5,0\n")
    plan = lab.plan({"e": "echo"}, more='[sweep]\ncases = "cases.csv"\nunits = "inputs"')
    assert list(last_row(lab, plan)["e.y"][3:]) == [273.15, 5]


@pytest.mark.parametrize(
    ("wires", "message"),
    [
        ([("g.y[0,1]", "e.u[1]")], "has 2 x 3 elements, counted from 1"),
        ([("g.y[1,1]", "e.u[4]")], "there is no u.4."),
        ([("g.y[1]", "e.u[1]")], "the same type and shape"),
        ([("g.y[1,1]", "e.u[1]"), ("g.y[1]", "e.u")], "e.u.1. is wired twice"),
        ([("g.y[1,1]", "e.u[1]"), ("g.y[1,2]", "e.u[01]")], "e.u.1. is wired twice"),
    ],
)
def test_a_wrong_part_is_refused(lab, wires, message):
    with pytest.raises(Refused, match=message):
        lab.plan({"g": "grid", "e": "echo"}, wires)


@pytest.mark.parametrize("change", [{"index": (4,)}, {"index": (2,)}, {"cell": 5}, {"index": (), "cell": 3}])
def test_a_host_refuses_a_part_that_does_not_fit(lab, change):
    spec = lab.plan({"e": "echo"}, [("e.y[1]", "e.u[1]"), ("e.y[2]", "e.u[2]")]).groups[0].spec
    first, second = spec.units[0].feeds
    feeds = (replace(first, **change), *[second] * (change.get("index") != ()))
    with pytest.raises(Refused):
        spec = replace(spec, units=(replace(spec.units[0], feeds=feeds),))
        policy.check(spec, [interface(lab.models["echo"], "s")], {"echo": Rules(terms=())})


GRID = f'<Component name="g" source="grid.fmu">{connectors(y="output")}</Component>'
ECHO = '<Component name="e" source="echo.fmu">' + connectors(u="input", k="parameter") + "%s</Component>"


def link(start, end, start_indices="", end_indices="", inside=""):
    return connection(start, end, inside, f'startIndices="{start_indices}" endIndices="{end_indices}"')


def imported(lab, text, **options):
    (lab.folder / "s.ssd").write_text(ssd(text))
    toml = import_ssp(lab.folder / "s.ssd", interfaces(lab), step_s=1, **options).toml
    (lab.folder / "s.toml").write_text(toml)
    return last_row(lab, resolver.resolve(file.load(lab.folder / "s.toml")[0], interfaces(lab)))


@pytest.mark.parametrize(
    ("links", "options", "expected"),
    [
        (link("g.y", "e.u", "1 0", "1"), {}, [7, 21, 9]),
        (link("e.u", "g.y", "3", "1 1"), {}, [7, 8, 11]),
        (link("g.y", "e.u", "1 1", "1"), {"first_index": 0}, [7, 22, 9]),
        (link("g.y", "e.u", "2 1", "1", '<LinearTransformation factor="2"/>'), {}, [42, 8, 9]),
    ],
)
def test_ssp_indices_count_as_the_system_shows(lab, links, options, expected):
    assert list(imported(lab, system(GRID + ECHO % "", links), **options)["e.y"][:3]) == expected


@pytest.mark.parametrize(
    ("links", "message"),
    [
        (link("g.y", "e.u", "1 1", "1"), "give --first-index"),
        (link("g.y", "e.u", "0 0", "3"), "is no index of"),
        (link("g.y", "e.u", "0") + link("g.y", "e.u", "0 0", "1"), "wired twice"),
    ],
)
def test_ssp_indices_that_are_unclear_are_refused(lab, links, message):
    with pytest.raises(Refused, match=message):
        imported(lab, system(GRID + ECHO % "", links))


def test_ssp_parts_pass_through_the_connectors_of_systems(lab):
    """The inner system has an array of its own, with a value, of which two elements are fed."""
    own = connectors(bus="input", gains="parameter") + bound(
        {"bus": real("4 5 6"), "gains": real("30 40 50")}
    )
    inner = system(ECHO % "", link("bus", "e.u") + link("gains", "e.k", "2", "0"), own, "inner")
    source = system(GRID, link("g.y", "row", "1"), connectors(row="output"), "source")
    links = link("source.row", "inner.bus", "2", "0") + link("source.row", "inner.bus", "0", "2")
    row = imported(lab, system(inner + source, links))
    assert list(row["inner_e.y"]) == [23, 5, 21, 50, 2]


def test_ssp_values_may_lie_inside_a_component(lab):
    (lab.folder / "echo.fmu").write_bytes(package({"extra/cold.ssv": ssv({"k": real("5 6")})}))
    binding = bound(attributes='source="extra/cold.ssv" sourceBase="component"')
    assert list(imported(lab, system(ECHO % binding))["e.y"][3:]) == [5, 6]


@pytest.mark.parametrize("start", ["7 8", "7 8 9 10"])
@pytest.mark.parametrize(
    ("wires", "more"), [([("constants.c", "e.u[3]")], ""), ([], 'parameters."u[3]" = 1')]
)
def test_start_values_that_do_not_fit_their_array_count_as_none(tmp_path, start, wires, more):
    lab = Lab(tmp_path)
    lab.model("echo", [var("u", 1, "input", inside=sized(3), start=start), var("y", 10, "output")])
    with pytest.raises(Refused, match="has no start value"):
        lab.plan({"e": f"echo\n{more}"}, wires, more="[constants]\nc = 5")


def test_an_empty_array_closes_no_loop(tmp_path):
    """A master cannot scout a loop in which some group reads nothing."""
    lab, length = Lab(tmp_path), '<Dimension valueReference="9"/>'
    arrays = [var("u", 1, "input", inside=length), var("y", 10, "output", inside=length)]
    lab.model("m", [var("n", 9, "structuralParameter", "UInt64", start=1), *arrays, var("z", 20, "output")])
    for size, stages in (1, {0}), (0, {0, 1}):
        plan = lab.plan(dict.fromkeys("ab", f"m\nparameters.n = {size}"), [("a.y", "b.u"), ("b.y", "a.u")])
        assert {group.stage for group in plan.groups} == stages
        assert last_row(lab, plan)["b.z"] == 0
