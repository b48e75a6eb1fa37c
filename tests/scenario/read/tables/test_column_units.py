"""A column or a constant states its unit, and has the same one for connections, checks and `keep`."""

import re

import openpyxl
import pytest
from msgspec.structs import replace
from openpyxl.comments import Comment
from support.scenario import floats, interface, plans, refusal, unit, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.plan import Heading, Mention, Stated
from convoy.scenario.read.file import load
from convoy.scenario.resolve import checks
from convoy.scenario.resolve.resolver import resolve, resolve_all
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.semantics.table_sampling import table_rows

CELSIUS = (1.0, 273.15)
INPUTS = 'units = "inputs"\n'


def model(measure):
    inputs = Variable("u", unit=measure), Variable("n", "Int32", unit="1")
    outputs = Variable("y", unit=measure), Variable("gear", "Int32")
    outputs += tuple(Variable(name, shape=shape, cells=6) for name, shape in (("p", (3, 2)), ("q", (2, 3))))
    return interface("acme/m", inputs=inputs, outputs=outputs, parameters=(Variable("T", unit=measure),))


def planned(folder, measure, text):
    (folder / "car.toml").write_text(f'step = 1\nstop = 2\n[units.a]\nmodel = "acme/m"\n{text}', "utf-8")
    [plan] = resolve_all(load(folder / "car.toml"), [model(measure)])
    assert resolve(pinned(plan), [model(measure)]) == plan
    return plan


def table(folder, top, options=""):
    (folder / "c.csv").write_text(f"{top}\n0,1\n2,3\n", "utf-8")
    return f'[tables.c]\nfile = "c.csv"\n{options}\n'


def check(minus, signal="a.y"):
    return f'[checks.near]\nsignal = "{signal}"\nminus = "{minus}"\nmin = 0\n'


def conversion(plan):
    return checks.resolve(plan, plan.rules)[0]["near"].probe.conversion


@pytest.mark.parametrize(
    ("title", "name", "measure"),
    [("", "temp1C", "K"), ("", "x1mm", "m"), ("", "speed_kmh", "m/s"), ("", "pedal_pct", "1"),
     ("US cycle", "speed", "m/s"), ("Speed in klicks", "speed", "m/s"), ("速度は時速キロ", "speed", "m/s"),
     ("Revision: C", "ambient", "K"), ("", "wheel speed (front)", "m/s"), ("", "k", "N/mm")],
)  # fmt: skip
def test_a_column_without_a_unit_is_refused_with_the_line_to_paste(tmp_path, title, name, measure):
    """Bugs 370 and 375."""
    for use in wire(f"c.{name}", "a.u"), check(f"c.{name}"), check("a.y", f"c.{name}"):
        with pytest.raises(Refused, match="states no unit") as refused:
            planned(tmp_path, measure, table(tmp_path, f"{title}\ntime,{name}") + use)
        line = re.search(r"units\..*(?= to \[)", str(refused.value))[0]
        plan = planned(tmp_path, measure, table(tmp_path, f"{title}\ntime,{name}", line) + use)
        assert plan.stated.column_units == {f"c.{name}": measure}


@pytest.mark.parametrize(
    ("top", "options"),
    [("time,v [km/h]", ""), ("time,v (km/h)", INPUTS), ("time,v / km/h", ""), ('time,"v, km/h"', ""),
     ("time,v in km/h", ""), ("time,v\ns,km/h", ""), ("time,v\n,[km/h]", ""), ("s,km/h\ntime,v", ""),
     ("# units: s, km/h\ntime,v", ""), ("time,v\n# today\n# [s], [km/h]", ""), ("time,v [kmh]", ""),
     ("time,V", 'units = { v = "km/h" }'), ("time,v [kph]", 'units = { v = "km/h" }'),
     ("Top speed: 60 mph\ntime,v [km/h]", "")],
)  # fmt: skip
def test_each_form_states_the_unit(tmp_path, top, options):
    text = table(tmp_path, top, options) + wire("c.v", "a.u")
    assert planned(tmp_path, "m/s", text + "convert = true").connections[0].conversion == (1 / 3.6, 0)
    with pytest.raises(Refused, match="add convert = true"):
        planned(tmp_path, "m/s", text)


