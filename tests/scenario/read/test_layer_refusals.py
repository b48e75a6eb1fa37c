"""What a layer leaves in doubt, or could not change, is refused. Each refusal's remedy works."""

import re
from zipfile import ZipFile

import openpyxl
import pytest
from support.scenario import floats, interface, unit

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load_all
from convoy.scenario.resolve.cases import Cases
from convoy.scenario.resolve.resolver import resolve, resolve_all
from convoy.scenario.resolve.settings import settings
from convoy.scenario.resolve.unresolve import pinned

MODEL = interface(
    "ash/m",
    version="1.10",
    inputs=(Variable("u", start=0.0), Variable("F", unit="N", start=0.0), Variable("T", unit="K", start=0.0)),
    outputs=(Variable("y"),),
    parameters=(
        Variable("gain", alias_group=1),
        Variable("factor", alias_group=1),
        Variable("load", unit="N"),
        Variable("map", shape=(2,), start=(0.0, 0.0)),
    ),
)
OTHERS = [
    interface(f"ash/{name}", outputs=(Variable("t", unit=t), Variable("p", unit=p), Variable("q", unit="W")))
    for name, t, p in (("celsius", "degC", "kW"), ("kelvin", "K", "W"))
]
PACK = 'units.b.model = "ash/celsius"\n'
CAR = 'step = 1\nstop = 9\nunits.a.model = "ash/m"\n'
FED = 'connections = [{{ from = "{}", to = "a.u"{} }}]\n'
CYCLE = 'tables.t.file = "first.csv"\n' + FED.format("t.v", "")
PUSH = 'events = [{ name = "push", input = "a.F", at = 1, set = 0 }]\n'
SHEET = 'sweep.cases = "cases.csv"\n'


def samples(count, measure="km/h"):
    return f"time,v [{measure}]\n" + "".join(f"{time},{time % 7}\n" for time in range(count))


