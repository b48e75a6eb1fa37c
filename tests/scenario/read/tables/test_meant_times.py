"""A table feeds the row that its author meant, however its times and numbers were stored."""

import zipfile

import numpy as np
import openpyxl
import pytest
from asammdf import MDF, Signal
from msgspec.structs import replace
from scipy.io import savemat
from support.scenario import MODELS, floats, plans, refusal, vehicle, wire

from convoy.scenario.read.tables import doubtful_times
from convoy.scenario.read.tables.meant_times import meant
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.semantics.table_sampling import table_rows


def driven(file, options="", top="step = 0.01\nstop = 20"):
    table = f'[tables.c]\nfile = "{file}"\ninterpolation = "hold"\n{options}\n'
    return vehicle(table + wire("c.v", "inverter.demand"), top=top)


def fed(plan):
    return floats(table_rows(plan.tables[0], plan.step_s, 0, plan.steps + 1))


def summed(count, period_s, kind):
    return np.array([0] + [period_s] * (count - 1), kind).cumsum()


def printed(times, form):
    return np.array([float(form % each) for each in times])


@pytest.mark.parametrize("file", ["c.mat", "c.mf4", "c.csv"])
def test_single_precision_times_feed_their_own_rows(tmp_path, file):  # bug 2012
    count = np.arange(2001.0)
    times = (count / 100).astype("f4")
    savemat(tmp_path / "c.mat", {"time": times, "v": count})
    np.savetxt(tmp_path / "c.csv", np.c_[times, count], delimiter=",", header="time,v", comments="")
    with MDF() as mdf:
        mdf.append([Signal(count, times, name="v")])
        mdf.save(tmp_path / "c.mf4")
    [plan] = plans(tmp_path, driven(file))
    assert fed(plan) == count.tolist()
    stored = replace(plan, tables=(replace(plan.tables[0], times_s=times.astype("f8").tobytes()),))
    assert fed(resolve(pinned(stored), MODELS)) == fed(stored) != fed(plan)


SPOILT = {
    "single": lambda k, hz: (k / hz).astype("f4"),
    "product": lambda k, hz: k.astype("f4") * np.float32(1 / hz),
    "nine digits": lambda k, hz: printed((k / hz).astype("f4"), "%.9g"),
    "six decimals": lambda k, hz: printed((k / hz).astype("f4"), "%f"),
    "minutes": lambda k, hz: (k / hz / 60).astype("f4").astype("f8") * 60,
    "summed": lambda k, hz: summed(len(k), 1 / hz, "f8"),
    "summed finer": lambda k, hz: summed(len(k) * 10, 0.1 / hz, "f8")[::10],
    "summed singles": lambda k, hz: summed(len(k), 1 / hz, "f4"),
    "from a date": lambda k, hz: (1.7e9 + k / hz) - 1.7e9,
}


def assert_on_steps(times_s, steps, hz):
    assert np.abs(meant(times_s.astype("f8")) * hz - steps).max() < 1e-7


@pytest.mark.parametrize("how", SPOILT)
@pytest.mark.parametrize(
    ("hz", "count"), [(10, 300), (100, 360_001), (1000, 20_000), (60, 9000), (1024, 9000)]
)
def test_every_row_of_an_even_log_falls_on_its_step(how, hz, count):
    assert_on_steps(SPOILT[how](np.arange(count), hz), np.arange(count), hz)


@pytest.mark.parametrize("how", ["single", "summed"])
def test_so_does_every_row_of_a_log_of_changes(how):
    random, all_s = np.random.default_rng(1), SPOILT[how](np.arange(360_000), 100)
    for _ in range(100):
        steps = np.unique([0, *random.integers(360_000, size=random.integers(4, 60))])
        assert_on_steps(all_s[steps], steps, 100)