@pytest.mark.parametrize(
    ("top", "options", "message"),
    [("time,v [m/s]\ns,mph", "", "in both"), ("time,v [m/s]", 'units = { v = "mph" }', "in both"),
     ("time,v", 'units = { w = "m/s" }', 'units: line 1: has no column "w"'), ("time,v\ns,fpf", "", "fpf"),
     ("time,v, mph", "", r"v \[mph\]"), ("time,v", 'units = "input"', "did you mean"),
     (",1\ntime,v", "", "states no unit")],
)  # fmt: skip
def test_statements_that_disagree_or_stray_are_refused(tmp_path, top, options, message):
    with pytest.raises(Refused, match=message):
        planned(tmp_path, "m/s", table(tmp_path, top, options) + wire("c.v", "a.u"))


def test_inputs_or_a_factor_states_it_but_inputs_converts_nothing(tmp_path):
    def fed(options, how="", name="v"):
        text = table(tmp_path, f"time,{name}", options) + wire(f"c.{name}", "a.u", how)
        return planned(tmp_path, "m/s", text).connections[0].conversion

    assert (fed(INPUTS), fed("", "factor = 2", "v_kmh")) == (None, (2, 0))
    with pytest.raises(Refused, match='units = "inputs" gives none'):
        fed(INPUTS, "convert = true")


@pytest.mark.parametrize(("name", "measure"), [("Amps", "A"), ("RPM", "rpm"), ("Mach", "1")])
def test_a_column_may_be_called_by_its_inputs_unit(tmp_path, name, measure):
    text = table(tmp_path, f"time,{name}") + wire(f"c.{name}", "a.u")
    assert planned(tmp_path, measure, text).stated.column_units == {f"c.{name}": measure}
    with pytest.raises(Refused, match="states no unit"):
        planned(tmp_path, "rad/s", text)


def test_a_count_needs_no_unit(tmp_path):
    assert planned(tmp_path, "K", table(tmp_path, "time,n") + wire("c.n", "a.n")).tables[0].types == (
        "Int32",
    )


@pytest.mark.parametrize(
    ("stated", "measure", "factor"), [("mAh", "A.s", 3.6), ("mW", "W", 1e-3), ("MW", "W", 1e6)]
)
def test_a_unit_may_have_a_prefix(tmp_path, stated, measure, factor):
    text = table(tmp_path, f"time,q ({stated})") + wire("c.q", "a.u", "convert = true")
    assert planned(tmp_path, measure, text).connections[0].conversion == (factor, 0)


def test_a_prefix_is_not_guessed_from_lower_case(tmp_path):
    with pytest.raises(Refused, match='nothing defines the unit "mw"'):
        planned(tmp_path, "W", table(tmp_path, "time,p [mw]") + wire("c.p", "a.u", "convert = true"))


def test_a_workbooks_notes_neither_state_a_unit_nor_overrule_one(tmp_path):  # bug 508
    def read(heading):
        book = openpyxl.Workbook()
        for row in ["time", heading], [0, 30], [2, 30]:
            book.active.append(row)
        book.active["B1"].comment = Comment("converted from mph", "author")
        book.active.title = book.active.oddHeader.center.text = "Speed in kph"
        book.save(tmp_path / "c.xlsx")
        return planned(tmp_path, "m/s", '[tables.c]\nfile = "c.xlsx"\n' + wire("c.v", "a.u"))

    assert read("v [m/s]").connections[0].conversion is None
    with pytest.raises(Refused, match="states no unit"):
        read("v")


@pytest.mark.parametrize(("name", "measure"), [("T_c_derate", "K"), ("posLft", "m"), ("torque", "N m")])
def test_a_constant_states_its_unit_whatever_its_name(tmp_path, name, measure):  # bugs 136 and 386
    for use in wire(f"constants.{name}", "a.u"), check(f"constants.{name}"):
        with pytest.raises(Refused, match=f'as in "20 {measure}"'):
            planned(tmp_path, measure, f"[constants]\n{name} = 60\n{use}")
        plan = planned(tmp_path, measure, f'[constants]\n{name} = "60 {measure}"\n{use}')
        assert floats(plan.tables[0].values) == [60]


