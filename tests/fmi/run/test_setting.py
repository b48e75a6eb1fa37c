"""All that FMI lets an importer set."""

import pytest
from support.fmi import interface
from support.tiny import CLOCK, U, Y, var

from convoy.errors import Refused
from convoy.scenario.resolve import resolver, unresolve
from convoy.wire.messages.access_policy import Terms, narrowed

BEFORE_INITIALISING = "if (m->mode != INSTANTIATED) return ERROR"


@pytest.mark.parametrize("version", [2, 3])
def test_states_and_outputs_take_start_values(lab, version):
    variables = [
        var("soc", 2, "output", start=1, initial="exact"),
        var("x", 3, "local", start=1, initial="approx"),
        var("computed", 4, "output"),
    ]
    lab.model("m", variables, version, set=BEFORE_INITIALISING, step="V[4] = V[3]")
    columns = lab.run({"a": "m\nparameters = { soc = 0.2, x = 7 }"})
    assert (columns["a.soc"][0], columns["a.computed"][-1]) == (0.2, 7)
    with pytest.raises(Refused, match="is an output of a, not a parameter"):
        lab.plan({"a": "m\nparameters = { computed = 1 }"})


def test_an_owner_publishes_no_inner_name_unasked(lab):
    variables = [
        var("soc", 2, "output", start=1, initial="exact"),
        var("x", 3, "local", start=1, initial="exact"),
        var("n", 4, "structuralParameter", "UInt64", start=1),
        var("u", 1, "input", inside='<Dimension valueReference="4"/>'),
    ]
    whole = interface(lab.model("m", variables), "s")

    def published(**terms):
        return [each.name for each in narrowed(whole, [Terms(("*",), **terms)]).parameters]

    assert published() == published(parameters=("*",)) == ["soc", "n"]
    assert published(parameters=("x",)) == ["x"]
    assert published(outputs=()) == ["n"]
    closed = narrowed(whole, [Terms(("*",), parameters=())])
    assert (closed.inputs[0].sized_by, len(closed.outputs)) == (("",), 1)


@pytest.mark.parametrize("version", [2, 3])
def test_an_input_takes_a_start_value(lab, version):
    lab.model("m", [U, Y], version, set="if (m->mode == INSTANTIATED) return ERROR", get="V[2] = V[1]")
    assert set(lab.run({"a": "m\nparameters = { u = 3 }"})["a.y"]) == {3}


@pytest.mark.parametrize(("version", "events"), [(2, False), (3, False), (3, True)])
def test_a_tunable_parameter_is_set_when_it_changes(lab, version, events):
    lab.model("lever", [Y], step="V[2] = t > 0.45")
    variables = [
        var("gain", 3, "parameter", variability="tunable"),
        var("k", 4, "parameter"),
        Y,
        *[CLOCK] * events,
    ]
    hook = f"if (m->mode != INITIALISING) V[2] += m->mode == {'EVENTS' if events else 'STEPPING'} ? 1 : 100"
    lab.model("m", variables, version, 'hasEventMode="true"' * events, set=hook)
    assert lab.run({"a": "lever", "b": "m"}, [("a.y", "b.gain")])["b.y"] == [0] * 7 + [1] * 4
    with pytest.raises(Refused, match="is a parameter of b, not an input"):
        lab.plan({"a": "lever", "b": "m"}, [("a.y", "b.k")])


def sized(lab):
    """Its arrays are the values from their reference on."""
    size = '<Dimension valueReference="1"/>'
    variables = [var("n", 1, "structuralParameter", "UInt64", start=1, max=9_000_000)]
    variables += [var(name, ref, kind, inside=size) for name, ref, kind in ARRAYS]
    step = "for (int i = 0; i < V[1]; i++) V[20 + i] = V[4 + i] + V[10 + i]"
    lab.model(
        "m", variables, new="V[1] = 1", set="if (ref == 1 && m->mode != CONFIGURING) return ERROR", step=step
    )


ARRAYS = [("table", 4, "parameter"), ("u", 10, "input"), ("y", 20, "output")]


def test_a_structural_parameter_sizes_inputs_outputs_and_parameters(lab):
    sized(lab)
    units = {
        "a": "m\nparameters = { table = [1, 2, 3], n = 3 }",
        "b": "m\nparameters = { n = 3, table = [5, 5, 5] }",
    }
    assert lab.run(units, [("a.y", "b.u")], checked=False)["b.y"][-1] == [6, 7, 8]


@pytest.mark.parametrize(
    ("parameters", "words"),
    [
        ("n = 2, table = [1]", "list of 2 values"),
        ("n = 2", "same type and shape"),
        ("n = 9000000", "smaller size"),
    ],
)
def test_sizes_that_do_not_fit_are_refused(lab, parameters, words):
    sized(lab)
    with pytest.raises(Refused, match=words):
        lab.plan({"a": f"m\nparameters = {{ {parameters} }}", "b": "m"}, [("a.y", "b.u")])


@pytest.mark.parametrize(
    ("text", "typed", "value"),
    [
        ("3000 1/min", "", 100),
        ("4 pace", "", 2),
        ("6 half knots", "", 1.5),
        ("12 warm", "", 1),
        ("12 warm", 'relativeQuantity="true"', 6),
        ("36 km/h", "", 36 * (1 / 3.6)),
    ],
)
def test_a_value_may_be_in_one_of_its_models_display_units(lab, text, typed, value):
    units = """<UnitDefinitions><Unit name="m/s"><BaseUnit m="1" s="-1"/>
        <DisplayUnit name="1/min" factor="30"/><DisplayUnit name="half knots" factor="4"/>
        <DisplayUnit name="pace" factor="8" inverse="true"/><DisplayUnit name="warm" factor="2" offset="10"/>
        <DisplayUnit name="km/h" factor="3.60001"/></Unit></UnitDefinitions>"""
    lab.model("m", [var("p", 3, "parameter", typed=f'unit="m/s" {typed}')], definitions=units)
    plan = lab.plan({"a": f'm\nparameters = {{ p = "{text}" }}'})
    assert plan.groups[0].spec.units[0].parameters == {"p": value}


@pytest.mark.parametrize("version", [2, 3])
def test_a_unit_takes_a_start_time_and_a_tolerance(lab, version):
    experiment = '<DefaultExperiment startTime="100"/>'
    model = lab.model(
        "m", [Y], version, definitions=experiment, setup="V[2] = start + tolerance", step="V[2] = t"
    )
    units = {"a": "m\nstart = 100\ntolerance = 0.5"}
    assert lab.run(units)["a.y"][:3] == [100.5, 100, 100.1]
    plan = lab.plan(units)
    assert not plan.stated.remarks
    assert resolver.resolve(unresolve.pinned(plan), [interface(model, "s")]) == plan
    with pytest.raises(Refused, match=r"units.a: tolerance"):
        lab.plan({"a": "m\ntolerance = 0"})
