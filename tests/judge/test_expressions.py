"""Expressions in checks and figures, limits of figures, and the unit in which a limit is shown."""

import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.client import encode, plan_of, status_of, variable
from support.scenario import plans, refusal, vehicle

from convoy.client.reports.report_page import page
from convoy.client.reports.verdict import run_report
from convoy.errors import Refused
from convoy.judge import evaluation
from convoy.judge.notes import Notes
from convoy.scenario.model.rules import Check, Figure, Rules
from convoy.scenario.resolve import checks
from convoy.wire.formats.blocks import pack, unpack
from convoy.wire.messages.verdicts import Case

SIGNALS = {
    "x": (None, [1.0, 2.0, 0.0, -4.0, 8.0, 3.0]),
    "y": (None, [2.0, -1.0, 0.0, 5.0, 0.5, 3.0]),
    "v": ("V", [400.0] * 6),
    "i": ("mA", [0.0, 1000.0, 2000.0, 3000.0, 4000.0, 5000.0]),
    "speed": ("rpm", [60.0] * 6),
    "torque": ("N.m", [10.0] * 6),
    "T": ("degC", [20.0, 30.0, 40.0, 50.0, 40.0, 30.0]),
    "K": ("K", [300.0, 310.0, 316.15, 310.0, 300.0, 300.0]),
    "soc": ("%", [80.0] * 6),
    "wear": ("wears", [2.0] * 6),
    "der(x)": (None, [7.0] * 6),
}
OUTPUTS = [variable(name, unit=unit) for name, (unit, _) in SIGNALS.items()]
OUTPUTS += [variable("gear", "Int8"), variable("cells", shape=(2,), unit="V")]
ROWS = [[*(values[k] for _, values in SIGNALS.values()), k - 1, [3.0, 3.0 + k]] for k in range(6)]
PLAN = plan_of(OUTPUTS, 5, step_s=1.0)


@pytest.fixture(autouse=True, scope="module")
def short_chunks():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(evaluation, "CHUNK_ROWS", 2)
        yield


def report(rule, state="finished", last_step=5):
    data = pack(0, 6, PLAN.row_cells, b"".join(b"".join(map(encode, OUTPUTS, row)) for row in ROWS))
    rules = Rules({"n": rule}, {}) if isinstance(rule, Check) else Rules({}, {"n": rule})
    checks.resolve(PLAN, rules)
    case = Case("b-1", last_step, rules, plots=True)
    found = evaluation.judge(case, PLAN, lambda _, only: [(0, 6, unpack(data, only).rows)], Notes())
    return run_report(status_of(state=state, saved_step=last_step), found, ())


def figure(expression, take="max", **more):
    (found,) = report(Figure(expression=expression, take=take, **more)).figures
    return found.value, found.unit


def trees():
    """Each is a text, and a function of one row's x and y that means the same."""
    leaves = st.sampled_from([("u.x", lambda x, y: x), ("u.y", lambda x, y: y), ("0.3", lambda x, y: 0.3)])
    forms = {
        "({} + {})": lambda a, b: a + b,
        "({} - -{})": lambda a, b: a + b,
        "({} * {})": lambda a, b: a * b,
        "({} / (abs({}) + 1))": lambda a, b: a / (abs(b) + 1),
        "min({}, {} ** 2)": lambda a, b: min(a, b * b),
        "max(sqrt(abs({})), {})": lambda a, b: max(math.sqrt(abs(a)), b),
        "({} <= {})": lambda a, b: float(a <= b),
    }

    def joined(form, a, b):
        return form.format(a[0], f"({b[0]})"), lambda x, y: forms[form](a[1](x, y), b[1](x, y))

    return st.recursive(leaves, lambda t: st.builds(joined, st.sampled_from([*forms]), t, t), max_leaves=6)


@settings(max_examples=60, derandomize=True, deadline=None)
@given(trees())
def test_an_expression_gives_what_plain_python_does_row_by_row(tree):
    text, function = tree
    values = [function(x, y) + x for x, y, *_ in ROWS]
    assert [figure(f"{text} + u.x", take)[0] for take in ("min", "max")] == [min(values), max(values)]


@pytest.mark.parametrize(
    ("expression", "more", "value", "unit"),
    [
        ("u.v * u.i", {}, 2000, "W"),
        ("u.v * u.i", {"take": "integral"}, 5000, "J"),
        ("u.v * max(u.i - '1 A', 0)", {"take": "integral", "unit": "Wh"}, 3200 / 3600, "Wh"),
        ("u.speed * u.torque", {"unit": "kW"}, math.tau / 100, "kW"),
        ("u.speed / '1 rpm' * u.x", {}, 480, None),
        ("max(u.T, u.K)", {"unit": "degC"}, 50, "degC"),
        ("u.K - u.T", {}, 6.85, "K"),
        ("u.T > '35 degC'", {"take": "integral"}, 3, "s"),
        ("max(u.cells) - min(u.cells)", {}, 5, "V"),
        ("u.cells[2] * (u.gear == 2)", {}, 6, "V"),
        ("u.soc * u.v", {}, 320, "V"),
        ("sqrt(u.v ** 2)", {}, 400, "V"),
        ("u.wear / '2 s'", {}, 1, "wears.s-1"),
        ("'u.der(x)'\n + 1", {}, 8, None),
    ],
)
def test_units_are_worked_out_in_si(expression, more, value, unit):
    assert figure(expression, **more) == (pytest.approx(value, rel=1e-12), unit)