@pytest.mark.parametrize("value", ["1 500", "1 500 rpm"])
def test_a_constants_thousands_are_no_unit(tmp_path, value):
    assert "must be a finite number" in refusal(tmp_path, vehicle(f'[constants]\nn = "{value}"'))


def test_one_factor_serves_files_whatever_their_titles(tmp_path):  # bug 448
    for name, title in ("a", "Ambient in °C"), ("b", "Ambient in °F"):
        (tmp_path / f"{name}.csv").write_text(f"{title}\ntime,v\n0,60\n9,60\n", encoding="utf-8")
    files = '[tables.c]\nfile = "a.csv"\n[sweep.grid]\nc.file = ["a.csv", "b.csv"]\n'
    night = vehicle(wire("c.v", "inverter.speed", "factor = 0.278") + files)
    assert len(plans(tmp_path, night)) == 2
    (tmp_path / "a.csv").write_text("time,v [km/h]\n0,60\n9,60\n")
    assert "though it does in other files" in refusal(tmp_path, night)


def test_a_check_converts_a_column_on_either_side(tmp_path):
    limit = table(tmp_path, "time,limit [C]")
    assert conversion(planned(tmp_path, "K", limit + check("c.limit"))) == CELSIUS
    assert conversion(planned(tmp_path, "K", limit + check("a.y", "c.limit"))) == (1, -273.15)


def test_under_inputs_a_check_takes_the_unit_of_the_input_or_else_of_its_signal(tmp_path):
    text = table(tmp_path, "time,limit", INPUTS) + check("c.limit", "pack.T")
    assert conversion(plans(tmp_path, vehicle(text))[0]) is None
    assert conversion(plans(tmp_path, vehicle(text + wire("c.limit", "inverter.coolant")))[0]) == CELSIUS


@pytest.mark.parametrize(("name", "measure"), [("limit_degC", "K"), ("P_kW", "W"), ("p_atm", "Pa")])
def test_inputs_does_not_undo_a_conversion_that_an_earlier_release_made(tmp_path, name, measure):
    with pytest.raises(Refused, match="states no unit"):
        planned(tmp_path, measure, table(tmp_path, f"time,{name}", INPUTS) + check(f"c.{name}"))


def test_a_factor_tells_a_check_the_unit_only_if_it_fits(tmp_path):
    def checked(measure, how):
        return planned(tmp_path, measure, table(tmp_path, "time,v") + check("c.v") + wire("c.v", "a.u", how))

    for measure, how in ("m/s", "factor = 0.2778"), ("K", "offset = 273.15"):
        with pytest.raises(Refused, match=f'suggests that it is not in "{measure}"'):
            checked(measure, how)
    assert conversion(checked("m/s", "factor = 1")) is conversion(checked("m/s", "factor = -1")) is None


def test_two_columns_that_are_compared_both_state_a_unit_or_neither(tmp_path):
    def compared(heading, value):
        text = table(tmp_path, f"time,{heading}") + check("constants.b", "c.a") + f"[constants]\nb = {value}"
        return conversion(planned(tmp_path, None, text))

    assert compared("a [K]", '"20 degC"') == CELSIUS
    for heading, value in ("a [K]", 20), ("a", '"20 degC"'):
        with pytest.raises(Refused, match="states no unit"):
            compared(heading, value)
    assert compared("a", 20) is None
    with pytest.raises(Refused, match="states no unit"):
        planned(
            tmp_path, None, check("constants.a_degC", "constants.b_K") + "[constants]\na_degC = 1\nb_K = 2"
        )


def test_a_check_does_not_subtract_a_matrix_of_another_shape(tmp_path):  # bug 380
    with pytest.raises(Refused, match="has the shape"):
        planned(tmp_path, None, check("a.q", "a.p"))


@pytest.mark.parametrize(
    ("rule", "rows"),
    [(check("c.g", "a.gear"), [1, 1, 3]), (check("a.gear", "c.g"), [1, 1, 3]), (check("c.g"), [1, 2, 3])],
)
def test_a_column_that_is_compared_with_an_integer_is_held(tmp_path, rule, rows):
    plan = planned(tmp_path, None, table(tmp_path, "time,g") + rule)
    assert floats(table_rows(plan.tables[0], 1, 0, 3)) == rows


