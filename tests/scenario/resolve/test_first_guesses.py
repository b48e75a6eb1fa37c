"""A value that something else replaces is refused, or shown as the first guess that it is (bug 2021)."""

import pytest
from msgspec.structs import replace
from support.scenario import interface, unit, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.cases import Cases
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.settings import settings, varied
from convoy.scenario.resolve.unresolve import pinned

MODELS = [
    interface(
        "s/m",
        inputs=(
            Variable("u", alias_group=1, start=0.0),
            Variable("alias", alias_group=1, start=0.0),
            Variable("v", shape=(2,), cells=2, start=[1.0, 1.0]),
        ),
        outputs=(Variable("y"),),
        parameters=(Variable("k", tunable=True),),
    )
]
TABLE = '[tables.t]\nfile = "t.csv"\n' + wire("t.x", "a.u")
EVENT = '[[events]]\ninput = "a.u"\nat = 0\nset = 5\n'


@pytest.fixture
def plans(tmp_path):
    def plans(more, grid="", parameters=""):
        """As a broker resolves a batch: most cases by a short cut."""
        (tmp_path / "t.csv").write_text("time,x\n0,20\n9,30\n")
        (path := tmp_path / "night.toml").write_text(
            f'step = 1\nstop = 2\nconstants.c = 20\nunits.b.model = "s/m"\nunits.a.model = "s/m"\n'
            f"units.a.parameters = {{ {parameters} }}\n{more}\n" + f"[sweep.grid]\n{grid}" * bool(grid)
        )
        cases = Cases(lambda scenario: (resolve(scenario, MODELS), MODELS))
        return [cases.plan(each, (), lambda each=each: each)[0] for each in load(path)]

    return plans


@pytest.mark.parametrize(
    ("more", "grid", "advice"),
    [
        (wire("constants.c", "a.u"), "a.u = [20, 60]", "sweep constants.c in its place"),
        (wire("constants.c", "a.u"), "a.alias = [20, 60]", "sweep constants.c in its place"),
        (wire("constants.c", "a.k"), "a.k = [20, 60]", "sweep constants.c in its place"),
        (wire("constants.c", "a.v[2]"), '"a.v[2]" = [20, 60]', "sweep constants.c in its place"),
        (wire("constants.c", "a.v[2]"), "a.v = [[1, 1], [1, 60]]", "sweep constants.c in its place"),
        (TABLE, "a.u = [20, 60]", "sweep t.file"),
        (wire("b.y", "a.u"), "a.u = [20, 60]", "sweep a parameter of b"),
        (EVENT, "a.u = [20, 60]", "remove that event"),
        (
            EVENT + "until = 1\n" + EVENT.replace("at = 0", "at = 1"),
            "a.u = [20, 60]",
            "remove that event",
        ),  # 2324
        (EVENT + "until = 2\n" + wire("constants.c", "a.u"), "constants.c = [20, 60]", "reaches no input"),
        (EVENT + wire("constants.c", "a.u"), "constants.c = [20, 60]", "reaches no input"),
        (wire("constants.c", "a.u", "factor = 0"), "constants.c = [20, 60]", "reaches no input"),
        (EVENT + TABLE, 't.file = ["t.csv"]', "no column reaches"),
    ],
)
def test_a_sweep_that_can_have_no_effect_is_refused(plans, more, grid, advice):
    with pytest.raises(Refused, match=f"would change nothing.*{advice}"):
        plans(more, grid)


def test_so_is_a_parameter_that_differs_from_what_feeds_it(plans):
    with pytest.raises(Refused, match=r"set constants\.c = 60"):
        plans(wire("constants.c", "a.u"), parameters="u = 60")
    with pytest.raises(Refused, match=r"t\.x feeds it; remove the value"):
        plans(TABLE, parameters="alias = 60")
    assert plans(TABLE + "factor = 3", parameters="u = 60")


def test_what_can_have_an_effect_stays(plans):
    assert plans(wire("constants.c", "a.v[2]"), "a.v = [[5, 1], [6, 0]]")
    assert plans(wire("constants.c", "a.v[2]"), '"a.v[1]" = [5, 6]', "v = [7, 8]")
    assert plans(wire("b.y", "a.u"), parameters="u = 400")
    assert plans(EVENT + "until = 1", "a.u = [20, 60]")


def test_a_loops_swept_first_guess_is_not_shown_as_the_inputs_value(plans):
    found = plans(wire("b.y", "a.u") + wire("a.y", "b.u"), "a.alias = [20, 60]")
    assert varied(list(map(settings, found))) == ["a.alias (connected: first guess)"]


def test_a_stored_run_with_such_a_value_is_still_repeated(plans):
    stored = pinned(*plans(wire("constants.c", "a.u")))
    stored.units["a"] = replace(stored.units["a"], parameters={"u": 60.0})
    assert unit(resolve(stored, MODELS), "a").parameters == {"u": 60}
