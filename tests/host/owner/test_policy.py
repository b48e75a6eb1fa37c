"""Specs that a broken or dishonest broker might send."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs

from convoy.errors import Refused
from convoy.host.owner import policy
from convoy.host.owner.config import Rules
from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.model.interface import Interface, Variable
from convoy.scenario.model.plan import Feed, GroupSpec, Override, UnitSpec
from convoy.scenario.resolve.resolver import resolve
from convoy.wire.messages.access_policy import Terms

PARAMETERS = (
    Variable("soc0", minimum=0, maximum=1),
    Variable("count", "Int8"),
    Variable("on", "Boolean"),
    Variable("gains", shape=(2,), cells=2),
    Variable("label", "String", cells=33),
    Variable("labels", "String", shape=(2,), cells=66),
    Variable("mode", "Enumeration", items=(("eco", 3),)),
    Variable("blob", "Binary", cells=33),
)
CELLS = Interface(
    *("voltcell", "cells", "0" * 64, "platform", "3.0"),
    inputs=(Variable("current"), Variable("gear", "Int32"), Variable("program", "Enumeration")),
    outputs=(Variable("voltage"), Variable("state", "Int32")),
    parameters=PARAMETERS,
)
UNIT = UnitSpec("pack", "cells", CELLS.sha256, "platform", {}, (Feed("current", 0),), ("voltage", "state"))
NO_POLICY = Terms()


def check(rules=NO_POLICY, group=None, **changes):
    spec = GroupSpec(0.01, (structs.replace(UNIT, **changes),), 1, 2)
    spec = structs.replace(spec, **group or {})
    policy.check(spec, [CELLS] * len(spec.units), {"cells": Rules((rules,))})
    return True


def test_a_run_has_no_more_room_for_a_text_signal_than_its_owner_now_allows():
    talker = structs.replace(CELLS, outputs=(*CELLS.outputs, Variable("mode", "String", cells=33)))

    def check_room(text_cells, outputs, output_cells):
        unit = structs.replace(UNIT, outputs=outputs, text_cells=text_cells)
        policy.check(GroupSpec(0.01, (unit,), 1, output_cells), [talker], {"cells": Rules((NO_POLICY,))})

    check_room(9, ("mode",), 9)
    check_room(129, ("voltage",), 1)
    with pytest.raises(Refused, match="`text_bytes` is lower"):
        check_room(129, ("mode",), 129)
    with pytest.raises(Refused, match="malformed"):
        check_room(1 << 30, ("voltage",), 1)


def test_what_the_broker_resolves_is_accepted():
    values = {
        "soc0": 1,
        "count": -128,
        "on": 1,
        "gains": [1, 2.5],
        "label": "a.b",
        "mode": "eco",
        "blob": "00ff",
    }
    units = {name: Unit("voltcell/cells", values) for name in "ab"}
    wires = [Wire("a.voltage", "b.current", delay_steps=3), Wire("b.state", "a.gear")]
    (group,) = resolve(
        Scenario(name="run", origin="run.toml", step_s=0.01, stop_s=1, units=units, connections=wires),
        [CELLS],
    ).groups
    assert check(Terms(binaries=("bl*",)), structs.asdict(group.spec))
    with pytest.raises(Refused, match="has not listed it in `binaries`"):
        check(group=structs.asdict(group.spec))


@pytest.mark.parametrize(
    "parameters",
    [
        *({"soc0": value} for value in (1.5, -0.1, float("nan"), "0.5", True, None, [0.5], {}, 1)),
        *({"count": value} for value in (128, 1.0, True)),
        *({"gains": value} for value in ([1.0], [1.0, 2.0, 3.0], [1.0, 2], [[1.0], [2.0]], 1.0)),
        *({"label": value} for value in ("a\0b", b"bytes", "x" * (2 << 20))),
        *({"mode": value} for value in (4, "eco", [3])),
        {"on": 1},
        {"blob": "00ff"},
        {"cell.r0": 1.0},
        {"voltage": 1.0},
    ],
    ids=lambda parameters: repr(parameters)[:40],
)
def test_a_parameter_must_be_published_and_of_its_type_and_range(parameters):
    with pytest.raises(Refused, match="pack"):
        check(parameters=parameters)


@pytest.mark.parametrize("text", ["/srv/secret", "../secret", "..", "a/b", "C:\\secret", "file:///srv"])
def test_text_names_no_path_unless_the_owner_allows_it(text):
    for parameters in ({"label": text}, {"labels": ["plain", text]}):
        with pytest.raises(Refused, match="could name a file"):
            check(parameters=parameters)
        assert check(Terms(paths=("label*",)), parameters=parameters)


@pytest.mark.parametrize(
    "changes",
    [
        {"name": "../pack"},
        {"name": ""},
        {"outputs": ("voltage", "internal")},
        {"outputs": ("voltage", "soc0")},
        {"outputs": ("voltage", "voltage")},
        {"outputs": ("voltage",)},
        {"feeds": (Feed("soc0", 0),)},
        {"feeds": (Feed("current", 0), Feed("current", 0))},
        {"feeds": (Feed("current", 1),)},
        {"feeds": (Feed("current", -1),)},
        {"stride": 0},
        {"feeds": (Feed("current", 0, inside=True, delay_steps=0),)},
        {"feeds": (Feed("current", 0, inside=True, cell_type="Int32"),)},
        {"feeds": (Feed("gear", 1, inside=True, average=True),), "stride": 2},
        {"feeds": (Feed("gear", 0, overrides=(Override(0, 1, 0, 1, adds=True),)),)},
        {"feeds": (Feed("current", 0, overrides=(Override(0, 1, 1, 1.0, adds=False),)),)},
        {"feeds": (Feed("current", 1, inside=True),)},
        {"feeds": (Feed("current", 2, inside=True),)},
        {"feeds": (Feed("current", 0, inside=True, sample_steps=0),)},
        {"feeds": (Feed("current", 0, inside=True, delay_steps=1 << 40),)},
        {"feeds": (Feed("gear", 0, conversion=(2.0, 0.0)),)},
        {"group": {"step_s": 0.0}},
        {"group": {"step_s": float("inf")}},
        {"group": {"input_cells": 1 << 40}},
        {"group": {"units": (UNIT, UNIT), "output_cells": 4}},
    ],
    ids=lambda changes: repr(changes)[:70],
)
def test_a_spec_must_agree_with_the_published_interface(changes):
    with pytest.raises(Refused):
        check(**changes)


VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(max_size=4) | st.binary(max_size=4),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text(max_size=2), inner, max_size=2),
    max_leaves=4,
)


@settings(derandomize=True, max_examples=400, deadline=None)
@given(variable=st.sampled_from(PARAMETERS), value=VALUES)
def test_any_value_is_refused_in_words_or_has_the_right_type(variable, value):
    try:
        check(parameters={variable.name: value})
    except Refused as error:
        assert str(error).isprintable()
    else:
        wanted = {"Float64": float, "Boolean": bool, "String": str, "Binary": bytes}.get(variable.type, int)
        assert {type(each) for each in (value if variable.shape else [value])} == {wanted}


def test_brackets_in_a_pattern_are_plain_text():
    variables = [Variable(name) for name in ("x[1]", "x1", "cell[2].r0", "cell[2].c1")]
    chosen = Terms(parameters=("x[1]", "cell[*].r0")).published(variables)
    assert [variable.name for variable in chosen] == ["x[1]", "cell[2].r0"]


def test_an_integer_may_feed_an_enumeration_inside_a_group_and_a_float_may_not():
    assert check(feeds=(Feed("program", 1, inside=True),))
    with pytest.raises(Refused, match="malformed"):
        check(feeds=(Feed("program", 0, inside=True),))