@pytest.fixture
def plans(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    files = {"first": samples(11), "long": samples(21), "si": samples(11, "m/s")}

    def plans(base, variant="", *changes, **more):
        for name, text in (files | more).items():
            (tmp_path / f"{name}.csv").write_text(text)
        (tmp_path / "car.toml").write_text(CAR + base)
        (tmp_path / "night.toml").write_text(f'base = "car.toml"\n{variant}')
        return resolve_all(load_all([tmp_path / "night.toml"], changes), [MODEL, *OTHERS])

    return plans


def advice(pattern, attempt, *arguments, **more):
    with pytest.raises(Refused, match=pattern) as caught:
        attempt(*arguments, **more)
    return re.search(pattern, str(caught.value))[1]


@pytest.mark.parametrize("file", ["long.csv", "long.xlsx"])
@pytest.mark.parametrize("way", ['tables.t.file = "{}"', 'sweep.grid.t.file = ["{}"]'])
def test_a_range_cuts_off_no_other_files_samples(plans, tmp_path, way, file):  # bug 5203
    book = openpyxl.Workbook()
    for row in ("time", "v [km/h]"), *((time, time % 7) for time in range(21)):
        book.active.append(row)
    book.save(tmp_path / "long.xlsx")
    base, variant = CYCLE + 'tables.t.range = "A1:B12"', way.format(file)
    line = advice(rf"{file}: line 13: samples go on .*; use (range = \S+),", plans, base, variant)
    (plan,) = plans(base, f"{variant}\ntables.t.{line}")
    assert len(floats(plan.tables[0].times_s)) == 21


@pytest.mark.parametrize("below", ["", "Total,55\n", "\ntime,w\n0,1\n", "# 12,1\n"])
def test_it_serves_another_file_of_the_same_form(plans, below):  # bug 5203
    base = CYCLE + 'tables.t.range = "A1:B12"'
    assert plans(base, 'tables.t.file = "other.csv"', other=samples(11) + below)
    assert plans(base, 'tables.t = { file = "long.csv", range = "A1:B12" }')


def test_nor_another_sheets_cases(plans):  # bug 5203
    sheets = {"cases": "name,a.gain\nx,1\n", "more": "name,a.gain\nx,1\ny,2\n"}
    words = "", SHEET + 'sweep.range = "A1:B2"', "sweep.cases=more.csv"
    assert len(plans(*words, advice(r"add --set (\S+),", plans, *words, **sheets), **sheets)) == 2


@pytest.mark.parametrize(
    ("source", "change"), [("t.v", 'tables.t.file = "si.csv"'), ("constants.v", 'constants.v = "10 m/s"')]
)
@pytest.mark.parametrize(
    ("use", "again"),
    [
        (FED.format("SOURCE", ", factor = 0.25"), 'connections."a.u".factor = 1'),
        (FED.format("SOURCE", ""), 'connections."a.u".factor = 3.6'),
        ('checks.c = { signal = "SOURCE", min = 1, max = 50 }', "checks.c = { min = 0.3, max = 14 }"),
        (
            'checks.c = { signal = "a.y", minus = "SOURCE", max = 0 }',
            'remove = "checks.c"\nkeep = ["SOURCE"]',
        ),
    ],
)
def test_a_number_stays_with_the_unit_that_it_was_written_for(plans, source, change, use, again):  # bug 5204
    own = 'tables.t.file = "first.csv"\n' if source == "t.v" else 'constants.v = "36 km/h"\n'
    base = own + use.replace("SOURCE", source)
    for words in [change], ["", change]:
        with pytest.raises(Refused, match=r'in "m/s" here and in "km/h" .* give all that reads it again'):
            plans(base, *words)
    assert plans(base, f"{change}\n{again.replace('SOURCE', source)}")


def test_each_limit_must_be_given_again(plans):  # bug 5204
    base = 'tables.t.file = "first.csv"\nchecks.c = { signal = "t.v", min = 1, max = 50 }'
    with pytest.raises(Refused, match="a limit that states no unit"):
        plans(base, 'tables.t.file = "si.csv"\nchecks.c.max = 14')


@pytest.mark.parametrize(
    ("swept", "change"),
    [
        ("grid.a.gain = [1, 2]", "units.a.parameters={gain=55}"),
        ("grid.a.gain = [1, 2]", "units.a={model='ash/m',parameters.gain=55}"),
        ("grid.a.map = [[1, 1]]", 'units.a.parameters."map[2]"=55'),
        ('grid.a = { "map[1]" = [1], "map[2]" = [2] }', "units.a.parameters.map=[5,5]"),
        ('grid.t.file = ["first.csv"]', 'tables.t={file="long.csv"}'),
        ('cases = "cases.csv"', "units.a.parameters.gain=55"),
        ('grid.resolutions."*" = [1]', 'resolutions."a.u"=2'),
    ],
)
def test_a_set_under_a_sweep_is_refused_in_any_spelling(plans, swept, change):  # bug 5206
    cases = "name,a.GAIN\nx,1\n"
    with pytest.raises(Refused, match=r"--set: .*night.toml: .*(every case sets|would change nothing)"):
        plans(CYCLE, f"sweep.{swept}", change, cases=cases)
    assert plans(CYCLE, f"sweep.{swept}", change, "remove=sweep", cases=cases)


def test_a_set_under_a_swept_alias_is_refused(plans):  # bug 5219
    with pytest.raises(Refused, match='--set gives "gain", which the sweep sets as "factor"'):
        plans("", "sweep.grid.a.factor = [1, 2]", "units.a.parameters.gain=5")
    assert plans("units.a.parameters.gain = 5", "sweep.grid.a.factor = [1, 2]", "units.a.parameters.load=5")


def test_it_is_taken_if_one_case_leaves_it(plans):  # bug 5206
    found = plans("", SHEET, "units.a.parameters.gain=55", cases="name,a.gain,stop\nx,1,2\ny,,2\n")
    assert [unit(plan, "a").parameters["gain"] for plan in found] == [1, 55]


@pytest.mark.parametrize(
    "words",
    [
        ["sweep.grid = { a.gain = [7], constants.air = [1, 2] }"],
        ["sweep.grid.a.gain = [7]", "constants.air=1"],
        ["units.a.parameters.gain = 7", "constants.air=1"],
        ["units.a.parameters.gain = 7\nconstants.air = 1"],
    ],
)
def test_a_constant_that_reaches_nothing_is_refused(plans, words):  # bug 5206
    base = 'constants.air = 20\nunits.a.parameters.gain = "constants.air"\n'
    with pytest.raises(Refused, match=r"night.toml: .*constants.air would change nothing"):
        plans(base, *words)
    assert plans(base + 'keep = ["constants.air"]', *words)


def test_a_value_may_be_restated_and_a_set_may_serve_only_some_files(plans, tmp_path):  # bug 5206
    base = 'constants.air = 20\nunits.a.parameters.gain = "constants.air"\n'
    assert plans(base, "units.a.parameters.gain = 7", "constants.air=20")
    assert load_all([tmp_path / "night.toml", tmp_path / "car.toml"], ["constants.air=1"])


def test_a_solver_that_every_unit_overrides_is_refused(plans):  # bug 5206
    with pytest.raises(Refused, match=r"set units\.NAME\.solver"):
        plans('units.a.solver = "own"', 'solver = "convoy"')


@pytest.mark.parametrize(
    ("words", "left"),
    [
        (["units.a.parameters = {}"], {}),
        (["[units.a.parameters]"], {}),
        (["", "units.a.parameters={gain=5}"], {"gain": 5}),
    ],
)
def test_a_table_that_may_keep_or_drop_the_earlier_keys_is_refused(plans, words, left):  # bug 5208
    base = "units.a.parameters = { gain = 1, load = 2 }"
    line = advice("add (remove = .*)", plans, base, *words)
    (plan,) = plans(base, *([*words, line] if words[1:] else [f"{line}\n{words[0]}"]))
    assert unit(plan, "a").parameters == left


def test_a_version_needs_no_quotes(plans):  # bug 5209
    assert plans("", "", "units.a.version=1.10")


@pytest.mark.parametrize("heading", ["solver", "Solver", "remove", "base", "interpolation"])
def test_a_scenarios_key_passes_for_no_label(plans, heading):  # bug 5206
    cases = f"name,{heading},a.gain\nx,own,2\n"
    line = advice(r"add (labels = .*) to", plans, "", SHEET, cases=cases)
    assert plans("", f"{SHEET}sweep.{line}", cases=cases)[0].stated.labels[heading] == "own"


def pushed(plan):
    return unit(plan, "a").feeds[0].overrides[0].value


def test_an_events_value_is_converted(plans):  # bug 5210
    assert pushed(*plans(PUSH, SHEET, cases="name,events.push.set [kN]\nx,5\n")) == 5000
    heat = 'events = [{{ input = "a.T", at = 1, {} = "5 degC" }}]'
    assert [pushed(*plans(heat.format(key))) for key in ("set", "add")] == [278.15, 5]


@pytest.mark.parametrize("column", ["events.push.set", "constants.x"])
def test_a_title_in_another_unit_leaves_a_plain_value_in_doubt(plans, column):  # bug 5210
    base = PUSH + 'constants.x = 1\nunits.a.parameters.load = "constants.x"' * (column == "constants.x")
    cases = f"Forces in kN\nname,{column}\nx,5\n"
    for more in "", 'sweep.units = "inputs"':
        line = advice(r'add (units\.\S+ = )"', plans, base, SHEET + more, cases=cases)
        (plan,) = plans(base, f'{SHEET}sweep.{line}"kN"', cases=cases)
        assert 5000 in (pushed(plan), unit(plan, "a").parameters.get("load"))


def test_a_sweeps_advice_can_be_followed(plans):  # bug 5211
    meant = advice(r"did you mean (\S+)\?", plans, "", "sweep.grid.units.a.parameters.load = [2]")
    assert plans("", f"sweep.grid.{meant} = [2]")
    cases = "Times in min\nname,events.push.at\nx,2\n"
    line = advice(r"as with (.*) in \[sweep", plans, PUSH, SHEET, cases=cases)
    assert plans(PUSH, f"{SHEET}sweep.{line}", cases=cases)


@pytest.mark.parametrize(("own", "swept"), [("20", ""), ('"1 kN"', "sweep.grid.constants.x = [20]")])
def test_a_constants_unit_is_not_guessed_for_a_parameter(plans, own, swept):  # bug 5212
    base = 'units.a.parameters.load = "constants.x"\nconstants.x = '
    value = advice("write it like (.*), with", plans, base + own, swept)
    (plan,) = plans(base + (own if swept else value), swept.replace("20", value))
    assert unit(plan, "a").parameters["load"] == 20


def test_an_events_time_is_a_number_among_a_runs_settings(plans):  # bug 5213
    found = plans(PUSH, SHEET, cases="name,events.push.at [s],stop\nx,2,9\ny,,9\n")
    assert [settings(plan)["events.push.at"] for plan in found] == [2, 1]


def test_a_removed_table_takes_only_its_own_term_from_a_sum(plans):  # bug 5215
    base = 'tables.t.file = "first.csv"\nconstants.v = "1 m/s"\n'
    base += 'connections = [{ from = ["t.v", "constants.v"], to = "a.u", factor = [2, 3] }]'
    (plan,) = plans(base, 'remove = "tables.t"')
    assert [(each.source, each.conversion) for each in plan.connections] == [("constants.v", (3, 0))]


def test_an_input_without_a_unit_is_fed_in_one_throughout_a_batch(plans, tmp_path):  # bug 5216
    def batch(more):
        (tmp_path / "si.toml").write_text(CAR + CYCLE.replace("first", "si").replace('"a.u"', f'"a.u"{more}'))
        return resolve_all(load_all([tmp_path / "car.toml", tmp_path / "si.toml"]), [MODEL])

    plans(CYCLE)
    with pytest.raises(Refused, match=r'si.toml: a.u declares no unit, and gets "m/s" here but "km/h"'):
        batch("")
    assert batch(", factor = 3.6")


def test_a_second_table_of_cases_may_head_its_names_otherwise(plans):  # bug 5217
    cases = "name,a.gain,case,stop\ncold,2,short,3\nhot,4,long,5\n"
    line = advice(
        r"line 1: columns 1 and 3 both name cases.* add (labels = .*) to", plans, "", SHEET, cases=cases
    )
    assert len(plans("", f"{SHEET}sweep.{line}", cases=cases)) == 2
    assert plans("", SHEET, cases="name,case,a.gain\ncold,short,2\n")


def test_a_removed_array_takes_its_elements_along(plans):  # bug 5205
    (plan,) = plans(
        'units.a.parameters = { map = [1, 2], "map[2]" = 5 }', 'remove = "units.a.parameters.map"'
    )
    assert not unit(plan, "a").parameters


def test_a_row_of_no_height_is_hidden(plans, tmp_path):  # bug 5223
    book = openpyxl.Workbook()
    for row in ("name", "a.gain"), ("x", 1), ("y", 2):
        book.active.append(row)
    book.active.row_dimensions[3].height = 7  # openpyxl would leave 0 out
    book.save(tmp_path / "draft.xlsx")
    with ZipFile(tmp_path / "draft.xlsx") as draft, ZipFile(tmp_path / "cases.xlsx", "w") as saved:
        for name in draft.namelist():
            saved.writestr(name, draft.read(name).replace(b'ht="7"', b'ht="0"'))
    with pytest.raises(Refused, match="line 3 is hidden"):
        plans("", 'sweep.cases = "cases.xlsx"')


def test_a_factor_stays_with_the_model_that_it_was_written_for(tmp_path):  # bug 5224
    units = {"ash/old": "km/h", "ash/new": "m/s"}
    models = [MODEL, *(interface(name, outputs=(Variable("v", unit=each),)) for name, each in units.items())]
    (tmp_path / "car.toml").write_text(
        CAR + 'units.b.model = "ash/old"\n' + FED.format("b.v", ", factor = 0.25")
    )
    with pytest.raises(Refused):
        resolve_all(load_all([tmp_path / "car.toml"], ["units.b.model=ash/new"]), models)


@pytest.mark.parametrize(
    ("own", "why"),
    [
        ('{ from = ["constants.v", "b.p"], factor = [2, 5] }', 'unknown .*"b"'),
        ('{ from = "b.p" }', 'unknown .*"b"'),
        ("{ factor = [2, 5] }", "factor"),
    ],
)
def test_a_removed_unit_takes_nothing_along_that_its_layer_wrote(plans, own, why):  # bug 5230
    base = PACK + 'constants.v = "1 kW"\n'
    base += 'connections = [{ from = ["constants.v", "b.p"], to = "a.u", factor = [2, 3] }]'
    with pytest.raises(Refused, match=why):
        plans(base, f'remove = "units.b"\nconnections."a.u" = {own}')


def test_a_factor_of_1_lets_an_input_without_a_unit_take_any(tmp_path):  # bug 5361
    for name, value in ("cabin", "20 degC"), ("cruise", "10 m/s"), ("town", "30 km/h"):
        wire = FED.format("constants.v", ", factor = 1")
        (tmp_path / f"{name}.toml").write_text(f'{CAR}{wire}constants.v = "{value}"')
    found = resolve_all(load_all(sorted(tmp_path.glob("*.toml"))), [MODEL])
    assert len(resolve_all([pinned(plan, current_models=True) for plan in found], [MODEL])) == 3


def test_parameters_with_and_without_a_unit_share_a_constant(plans, tmp_path):  # bug 5362
    base = 'units.z.model = "ash/m"\nunits.z.parameters.gain = "constants.x"\n'
    base += 'units.a.parameters.load = "constants.x"\nconstants.x = '
    base += advice("write it like (.*), with", plans, base + "20")
    found = plans(base, 'sweep.grid.constants.x = ["20 N", "30 N", "0.5 N"]')
    assert [unit(plan, "z").parameters["gain"] for plan in found] == [20, 30, 0.5]
    assert [unit(plan, "a").parameters["load"] for plan in found] == [20, 30, 0.5]
    cases = Cases(lambda each: (resolve(each, [MODEL]), [MODEL]))
    swept = load_all([tmp_path / "night.toml"])
    assert [cases.plan(each, (), lambda each=each: each)[0] for each in swept] == found
    with pytest.raises(Refused, match=r'z.gain declares no unit, and shares constants.x .* in "N"'):
        plans(base, 'constants.x = "1 kN"')


def test_a_constant_behind_an_event_still_feeds_initialisation(plans):  # bug 5360
    base = FED.format("constants.v", "") + 'events = [{ input = "a.u", at = 0, set = 20 }]\nconstants.v = '
    assert plans(base + "3", "", "constants.v=7") == plans(base + "3", "constants.v = 7") == plans(base + "7")


@pytest.mark.parametrize("own", ["", ', unit = "kW"'])
def test_a_figures_plain_limit_stays_with_its_unit(plans, own):  # bug 5357
    base, change = (
        f'{PACK}figures.f = {{ signal = "b.p", take = "max", max = 100{own} }}',
        'figures.f.unit="MW"',
    )
    for words in [change], ["", change]:
        with pytest.raises(Refused, match=r"figures\.f: its unit changes.* give max again"):
            plans(base, *words)
    assert plans(base, "", change, "figures.f.max=0.1")
    assert plans(base.replace("100", '"100 kW"'), change)


@pytest.mark.parametrize("rule", ["checks.c = { ", "stops.c = { ", 'figures.c = { take = "min", '])
def test_a_plain_limit_meets_one_unit_throughout_a_batch(plans, rule):  # bug 5357
    def swept(signal, level):
        base = f'{PACK}{rule}signal = "{signal}", min = {level} }}'
        return plans(base, 'sweep.grid.b.model = ["ash/celsius", "ash/kelvin"]')

    for signal, level in ("b.t", 0), ("b.p", 5):
        with pytest.raises(Refused, match=rf"\.c: min = {level} states no unit, but {signal} is in"):
            swept(signal, level)
    assert swept("b.t", '"0 degC"') and swept("b.p", 0) and swept("b.q", 5)


@pytest.mark.parametrize("last", ["6,23", "3,9"])
def test_a_range_settles_no_last_row_that_it_was_not_written_for(plans, last):  # bug 5358
    base, other = CYCLE + 'tables.t.range = "A1:B12"', f"time,v [km/h]\n0,5\n1,7\n2,9\n3,2\n{last}\n"
    base, variant = base + "\ntables.t.extend = true", 'tables.t.file = "other.csv"'
    line = advice(r"line 6: .*; add (range = \S+) if it is a summary", plans, base, variant, other=other)
    (plan,) = plans(base, f"{variant}\ntables.t.{line}", other=other)
    assert len(floats(plan.tables[0].times_s)) == 4
    assert plans(base.replace("B12", "B6"), variant, other=other)  # a file of the same form


@pytest.mark.parametrize("below", ["11,4,NaN", "11,n/a,7", "11 min,,", "0:00:11,,", "11 late,4,7"])
def test_a_range_cuts_off_no_sample_with_a_gap(plans, below):  # bug 5359
    other = samples(11).replace("\n", ",7\n").replace("],7", "],height") + below
    with pytest.raises(Refused, match="line 13: samples go on"):
        plans(CYCLE + 'tables.t.range = "A1:C12"', 'tables.t.file = "other.csv"', other=other)


@pytest.mark.parametrize(("old", "new"), [("b.p", "b.q"), ("constants.p", "b.q"), ("b.q", "constants.p")])
def test_a_factor_stays_with_the_unit_of_its_source(plans, old, new):  # bug 5235
    base = PACK + 'constants.p = "2 kW"\n' + FED.format(old, ", factor = 1000")
    change = f'connections."a.u".from={new}'
    with pytest.raises(Refused, match=rf"a\.u gets .* was written for {old}, in .*; give that again"):
        plans(base, "", change)
    assert plans(base, "", change, 'connections."a.u".factor=1')
    assert plans(base.replace(f'"{old}"', '"b.p"'), "", 'connections."a.u".from=constants.p')


@pytest.mark.parametrize("factor", [[1, -1], [-1, 1]])
def test_a_factor_of_1_in_a_sum_is_only_a_sign(plans, factor):  # bug 5240
    base = PACK + f'connections = [{{ from = ["b.p", "c.p"], to = "a.u", factor = {factor} }}]\n'
    base += 'units.c.model = "ash/celsius"'
    assert plans(base, "")
    with pytest.raises(Refused, match='gets "W" here but "kW" elsewhere in the batch'):
        plans(base, 'sweep.grid.b.model = ["ash/celsius", "ash/kelvin"]')


@pytest.mark.parametrize("variant", ['units.w.model = "ash/kelvin"\nconstants.air = "293.15 K"', SHEET])
def test_a_shared_constant_keeps_its_unit_for_a_parameter_without_one(tmp_path, variant):  # bug 5241
    models = [
        interface(f"ash/{name}", parameters=(Variable("t0", unit=measure),))
        for name, measure in (("celsius", "degC"), ("kelvin", "K"))
    ]
    base = 'units.w.model = "ash/celsius"\nunits.w.parameters.t0 = "constants.air"\n'
    base += 'units.a.parameters.gain = "constants.air"\nconstants.air = "20 degC"'
    (tmp_path / "car.toml").write_text(CAR + base)
    (tmp_path / "cases.csv").write_text("name,w.model,constants.air\nnew,ash/kelvin,293.15 K\n")
    (file := tmp_path / "night.toml").write_text(f'base = "car.toml"\n{variant}')
    with pytest.raises(Refused, match=r'"K" here but in "degC" in the vehicle; give a\.gain a value of its'):
        resolve_all(load_all([file]), [MODEL, *models])
    (plan,) = resolve_all(load_all([file], ["units.a.parameters.gain=20"]), [MODEL, *models])
    assert (unit(plan, "a").parameters["gain"], unit(plan, "w").parameters["t0"]) == (20, 293.15)


def test_a_plain_limit_stays_with_the_unit_of_its_signal(plans):  # bug 5242
    with pytest.raises(Refused):
        plans(PACK + 'checks.c = { signal = "b.q", max = 100 }', "", "checks.c.signal=b.p")


def test_a_dated_footer_is_no_sample(plans):  # bug 5243
    other = samples(11) + "2026-03-01 exported by,logger\n"
    assert plans(CYCLE + 'tables.t.range = "A1:B12"', 'tables.t.file = "other.csv"', other=other)
