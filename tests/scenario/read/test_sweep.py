"""One vehicle file and a grid or a sheet of cases give a batch."""

import pytest
from support.scenario import MODELS, floats, interface, plans, refusal, unit, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load_all
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.settings import settings
from convoy.scenario.resolve.unresolve import pinned

CYCLE = '[tables.cycle]\nfile = "city.csv"\n' + wire("cycle.v", "inverter.demand")
CASES = '[sweep]\ncases = "cases.csv"\n'


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "city.csv").write_text("time,v\n0,1\n9,1\n")
    (tmp_path / "road.csv").write_text("time,v\n0,2\n9,2\n")
    return tmp_path


def test_a_grid_gives_every_combination_named_by_its_values(folder):
    grid = '[sweep.grid]\npack.soc0 = [0.2, 0.8]\n"cycle.file" = ["city.csv", "road.csv"]\nstop = [2]'
    batch = plans(folder, vehicle(CYCLE + grid, pack="parameters = { soc0 = 0.5, series = 96 }"))
    assert [(p.name, unit(p, "pack").parameters, floats(p.tables[0].values)[0], p.steps) for p in batch] == [
        (f"night_soc0={soc0}_cycle={cycle}_stop=2", {"soc0": soc0, "series": 96}, speed, 20)
        for soc0 in (0.2, 0.8)
        for cycle, speed in (("city", 1), ("road", 2))
    ]
    assert batch[0].tables[0].values is batch[2].tables[0].values


def test_files_of_one_batch_share_their_tables(folder):
    for name in "ab":
        (folder / f"{name}.toml").write_text(vehicle(CYCLE))
    first, second = load_all([folder / "a.toml", folder / "b.toml"])
    assert first.tables["cycle"] is second.tables["cycle"]


def test_names_outlive_changes_to_the_grid_and_never_clash(folder):
    def names(values):
        return [plan.name for plan in plans(folder, vehicle(f"[sweep.grid]\n{values}"))]

    assert names("pack.map = [[1,2,3,4]]")[0] == names("pack.map = [[0,0,0,0], [1,2,3,4]]")[1]
    awkward = names(f'pack.label = ["a/b", "a b", "A-B", "{"x" * 300}1", "{"x" * 300}2"]')
    assert len({name.lower() for name in awkward}) == 5


def test_another_model_drops_the_vehicles_pin(folder):
    grid = '[sweep.grid]\npack.model = ["voltcell/cells", "voltcell/cells_lfp"]\npack.parameters.model = [3]'
    batch = plans(folder, vehicle(grid, pack='version = "cdcdcd"'))
    assert [(p.name, unit(p, "pack").sha256[:2], unit(p, "pack").parameters) for p in batch] == [
        ("night_pack=cells_model=3", "cd", {"model": 3}),
        ("night_pack=cells_lfp_model=3", "12", {"model": 3}),
    ]


@pytest.mark.parametrize("order", [1, -1])
def test_a_cases_own_pin_holds_for_its_own_model(folder, order):
    axes = ['pack.version = ["cdcdcd"]', 'pack.model = ["voltcell/cells_lfp"]'][::order]
    text = vehicle("\n".join(["[sweep.grid]", *axes]), pack='version = "cdcdcd"')
    assert "cdcdcd" in refusal(folder, text).rpartition("case ")[2].partition(": ")[2]


def test_a_sheet_of_cases_sets_values_by_their_models_types(folder):
    (folder / "cases.csv").write_text(
        "Winter study;;;\n\n"
        "Name;PACK.SOC0;pack.T0 [°C];pack.label;pack.aged;pack.mode;pack.seed;cycle.file;stop [ms];Notes\n"
        "kalt 1;0,25;-20;007;TRUE;eco;9007199254740993;road.csv;2000;first\n"
        ";;;;;;;;;\n"
        "as built\n",
        encoding="cp1252",
    )
    cold, built = plans(folder, vehicle(CYCLE + CASES, pack="parameters = { soc0 = 0.5 }"))
    assert (cold.name, cold.steps, floats(cold.tables[0].values)[0]) == ("night-kalt-1", 20, 2)
    assert unit(cold, "pack").parameters == (
        {"soc0": 0.25, "T0": 273.15 - 20, "label": "007", "aged": True, "mode": 10, "seed": 2**53 + 1}
    )
    assert (built.name, built.steps, unit(built, "pack").parameters) == ("night-as-built", 10, {"soc0": 0.5})


def test_a_row_without_a_name_may_state_the_units(folder):
    (folder / "cases.csv").write_text("name,pack.T0,pack.soc0,stop\n,[°C],-,ms\ncold,-20,0.5,2000\n", "utf-8")
    [cold] = plans(folder, vehicle(CASES))
    assert (cold.steps, unit(cold, "pack").parameters) == (20, {"T0": 273.15 - 20, "soc0": 0.5})
    (folder / "cases.csv").write_text("pack.label\nA\nB\n")
    assert len(plans(folder, vehicle(CASES))) == 2