@pytest.mark.parametrize(
    ("expression", "limit", "said"),
    [
        ("u.v + u.i", 0, 'values in "V" and in "mA"'),
        ("u.wear + u.v", 0, 'values in "wears" and in "V"'),
        ("u.v - 3", 0, "as in '20 V'"),
        ("u.soc - 2 * 10", 0, "as in '20 %'"),
        ("u.T > 0", 0, "as in '20 degC'"),
        ("u.T + '5 degC'", 0, "give it in K"),
        ("u.T > -'5 degC'", 0, "give it in K"),
        ("u.T - u.K > '5 degC'", 0, "give it in K"),
        ("u.T - u.K", "5 degC", "max: the expression may be a difference"),
        ("abs(u.speed)", 3000, 'max: values in "rpm" are converted'),
        ("max(u.T)", 0, 'max: values in "degC" are converted'),
        ("u.soc / 2", 40, 'max: values in "%" are converted'),
        ("u.speed * u.x", 0, "mixes an output that declares no unit"),
        ("u.v * u.i", "3 V", "different quantities"),
        ("sqrt(u.v)", 0, "has no square root"),
        ("u.cells * 2", 0, "is an array"),
        ("u.xx", 0, 'did you mean "u.x"'),
        ("u.x * '3 furlongs'", 0, "nothing defines the unit"),
        ("1 + 2", 0, "reads no signal"),
        ("u.x ** u.y", 0, "takes a whole number"),
        ("u.x ** 99999999", 0, "takes a whole number"),
        ("u.x * 1e999", 0, "too large"),
        ("u.x * 1" + "0" * 400, 0, "too large"),
        ("abs(u.x, u.y)", 0, "cannot take 2"),
        ("maxx(u.x)", 0, 'did you mean "max"'),
        ("u.x +* 2", 0, 'cannot be read from "* 2"'),
        ("u.x # * 2", 0, "no meaning"),
        ("u.x\0", 0, "cannot be read"),
        ("", 0, "cannot be read"),
        ("1 < u.x < 2", 0, "cannot work out"),
        ("u.x.conjugate()", 0, "cannot work out"),
        ("[each for each in u.x]", 0, "cannot work out"),
        ("-" * 65 + "u.x", 0, "nested more than 64"),
        ("(" * 900 + "u.x" + ")" * 900, 0, "cannot be read"),
        ("u.x" + " " * 2000, 0, "longer than 2,000"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_what_is_no_arithmetic_or_could_mean_two_things_is_refused(expression, limit, said):
    with pytest.raises(Refused, match=r"^checks\.n: ") as caught:
        report(Check(expression=expression, max=limit))
    assert said in str(caught.value)


def test_operations_count_towards_the_limit_of_a_row():
    check = Check(expression="max(" + "u.x + 1, " * 200 + "0)", max=0)
    with pytest.raises(Refused, match="values a row"):
        checks.resolve(PLAN, Rules({f"n{n}": check for n in range(7)}))


@pytest.mark.parametrize("limit", [{"min": -99}, {"max": 99}])
@pytest.mark.parametrize("text", ["u.x / u.y", "min(u.x / u.y, 1)", "u.x / u.y > 1"])
def test_a_row_with_no_value_passes_no_limit(text, limit):
    run = report(Check(expression=text, **limit))
    assert run.verdict == "broke a limit" and run.checks[0].first_step == 2
    assert "has no value at 2 s" in run.reason and "nan" not in page([run])
    assert report(Check(expression=text, start=3.0, **limit)).passed
    for take in "min", "max", "mean", "integral":
        assert report(Figure(expression=text, take=take, **limit)).verdict == "broke a limit"
    assert math.isnan(figure(text, "crossing", above=50)[0])


def test_a_figures_limit_counts_only_once_all_rows_are_there():
    rule = Figure(signal="u.i", take="mean", unit="A", min=2, max="2400 mA")
    early, whole = report(rule, "running", 1), report(rule)
    assert (early.verdict, early.checks[0].passed, early.checks[0].first_step) == (
        "did not finish",
        None,
        None,
    )
    assert whole.reason == "n: the mean of u.i is 2500 mA against a max of 2400"
    assert (whole.checks[0].worst, whole.figures[0].value, whole.figures[0].limit) == (2.5, 2.5, None)
    assert report(Figure(signal="u.i", take="mean", unit="A", max=2.5)).label == "passed"


def test_a_crossing_that_never_comes_is_too_late_but_not_too_early():
    never = {"signal": "u.x", "take": "crossing", "above": 9}
    assert (
        report(Figure(**never, max="1 min")).reason
        == "n: the crossing of u.x never comes, against a max of 1"
    )
    assert report(Figure(**never, min=2)).passed and report(Figure(**never | {"above": 1}, max=1)).passed


def test_people_see_the_unit_in_which_a_limit_was_written():
    run = report(Check(signal="u.K", max="42 degC"))
    assert run.reason == "n: u.K is outside from 2 s, and reaches 43 degC against a max of 42"
    assert ">42 degC<" in page([run]) and (run.checks[0].worst, run.checks[0].unit) == (316.15, "K")


def test_a_file_keeps_what_its_expressions_read(tmp_path):
    rules = '[checks.a]\nexpression = "pack.voltage - constants.low"\nmin = 0\n[constants]\nlow = "3000 mV"\n'
    (plan,) = plans(tmp_path, vehicle(rules, top='step = 1\nstop = 2\nkeep = ["pack.T"]'))
    assert [column.name for column in plan.columns] == ["pack.voltage", "pack.T"]
    (tmp_path / "night.toml").rename(tmp_path / "base.toml")
    variant = (
        'base = "base.toml"\nconstants.top = "4 V"\nchecks.b = { expression = "constants.top", min = 0 }'
    )
    assert len(plans(tmp_path, variant)[0].rules.checks) == 2


@pytest.mark.parametrize(
    ("text", "said"),
    [
        ('[checks.a]\nsignal = "pack.T * 2"\nmax = 1', "for arithmetic, use expression"),
        ('[checks.a]\nsignal = "pack.T"\nexpression = "pack.T"\nmax = 1', "keep one of them"),
        ("[checks.a]\nmax = 1", "night.toml: checks.a: needs a signal or an expression"),
        ('[stops.a]\nexpression = "pack.T"\nmax = 1', "no table, difference or expression"),
        ('[figures.a]\nsignal = "pack.T"\ntake = "max"\nmin = 2\nmax = 1', "min = 2 is above max = 1"),
        (
            '[figures.a]\nsignal = "pack.T"\ntake = "max"\nmax = 1\n[checks.a]\nsignal = "pack.T"\nmax = 1',
            "a check has the same name",
        ),
    ],
)
def test_refusals_of_a_file(tmp_path, text, said):
    assert said in refusal(tmp_path, vehicle(text))


@pytest.mark.parametrize(
    ("expression", "plain", "stated"),
    [
        ("(u.soc * u.v + u.soc * u.v) / (u.v + u.v)", {"max": 70}, {"max": "70 %"}),
        ("u.soc * u.i / u.i", {"max": 70}, {"max": "70 %"}),
        ("(u.T + u.T) / 2", {"max": 0}, {"max": "273.15 K"}),
        ("abs(u.T)", {"max": 0}, {"max": "273.15 K"}),
    ],
)
def test_a_plain_limit_is_refused_wherever_a_conversion_is_left(expression, plain, stated):  # bug 5214
    with pytest.raises(Refused, match="with its unit"):
        report(Check(expression=expression, **plain))
    assert report(Check(expression=expression, **stated)).passed is False


@pytest.mark.parametrize("expression", ["u.soc * u.v / u.v > 70", "(u.T + u.T) / 2 > 0"])
def test_so_is_a_plain_number_in_a_comparison(expression):  # bug 5214
    with pytest.raises(Refused, match="write a number with its unit"):
        figure(expression)


@pytest.mark.parametrize(
    "expression",
    ["(u.T + u.T) / 2 - u.T", "0.5 * u.T + u.T * 0.5 - u.T > 0", "u.soc * u.v / (u.v * u.soc) - 1"],
)
def test_a_conversion_that_cancels_needs_no_unit(expression):  # bug 5214
    assert report(Check(expression=expression, max=0)).passed


def test_an_angular_speed_is_never_in_hertz():  # bug 5225
    speed = "u.torque * u.speed / u.torque"
    assert figure(speed) == (pytest.approx(math.tau), "1/s")
    assert figure(f"{speed} * '1 rad'", unit="rpm") == (pytest.approx(60), "rpm")
    assert figure("u.v / u.v * '2 Hz'", min="1 Hz") == (2, "Hz")
    for more in {"min": "2 Hz"}, {"unit": "kHz"}, {"expression": f"{speed} > '2 Hz'"}:
        with pytest.raises(Refused, match="may count radians"):
            figure(**{"expression": speed} | more)