@pytest.mark.parametrize("other_use", [wire("c.g", "a.u"), check("c.g").replace("near", "far")])
def test_one_that_must_also_be_interpolated_is_refused(tmp_path, other_use):
    with pytest.raises(Refused, match="compared with whole numbers"):
        planned(tmp_path, None, table(tmp_path, "time,g") + check("c.g", "a.gear") + other_use)


def test_a_column_stays_in_its_inputs_unit_when_the_model_changes_that(tmp_path):
    plan = planned(tmp_path, "km/h", table(tmp_path, "time,v", INPUTS) + wire("c.v", "a.u"))
    assert resolve(pinned(plan, current_models=True), [model("km/h")]).groups == plan.groups
    with pytest.raises(Refused, match='is in "km/h", but'):
        resolve(pinned(plan, current_models=True), [model("m/s")])


@pytest.mark.parametrize("edition", [0, 1])
@pytest.mark.parametrize(("name", "change"), [("limit_degC", CELSIUS), ("limit", None)])
def test_a_stored_run_is_judged_and_repeated_as_its_release_read_it(tmp_path, edition, name, change):
    plan = planned(tmp_path, "K", table(tmp_path, f"time,{name} [K]") + check(f"c.{name}"))
    stored = replace(
        plan, edition=edition, stated=Stated(headings={f"c.{name}": Heading(name)} if edition else {})
    )
    assert conversion(stored) == conversion(resolve(pinned(stored), [model("K")])) == change


def test_a_stored_case_keeps_the_unit_of_its_title_on_current_models(tmp_path):  # bug 367
    plan = planned(tmp_path, "degC", "parameters.T = 40.0")
    stored = replace(plan, edition=1, stated=replace(plan.stated, mentions={"a": {"T": (Mention("°C", 1),)}}))
    assert unit(resolve(pinned(stored, current_models=True), [model("K")]), "a").parameters == {"T": 313.15}


@pytest.mark.parametrize(
    ("top", "options"),
    [("time,v,fuel\n,km/h,l/100km", ""), ("time,v,gear\nUnit,km/h,enum", ""), ("time,v\n,in kmh", ""),
     (",km/h,l/h\ntime,v,fuel", ""), ("s,km/h\ntime,v", 'range = "A2:B"\n'),
     (",km/h,l/h\nLog,front,tank\ntime,v,fuel", ""), ("s,km/h\nLog,front\ntime,v", 'range = "A3:B"\n'),
     (",km/h,1,l/h\ntime,v,pedal,fuel", "")],
)  # fmt: skip
def test_inputs_does_not_overrule_what_may_be_a_row_of_units(tmp_path, top, options):  # bug 800
    with pytest.raises(Refused, match=r'may be its unit.*units\.v = "UNIT"'):
        planned(tmp_path, "m/s", table(tmp_path, top, options + INPUTS) + wire("c.v", "a.u"))
    assert planned(tmp_path, "km/h", table(tmp_path, top, options + 'units.v = "km/h"') + wire("c.v", "a.u"))


@pytest.mark.parametrize(
    "top",
    ["Driver,unknown\ntime,v", "Mass,1500,kg\ntime,v", "time,v\nTown,", "time,v\n# dry, warm", "time,v\n,-"],
)
def test_other_text_leaves_inputs_in_force(tmp_path, top):
    assert planned(tmp_path, "1", table(tmp_path, top, INPUTS) + wire("c.v", "a.u"))


@pytest.mark.parametrize(
    ("top", "name"),
    [("s,km/h,l/100km\ntime,v,fuel", "v"), ("# units: s, km/h, l/h\ntime,v,fuel", "v"),
     ("time,v,fuel\nhh:mm:ss,km/h,l/h", "v"), ("time,v (kmh)", "v (kmh)")],
)  # fmt: skip
def test_a_stated_unit_counts_beside_an_unknown_one_or_in_a_loose_spelling(tmp_path, top, name):  # bug 800
    with pytest.raises(Refused, match='is in "km/h", but'):
        planned(tmp_path, "m/s", table(tmp_path, top, INPUTS + 'time_unit = "s"') + wire(f"c.{name}", "a.u"))