def test_a_number_with_its_unit_has_the_sheets_decimal_mark(folder):
    (folder / "cases.csv").write_text("pack.T0;stop;pack.label\n20,5\u00a0°C;2.000 ms;1,5 l\n", "utf-8")
    [plan] = plans(folder, vehicle(CASES))
    assert (plan.steps, unit(plan, "pack").parameters) == (20, {"T0": 273.15 + 20.5, "label": "1,5 l"})


def test_a_tables_file_may_lie_in_the_home_folder(folder, monkeypatch):
    monkeypatch.setenv("HOME", str(folder))
    [plan] = plans(folder, vehicle(CYCLE + '[sweep.grid]\ncycle.file = ["~/road.csv"]'))
    assert floats(plan.tables[0].values)[0] == 2


def test_a_sweep_file_can_replace_its_vehicles_times_and_signals(folder):
    (folder / "van.toml").write_text(vehicle(""))
    (plan,) = plans(
        folder, 'base = "van.toml"\nstop = 3\nkeep = ["pack.voltage"]\nsweep.grid.pack.soc0 = [1]'
    )
    assert (plan.steps, [column.name for column in plan.columns]) == (30, ["pack.voltage"])


def test_a_sweep_file_names_its_vehicle_and_each_path_is_beside_its_own_file(folder):
    (folder / "cars").mkdir()
    (folder / "cars/city.csv").write_text("time,v\n0,3\n9,3\n")
    (folder / "cars/van.toml").write_text(
        'keep = ["*", "constants.*"]\n' + vehicle(CYCLE + "[constants]\nair = 1")
    )
    (folder / "cases.csv").write_text("cycle.file,pack.soc0\nroad.csv,1\n,0\n")
    batch = plans(folder, f'base = "cars/van.toml"\n{CASES}grid.constants.air = [5]')
    assert [(p.name, floats(p.tables[0].values)[0], floats(p.tables[1].values)) for p in batch] == [
        ("night-0001_air=5", 2, [5]),
        ("night-0002_air=5", 3, [5]),
    ]


@pytest.mark.parametrize(
    ("sweep", "cases", "message"),
    [
        ("[sweep]", "", "night.toml: sweep: is empty"),
        ("[sweep.grid]\npakc.soc0 = [1]", "", 'cannot set "pakc.soc0"; did you mean "pack.soc0"?'),
        ("[sweep.grid]\npack.soc0 = 1", "", "must be a list of at least one value"),
        ("[sweep.grid]\npack.soc0 = [1, 1]", "", "lists a value twice"),
        (
            "[sweep.grid]\npack.soc0 = [1, 2]",
            "",
            "night.toml: case soc0=2: units.pack: parameter soc0: 2 is above",
        ),
        ("[sweep.grid]\nstop = [true]", "", "sweep.grid: stop: must be a number, not true"),
        ("[sweep.grid]\n" + "".join(f"pack.p{n} = [1, 2, 3]\n" for n in range(30)), "", "limit of 100,000"),
        (
            CASES,
            "pack.soc0\n0.5\nhigh",
            "night.toml with cases.csv: line 3: units.pack: parameter soc0: must be",
        ),
        (CASES, "pack.soc0\n0,123\n1,5", "line 3: units.pack: parameter soc0: 1.5 is above"),
        (CASES, "name,soc0\na,1", 'cases.csv: line 1: cannot set "soc0"'),
        (CASES, "stop,STOP\n1,1", 'two columns set "STOP"'),
        (CASES, "stop,,pack.soc0\n1,2,1", "column 2 has values but no heading"),
        (CASES, "name,stop\na,1\nA,2", 'cases.csv: line 3: the name "A" is taken by line 2'),
        (CASES, "name,stop\na,1\nTotal,1", "looks like a summary"),
        (CASES, "name;stop\na;1.200", "may have decimals or thousands"),
        (CASES, "name;stop\na;1.200 s", "may have decimals or thousands"),
        (CASES + "grid.stop = [1]", "stop\n1", 'sets "stop", and so does cases.csv'),
    ],
    ids=lambda text: text[-30:],
)
def test_a_bad_sweep_is_refused(folder, sweep, cases, message):
    (folder / "cases.csv").write_text(cases)
    assert message in refusal(folder, vehicle(sweep))


def test_names_that_differ_only_in_signs_are_told_apart(folder):
    (folder / "cases.csv").write_text("name,stop\nSOC<20,1\nSOC>20,1\nT<0,1\na/b,1\na:b,1")
    names = [plan.name.removeprefix("night-") for plan in plans(folder, vehicle(CASES))]
    assert names[:3] == ["SOC-lt-20", "SOC-gt-20", "T-0"]
    assert len(set(names)) == 5 and names[3].startswith("a-b-")


