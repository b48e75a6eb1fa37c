"""A model's parameter values stay on its host unless `values` lists them, and scenarios work without them."""

import struct

import msgspec
import pytest
from msgspec.structs import replace
from support.fmi import interface, values_of
from support.scenario import wire
from support.tiny import Lab, var

from convoy.errors import Refused
from convoy.host.owner import policy
from convoy.host.owner.config import Rules
from convoy.reference import plain_loop
from convoy.scenario.model.interface import Variable
from convoy.scenario.read import file
from convoy.scenario.resolve import resolver
from convoy.scenario.resolve.unresolve import pinned
from convoy.wire.messages.access_policy import Terms, narrowed

CLOSED = Terms(customers=("*",))
SECRETS = 0.0137, 41.5, 42.5, 43.5


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("private"))
    three, tunable = '<Dimension start="3"/>', {"variability": "tunable"}
    variables = [
        var("r", 1, "parameter", start="0.0137", unit="K", **tunable),
        var("cells", 2, "parameter", inside=three, start="41.5 42.5 43.5", **tunable),
        var("y", 10, "output", inside='<Dimension start="4"/>'),
    ]
    new = "V[1] = 0.0137, V[2] = 41.5, V[3] = 42.5, V[4] = 43.5"
    lab.model("pack", variables, new=new, get="memcpy(V + 10, V + 1, 32)")
    return lab


def whole(lab):
    return interface(lab.models["pack"], "s")


def leaks(published):
    return [each for each in SECRETS if struct.pack(">d", each) in msgspec.msgpack.encode(published)]


def test_names_and_units_are_published_but_no_value(lab):
    shown = narrowed(whole(lab), [CLOSED])
    assert leaks(whole(lab)) == [*SECRETS]
    assert not leaks(shown)
    assert [(v.name, v.unit) for v in shown.parameters] == [(v.name, v.unit) for v in whole(lab).parameters]
    assert narrowed(shown, [CLOSED]) == shown  # as a broker narrows it again


def test_nor_is_an_outputs_start_value(lab):
    model = replace(whole(lab), outputs=(Variable("soc", start=SECRETS[0]),), parameters=())
    assert leaks(model) and not leaks(narrowed(model, [CLOSED]))


def test_a_value_is_published_only_if_every_hosts_terms_list_it(lab):
    some, every = replace(CLOSED, values=("ce*",)), replace(CLOSED, values=("*",))
    assert leaks(narrowed(whole(lab), [some, every])) == [*SECRETS[1:]]
    assert not leaks(narrowed(whole(lab), [every, CLOSED]))
    assert CLOSED.is_within(some) and some.is_within(every) and not some.is_within(CLOSED)


USES = {
    "an element": 'parameters = { "cells[2]" = 5 }',
    "an event": '[[events]]\ninput = "a.r"\nat = 1\nadd = 1',
    "an element's event": 'parameters."cells[1]" = 5\n[[events]]\ninput = "a.cells[3]"\nat = 1\nadd = 1',
    "a connected element": "[constants]\nc = 5\n" + wire("constants.c", "a.cells[2]"),
    "both": 'parameters = { "cells[1]" = 4 }\n[constants]\nc = 5\n' + wire("constants.c", "a.cells[2]"),
}


@pytest.mark.parametrize("use", USES)
def test_a_scenario_gets_the_same_rows_and_its_plan_holds_no_value(lab, tmp_path, use):
    (path := tmp_path / "car.toml").write_text(
        f'step = 1\nstop = 2\n[units.a]\nmodel = "s/pack"\n{USES[use]}'
    )
    shown, [scenario] = narrowed(whole(lab), [CLOSED]), file.load(path)
    public, private = (resolver.resolve(scenario, [each]) for each in (whole(lab), shown))
    assert not leaks(private)
    assert resolver.resolve(pinned(private), [shown]) == private
    for offered in shown, whole(lab):  # its owner may publish the values while it runs
        policy.check(private.groups[0].spec, [offered], {"pack": Rules((CLOSED,))})
    models = {model.sha256: model for model in lab.models.values()}
    rows = [values_of(plan, plain_loop.run(plan, models)) for plan in (public, private)]
    assert rows[0] == rows[1]
    assert rows[1][-1]["a.y"][3] in (43.5, 44.5)


def test_an_element_is_left_open_only_where_it_has_a_start_value(lab, tmp_path):
    (path := tmp_path / "car.toml").write_text(
        f'step = 1\nstop = 2\n[units.a]\nmodel = "s/pack"\n{USES["an element"]}'
    )
    [scenario], model = file.load(path), whole(lab)
    spec = resolver.resolve(scenario, [narrowed(model, [CLOSED])]).groups[0].spec
    short = replace(
        model, parameters=tuple(replace(v, start=[1.0]) if v.shape else v for v in model.parameters)
    )
    with pytest.raises(Refused, match="has no start value for its other elements"):
        resolver.resolve(scenario, [narrowed(short, [CLOSED])])
    with pytest.raises(Refused, match="must be a number"):
        policy.check(spec, [narrowed(short, [CLOSED])], {"pack": Rules((CLOSED,))})