def test_the_lines_for_several_columns_can_be_pasted_one_after_another(tmp_path):
    (tmp_path / "c.csv").write_text("time,v,v max\n0,1,2\n2,3,4\n")
    text = wire("c.v", "a.u") + check("c.v max") + '[tables.c]\nfile = "c.csv"\n'
    for _ in range(2):
        with pytest.raises(Refused, match="states no unit") as refused:
            planned(tmp_path, "m/s", text)
        text += re.search(r"add (.*) to \[", str(refused.value))[1] + "\n"
    assert planned(tmp_path, "m/s", text).stated.column_units == {"c.v": "m/s", "c.v max": "m/s"}


@pytest.mark.parametrize(
    ("top", "name", "right", "wrong"),
    [("time,v_kmh", "v_kmh", "km/h", "m/s"), ("Speeds in km/h\ntime,v", "v", "km/h", "m/s"),
     ("time,T1\n# all in °C", "T1", "degC", "K"), ("Power (hp) at the wheel\ntime,P", "P", "hp", "W"),
     ("Temperatures [K]\ntime,T1", "T1", "K", "degC"), ("Temperatures in deg C\ntime,T1", "T1", "degC", "K"),
     ("All in ℃\ntime,T1", "T1", "degC", "K"), ("Power in W\ntime,P", "P", "W", "kW"),
     ("Speeds in km / h\ntime,v", "v", "km/h", "m/s")],
)  # fmt: skip
def test_inputs_is_not_believed_against_a_name_or_a_title(tmp_path, top, name, right, wrong):  # bug 2160
    def text(line=""):
        return table(tmp_path, top, line or INPUTS) + wire(f"c.{name}", "a.u")

    assert planned(tmp_path, right, text())
    assert planned(tmp_path, "kg", text())
    with pytest.raises(Refused, match="but its sheet says"):
        planned(tmp_path, wrong, text())
    assert planned(tmp_path, wrong, text(f'units.{name} = "{wrong}"'))


@pytest.mark.parametrize("top", ["time,v [--]", "time,v\ns,---", "time,v [\u2013]"])
def test_any_run_of_dashes_is_a_fractions_unit(tmp_path, top):  # bug 2069
    assert planned(tmp_path, "1", table(tmp_path, top) + wire("c.v", "a.u")).connections[0].conversion is None


@pytest.mark.parametrize("rule", [check("c.g"), '[figures.far]\nsignal = "c.g"\ntake = "integral"\n'])
def test_no_rule_takes_a_held_column_for_the_linear_one(tmp_path, rule):  # bug 3170
    curve = table(tmp_path, "time,g")
    stored = planned(tmp_path, None, curve + check("c.g", "a.gear"))
    rules = planned(tmp_path, None, curve + rule).rules
    with pytest.raises(Refused, match="is held between its rows"):
        checks.resolve(stored, rules)
    with pytest.raises(Refused, match="entry of its own"):
        planned(tmp_path, None, curve + check("c.g", "a.gear") + rule.replace("near", "far"))
    (tmp_path / "c.csv").write_text("time,g\n0,1\n1,1\n1,3\n2,3\n")  # the same either way
    assert any(checks.resolve(planned(tmp_path, None, curve + check("c.g", "a.gear")), rules))


@pytest.mark.parametrize("rule", [check("constants.most"), check("a.y", "constants.most")])
def test_an_output_without_a_unit_is_not_compared_with_two_units(tmp_path, rule):  # bug 3173
    def swept(measure, second):
        (tmp_path / "car.toml").write_text(
            f'step = 1\nstop = 2\n[units.a]\nmodel = "acme/m"\n[constants]\nmost = "45 degC"\n{rule}'
            f'[sweep.grid]\nconstants.most = ["45 degC", "{second}"]'
        )
        return resolve_all(load(tmp_path / "car.toml"), [model(measure)])

    assert len(swept("K", "114 degF")) == len(swept(None, "50 degC")) == 2
    with pytest.raises(Refused, match="which declares no unit"):
        swept(None, "114 degF")