WIRED = wire("pack.voltage", "inverter.dc_voltage") + wire("pack.count", "inverter.count", "factor = 1")


def test_resolutions_are_set_by_pattern_and_can_be_swept(folder):
    own = wire("inverter.current", "pack.current", "resolution = 2")
    (folder / "van.toml").write_text(vehicle(WIRED + own))
    assert [c.resolution for c in plans(folder, vehicle(WIRED + own))[0].connections] == [None, None, 2]
    batch = plans(
        folder, 'base = "van.toml"\nresolutions."*" = 9\nsweep.grid.resolutions."*.dc_*" = [0.1, 1]'
    )
    assert [(plan.name, *(c.resolution for c in plan.connections)) for plan in batch] == [
        ("night_resolution=0.1", 0.1, None, 2),
        ("night_resolution=1", 1, None, 2),
    ]


@pytest.mark.parametrize(
    ("rest", "message"),
    [
        ("resolution = 1", "inverter.count is Int64, and only a floating-point input can have a resolution"),
        ("resolution = 0", "connection 2: resolution: must be a finite number above 0"),
        ("resolution = nan", "must be a finite number above 0"),
        ('[resolutions]\n"*" = true', 'resolutions: "*": must be a finite number above 0'),
        ("[resolutions]\ninverter.count = 1", 'no connected floating-point input fits "inverter.count"'),
    ],
)
def test_a_bad_resolution_is_refused(folder, rest, message):
    assert message in refusal(folder, vehicle(WIRED + rest))


def test_columns_of_labels_set_nothing_and_stay_with_the_run(folder):
    (folder / "cases.csv").write_text(
        "name,Test ID,Owner,weight,cycle.file\nSOC<20,17,Pack team,2.5,road.csv"
    )
    [plan] = plans(folder, vehicle(CYCLE + CASES + 'labels = ["Weight"]'))
    labels = {
        "case": "SOC<20",
        "Test ID": "17",
        "Owner": "Pack team",
        "weight": "2.5",
        "cycle.file": "road.csv",
    }
    assert labels.items() <= settings(plan).items() and unit(plan, "pack").parameters == {}
    assert resolve(pinned(plan), MODELS) == plan


@pytest.mark.parametrize(
    ("heading", "cell"),
    [("mode", "eco"), ("Pack mode", "eco"), ("pakc.mode", "eco"), ("SOC", "0.2"), ("ambient", "20 degC"),
     ("aged?", "true"), ("model", "voltcell/cells"), ("cycle file", "road.csv"), ("stop_min", "long"),
     ("label", "7"), ("pakc.cell_id", "7")],
)  # fmt: skip
def test_what_may_be_a_mistyped_setting_is_no_label_until_declared(folder, heading, cell):
    (folder / "cases.csv").write_text(f"name,{heading},pack.soc0\na,{cell},1")
    assert f'add labels = ["{heading}"]' in refusal(folder, vehicle(CASES))
    assert plans(folder, vehicle(CASES + f'labels = ["{heading}"]'))[0].stated.labels[heading] == cell


def test_a_fraction_does_not_pass_as_a_percentage(folder):
    (folder / "cases.csv").write_text("pack.soc [-],pack.seed [-]\n0.8,9007199254740993")
    (folder / "night.toml").write_text('step = 1\nstop = 1\nunits.pack.model = "a/m"\n' + CASES)
    [scenario] = load_all([folder / "night.toml"])

    def model(measure):
        return [interface("a/m", parameters=(Variable("soc", unit=measure), Variable("seed", "Int64")))]

    assert unit(resolve(scenario, model(None)), "pack").parameters == {"soc": 0.8, "seed": 2**53 + 1}
    with pytest.raises(Refused, match='is in "%", but its value is in "-"'):
        resolve(scenario, model("%"))


@pytest.mark.parametrize(
    "names",
    [("Ambient 20", "Ambient-20"), ("SOC<20", "soc 20"), ("SOC>20", "SOC<20", "SOC-lt-20"),
     ("SOC<20", "SOC>20", "SOC-20")],
)  # fmt: skip
def test_a_case_that_would_take_the_name_of_another_is_refused(folder, names):  # bug 3169
    (folder / "cases.csv").write_text("name,stop\n" + "".join(f"{name},1\n" for name in names))
    assert f'"{names[-2]}" and "{names[-1]}" both give the run name' in refusal(folder, vehicle(CASES))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3169: a clash renames both cases")
def test_a_case_keeps_its_name_beside_a_new_one_that_differs_only_in_signs(folder):
    names = set()
    for added in "", "SOC>20,1":
        (folder / "cases.csv").write_text(f"name,stop\nSOC<20,1\n{added}")
        names.add(plans(folder, vehicle(CASES))[0].name)
    assert len(names) == 1
