"""However its times were made, a table feeds the meant rows, or is refused with a line that settles it."""

import re
import zipfile

import numpy as np
import openpyxl
import pytest
from asammdf import MDF, Signal
from msgspec.structs import replace
from scipy.io import savemat
from support.scenario import MODELS, floats, plans, refusal, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read import table_file
from convoy.scenario.read.tables.entry import TableEntry
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.semantics.table_sampling import checked, table_rows

SINGLE = np.float32


def driven(file, options="", top="step = 0.01\nstop = 20"):
    table = f'[tables.c]\nfile = "{file}"\ninterpolation = "hold"\n{options}\n'
    return vehicle(table + wire("c.v", "inverter.demand"), top=top)


def fed(plan):
    return floats(table_rows(plan.tables[0], plan.step_s, 0, plan.steps + 1))


def rows(folder, texts, step_s, steps, values=None, kind="Float64", interpolation="hold", **options):
    cells = zip(texts, values or range(len(texts)), strict=True)
    (folder / "c.csv").write_text("time [s],v\n" + "".join(f"{time},{value}\n" for time, value in cells))
    entry = TableEntry(folder / "c.csv", interpolation, True, range=f"A1:B{len(texts) + 1}", **options)
    series = table_file.read(entry, ("v",), step_s)
    table = checked("c", series, {"v": [Variable("u", kind)]}, step_s, steps, True)
    return floats(table_rows(table, step_s, 0, steps + 1))


def due(times_s, step_s, steps):
    return (np.searchsorted(times_s, (np.arange(steps + 1) + 1e-6) * step_s, "right") - 1).clip(0).tolist()


def shifted(times):
    return times - times[0]


def summed(period_s, k, kind):
    return np.array([0] + [period_s] * k[-1], kind).cumsum()[k]


SPOILT = {  # each means k / hz
    "singles": lambda cut_s, k, hz: SINGLE(k / hz),
    "products": lambda cut_s, k, hz: SINGLE(k) * SINGLE(1 / hz),
    "shifted singles": lambda cut_s, k, hz: shifted(SINGLE(cut_s + k / hz)),
    "a single period": lambda cut_s, k, hz: k * float(SINGLE(1 / hz)),
    "summed singles": lambda cut_s, k, hz: shifted(summed(1 / hz, min(cut_s, 600) * hz + k, "f4")),
    "summed doubles": lambda cut_s, k, hz: summed(1 / hz, k, "f8"),
    "from a date": lambda cut_s, k, hz: shifted(1.7e9 + k / hz),
}


@pytest.mark.parametrize("how", SPOILT)
def test_spoilt_times_feed_the_meant_rows_or_are_refused(tmp_path, how):  # bugs 2491, 2741, 3021 to 3029
    refused = 0
    for seed in range(100):
        random = np.random.default_rng(seed)
        hz = int(random.choice([5, 10, 20, 25, 30, 50, 60, 100, 200, 250, 400, 500, 1000]))
        k = np.r_[0, random.integers(1, random.choice([2, 4, 50]), random.choice([4, 12, 40, 300])).cumsum()]
        written_s = SPOILT[how](random.choice([3, 100, 600, 3600, 43_200]), k, hz)
        form = random.choice(["%.4f", "%f", "%g", "%.7g", "%.9g", "%.17g"])
        texts = [form % each for each in written_s]
        try:
            found = rows(tmp_path, texts, 1 / hz, k[-1])
        except Refused as error:
            assert "round_times = 0 " in str(error)
            refused += 1
            if np.abs(np.array(texts, float) * hz - k).max() > 0.45:
                continue  # these times have lost the rows that they meant
            found = rows(tmp_path, texts, 1 / hz, k[-1], round_times=1 / hz)
        assert found == due(k / hz, 1 / hz, k[-1]), seed
    assert 0 < refused < 100


def test_shifted_singles_with_most_rows_missing_are_refused(tmp_path):  # bug 3022
    meant_s = np.r_[0, np.random.default_rng(1).integers(1, 50, 300).cumsum()] / 250
    with pytest.raises(Refused, match=r"round_times = 0\.004 "):
        rows(tmp_path, shifted(SINGLE(43_200 + meant_s)).tolist(), 0.004, 1000)


def test_so_is_a_sum_of_singles_though_its_only_change_meets_a_step(tmp_path):  # bug 3026
    texts = shifted(summed(0.001, 600_000 + np.arange(200), "f4")).tolist()
    assert texts[128] == 0.125
    with pytest.raises(Refused, match=r"line 3: .* round_times = 0\.001 "):
        rows(tmp_path, texts, 0.001, 199, [0] * 128 + [1] * 72)
    with pytest.raises(Refused, match=r"line 22: .* about midway"):
        rows(tmp_path, texts, 0.001, 199, round_times=0.001)


@pytest.mark.parametrize(
    ("times", "values", "how", "line"),
    [([0, 1, 2, 3.000001, 4], None, {}, 5),
     ([0, 0.5, 2, 3.5, 4], [1, "", 2, 3, 4], {"max_gap": 9}, 5),
     ([0, 1, 2.5, 4], None, {"interpolation": "linear", "kind": "Int32"}, 4),
     ([0, 0.5, 2, 3.5, 3.5, 4], None, {"interpolation": "linear"}, 5)],
    ids=["held", "after an empty cell", "an integer", "a jump"],
)  # fmt: skip
def test_a_refusal_names_the_file_and_the_line(tmp_path, times, values, how, line):  # bug 3029
    with pytest.raises(Refused, match=rf"^c\.csv: line {line}: the time {times[line - 2]} s lies between"):
        rows(tmp_path, times, 1, 4, values, **how)