def test_times_that_are_meant_to_miss_a_step_stay():
    random, even = np.random.default_rng(2), np.arange(100_000) / 100
    tens = np.arange(1.0, 40) * 10
    for times_s in (
        [0, 1000.0001],
        [0, 3600.000001],
        [0, 10, 10.0000000001, 20],
        [0, 100 + 1 / 1024],
        [0, *tens + 1e-6],
        sorted([*tens, *tens + 1e-6]),
        [*even, 1000.0001],
        np.arange(1000) * 0.1,
        even * 1.00001,
        (even + random.integers(20, size=len(even)) / 1e6).round(6),
        np.sort(random.uniform(0, 3600, 5000)),
    ):
        assert np.array_equal(meant(np.array(times_s, "f8")), times_s), times_s[:4]


def test_so_do_those_of_an_exact_clock_with_any_period():
    random = np.random.default_rng(3)
    for _ in range(1000):
        period_s = random.integers(1, 9999) / 10.0 ** random.integers(10)
        times_s = random.choice([0, 100, -5]) + np.delete(np.arange(random.integers(9, 500)), 4) * period_s
        assert np.array_equal(meant(times_s), times_s)


@pytest.mark.parametrize(
    ("times", "period_s"),
    [(np.arange(2001) * float(np.float32(0.1)), 0.1), (printed(summed(2001, 0.01, "f4"), "%.7g"), 0.01)],
    ids=["a single period", "seven digits"],
)  # fmt: skip
def test_further_traces_of_single_precision_are_mended(times, period_s):  # bug 2321
    assert np.abs(meant(times.astype(float)) - np.arange(2001) * period_s).max() < 1e-12


@pytest.mark.parametrize("rate_hz", [2048, 32768])
def test_so_are_no_stamps_that_are_only_ever_late(rate_hz):  # bug 2490
    times_s = np.ceil(np.arange(1001) * rate_hz / 100) / rate_hz
    assert np.array_equal(meant(times_s), times_s)


@pytest.mark.parametrize("form", ["%f", "%s", "%.7g", "%.17g"])
@pytest.mark.parametrize(("hz", "count"), [(10, 2001), (50, 2001), (100, 2001), (100, 20)])
def test_shifted_singles_are_mended_or_doubted_with_their_period(form, hz, count):  # bugs 2321, 2491
    for cut_s in 3, 10, 20, 40, 100, 250, 500, 600, 1000, 3600:
        written_s = printed((cut_s + np.arange(count) / hz).astype("f4") - np.float32(cut_s), form)
        times_s, doubt = doubtful_times.read(written_s, None)
        if doubt:
            times_s, _ = doubtful_times.read(written_s, doubt.period_s)
        assert np.abs(times_s - np.arange(count) / hz).max() < 1e-12


def test_each_remedy_for_such_a_time_works(tmp_path):
    def scenario(rows):
        (tmp_path / "c.csv").write_text("\n".join(["time,v", "0,1", *rows.split(), "1,3", "2,4"]))
        return driven("c.csv")

    assert "0.4000001 s comes just after a step" in refusal(tmp_path, scenario("0.4000001,2"))
    for rows, values in {"0.4,2": [2, 2], "0.4,1 0.4000001,2": [1, 2], "0.4000001,1": [1, 1]}.items():
        assert fed(*plans(tmp_path, scenario(rows)))[40:42] == values


@pytest.mark.parametrize("start_s", [0.1, 5, 100.3, 3600, -2.5])
@pytest.mark.parametrize("how", ["double", "single", "counted"])
def test_a_double_clock_that_adds_a_single_may_start_anywhere(start_s, how):  # bug 2660
    period_s, first = float(np.float32(0.1)), round(start_s * 10)
    start = {"double": start_s, "single": float(np.float32(start_s)), "counted": first * period_s}[how]
    assert_on_steps(np.cumsum([start, *[period_s] * 300]), first + np.arange(301), 10)


def test_a_long_binary_clock_is_left_alone():  # bug 2326
    times_s = np.random.default_rng(0).integers(1, 200, 20_000).cumsum() / 1024
    assert np.array_equal(meant(times_s), times_s)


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
    return driven("c.xlsx")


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