def test_an_interpolated_or_constant_column_needs_no_line(tmp_path):
    assert rows(tmp_path, [0, 0.3, 1.7, 4.1], 1, 4, [0, 3, 17, 41], interpolation="linear") == pytest.approx(
        [0, 10, 20, 30, 40]
    )
    assert rows(tmp_path, [0, 0.3, 1.7, 4.1], 1, 2, [7] * 4) == [7] * 3


def test_times_that_are_right_as_written_are_never_moved(tmp_path):  # bugs 2490 and 2741
    times_s = np.ceil(np.arange(1001) * 32_768 / 100) / 32_768
    assert rows(tmp_path, times_s.tolist(), 0.01, 1000, round_times=0) == due(times_s, 0.01, 1000)


def test_the_period_that_is_offered_suits_a_log_that_is_finer_than_the_step(tmp_path):
    with pytest.raises(Refused, match=r"round_times = 0\.01 "):
        rows(tmp_path, SINGLE(np.arange(300) / 100).tolist(), 0.1, 20)


@pytest.mark.parametrize("file", ["c.mat", "c.mf4", "c.csv"])
def test_either_line_settles_any_kind_of_file(tmp_path, file):  # bugs 2012 and 2741
    count = np.arange(2001.0)
    times_s = SINGLE(count / 100).astype(float)
    savemat(tmp_path / "c.mat", {"time": times_s, "v": count})
    np.savetxt(tmp_path / "c.csv", np.c_[times_s, count], delimiter=",", header="time,v", comments="")
    with MDF() as mdf:
        mdf.append([Signal(count, times_s, name="v")])
        mdf.save(tmp_path / "c.mf4")
    said = refusal(tmp_path, driven(file))
    assert file in said
    for line, meant_s in zip(re.findall(r"round_times = \S+", said), (count / 100, times_s), strict=True):
        assert fed(*plans(tmp_path, driven(file, line))) == due(meant_s, 0.01, 2000)


@pytest.mark.parametrize("current_models", [False, True])
def test_a_stored_plan_keeps_its_times_between_steps(tmp_path, current_models):
    (tmp_path / "c.csv").write_text("time,v\n0,1\n0.4,2")
    [plan] = plans(tmp_path, driven("c.csv"))
    stored = replace(plan, tables=(replace(plan.tables[0], times_s=np.array([0, 0.4000001]).tobytes()),))
    assert fed(resolve(pinned(stored, current_models=current_models), MODELS)) == fed(stored) != fed(plan)


def test_each_step_of_a_sweep_is_held_to_the_rule(tmp_path):
    (tmp_path / "c.csv").write_text("time,v\n0,1\n0.2,2\n0.25,3")
    said = refusal(tmp_path, driven("c.csv") + "[sweep.grid]\nstep = [0.01, 0.1]")
    assert "c.csv: line 4: the time 0.25 s lies between two steps of 0.1 s" in said


@pytest.mark.parametrize(("period_s", "digits"), [(1, 8), (1, 10), (1e-4, 30)])  # bug 2322
def test_durations_are_as_fine_as_their_column(tmp_path, period_s, digits):
    saved_s = [round(k * period_s / 86400, digits) * 86400 for k in range(200)]
    [plan] = plans(tmp_path, durations(tmp_path, "[h]:mm:ss", saved_s, "A2:A201"))
    assert floats(plan.tables[0].times_s) == pytest.approx(np.arange(200) * period_s, abs=1e-12)


def durations(folder, form, seconds, cells="A2:A4"):
    book = openpyxl.Workbook()
    for row in [["time", "v"], *([float(f"{each / 86400:.15g}"), 1] for each in seconds)]:
        book.active.append(row)
    for (cell,) in book.active[cells]:
        cell.number_format = "h:mm:ss" if isinstance(form, int) else form
    book.save(folder / "western.xlsx")
    with zipfile.ZipFile(folder / "western.xlsx") as old, zipfile.ZipFile(folder / "c.xlsx", "w") as new:
        for name in old.namelist():
            new.writestr(name, old.read(name).replace(b'numFmtId="21"', f'numFmtId="{form}"'.encode()))
    return driven("c.xlsx", "round_times = 0")


@pytest.mark.parametrize("form", ["[SS]", "[SS].00", "[MM]", "[H]", "[Red][S];@", "[ss]", 21, 33, 76, 79, 80])
def test_a_duration_is_read_in_any_format(tmp_path, form):  # bug 2015
    [plan] = plans(tmp_path, durations(tmp_path, form, [0, 0.0005, 10]))
    assert floats(plan.tables[0].times_s) == [0, 0.0005, 10]


@pytest.mark.parametrize("form", [34, 35, 55, 56, 77, "[=0]0;[ss]"])
def test_days_that_may_be_no_duration_are_never_seconds(tmp_path, form):
    assert "shows it as a date or a time" in refusal(tmp_path, durations(tmp_path, form, [0, 10, 30]))


def test_nor_are_durations_that_have_lost_their_format(tmp_path):
    assert "fraction of a day" in refusal(tmp_path, durations(tmp_path, 21, [0, 10, 30], "A4:A4"))


@pytest.mark.parametrize(
    "csv", ["time,v\n0,100 200", "time,v\n0,100 200\n1,5", "time;v\n0;100 200\n1;1 300.5"]
)
def test_an_array_is_not_fed_as_one_number(tmp_path, csv):  # bug 2018
    (tmp_path / "c.csv").write_text(csv)
    assert 'line 2: "100 200" may be one number or an array' in refusal(tmp_path, driven("c.csv"))
    assert fed(*plans(tmp_path, driven("c.csv", 'decimal = "."')))[0] == 100200
