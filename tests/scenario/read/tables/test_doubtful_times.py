"""However its times were made, a table feeds the meant rows, or is refused with a line that settles it."""

import re
from contextlib import suppress

import numpy as np
import pytest
from asammdf import MDF, Signal
from scipy.io import savemat
from support.scenario import floats, plans, refusal, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read import table_file
from convoy.scenario.read.tables import doubtful_times
from convoy.scenario.read.tables.entry import TableEntry
from convoy.scenario.semantics.table_sampling import checked, table_rows

SINGLE = np.float32
LONG = ["%.15g", "%.17g"]
ANY = ["%f", "%s", "%.7g", "%.9g", *LONG]


def fed(folder, texts, step_s, steps, values=None, kind="Float64", interpolation="hold", unit="s", **options):
    rows = zip(texts, values or range(len(texts)), strict=True)
    (folder / "c.csv").write_text(f"time [{unit}],v\n" + "".join(f"{time},{value}\n" for time, value in rows))
    series = table_file.read(
        TableEntry(folder / "c.csv", interpolation, True, decimal=".", **options), ("v",)
    )
    table = checked("c", series, {"v": [Variable("u", kind)]}, step_s, steps, True)
    return floats(table_rows(table, step_s, 0, steps + 1))


def due(times_s, step_s, steps):
    return (np.searchsorted(times_s, (np.arange(steps + 1) + 1e-6) * step_s, "right") - 1).clip(0).tolist()


def shifted(times):
    return times - times[0]


def summed(start_s, period_s, k, kind):
    return np.array([start_s] + [period_s] * k[-1], kind).cumsum()[k]


def stamps(random, k, hz, phase_s=0):
    clock_hz = random.choice([1024, 2048, 4096, 32768, 65536])
    return random.choice([np.ceil, np.floor])((k / hz + phase_s) * clock_hz) / clock_hz


def late(random, k, hz, share, most_us):
    late_us = (random.random(len(k)) < share) * random.integers(1, most_us + 1, len(k))
    return (k * (1000 // hz) * 1000 + late_us) / 1e6


TICKS = {  # each means k / hz
    "singles": lambda r, k, hz: SINGLE(k / hz),
    "products": lambda r, k, hz: SINGLE(k) * SINGLE(1 / hz),
    "shifted singles": lambda r, k, hz: shifted(SINGLE(r.choice([3, 7.3, 37.5, 100, 600, 1800]) + k / hz)),
    "a single period": lambda r, k, hz: k * float(SINGLE(1 / hz)),
    "a single period, summed": lambda r, k, hz: summed(0, SINGLE(1 / hz), k, "f8"),
    "summed singles": lambda r, k, hz: summed(0, 1 / hz, k, "f4"),
    "summed doubles": lambda r, k, hz: summed(0, 1 / hz, k, "f8"),
    "from a date": lambda r, k, hz: shifted(1.7e9 + k / hz),
    "doubles": lambda r, k, hz: k / hz,
}
STAMPS = {  # each means what it says
    "a binary clock": stamps,
    "a binary clock, shifted": lambda r, k, hz: shifted(stamps(r, k, hz, r.random())),
    "an uneven binary clock": lambda r, k, hz: (k * 103 + k * k % 7) / 1024,
    "jitter": lambda r, k, hz: late(r, k, hz, r.choice([0.02, 0.1, 1]), r.choice([1, 5, 50, 500])),
}
MOST_REFUSED = {  # of a hundred tables
    "singles": 3, "products": 11, "shifted singles": 55, "a single period": 20, "a single period, summed": 20,
    "summed singles": 23, "summed doubles": 1, "from a date": 3, "doubles": 1, "a binary clock": 45,
    "a binary clock, shifted": 67, "an uneven binary clock": 7, "jitter": 20,
}  # fmt: skip


def drawn(random, how):
    """A table's times as text, the times that they mean, and a run's step and steps."""
    hz = int(random.choice([1, 2, 4, 5, 10, 20, 25, 30, 40, 50, 60, 100, 200, 250, 500, 1000]))
    k = np.arange(random.choice([3, 5, 10, 20, 40, 300, 1001, 2001]))
    if how in TICKS and how not in ("shifted singles", "from a date"):
        k += hz * random.choice([0, 0, 5])
    form = random.choice(ANY if how in TICKS else ["%f", *LONG])
    texts = [form % each for each in (TICKS | STAMPS)[how](random, k, hz)]
    meant_s = k / hz if how in TICKS else np.array(texts, float)
    step_s = float(random.choice([1 / hz, 1 / hz, 0.01, 0.1 / hz]))
    return texts, meant_s, step_s, min(int(meant_s[-1] / step_s) + 2, 50_000)


@pytest.mark.parametrize("how", TICKS | STAMPS)
def test_a_table_feeds_the_meant_rows_or_is_refused_with_a_line_that_does(tmp_path, how):  # bugs 2491, 2741
    refused = 0
    for seed in range(100):
        texts, meant_s, *run = drawn(np.random.default_rng(seed), how)
        try:
            rows = fed(tmp_path, texts, *run)
        except Refused as error:
            refused += 1
            rounded, as_written = map(float, re.findall(r"round_times = (\S+)", str(error)))
            rows = fed(tmp_path, texts, *run, round_times=rounded if how in TICKS else as_written)
        assert np.array_equal(rows, due(meant_s, *run)), seed
    assert refused <= MOST_REFUSED[how]


@pytest.mark.parametrize(("hz", "steps"), [(10, 1000), (20, 600), (20, 2000), (5, 2000), (10, 20_000)])
def test_a_single_period_with_fifteen_digits_needs_no_line(tmp_path, hz, steps):  # bug 2740
    texts = [f"{k * float(SINGLE(1 / hz)):.15g}" for k in range(steps + 1)]
    assert np.array_equal(fed(tmp_path, texts, 1 / hz, steps), range(steps + 1))


@pytest.mark.parametrize(
    ("hz", "share", "most_us"),
    [(10, 0.02, 1), (10, 0.1, 5), (10, 0.02, 50), (1, 1, 500), (100, 1, 50), (100, 1, 500), (1000, 1, 50)],
)
def test_nor_does_a_log_with_jitter(tmp_path, hz, share, most_us):  # bug 2747
    for seed in range(10):
        times_s = late(np.random.default_rng(seed), np.arange(2001), hz, share, most_us)
        rows = fed(tmp_path, [f"{each:f}" for each in times_s], 1 / hz, 2000)
        assert np.array_equal(rows, due(times_s, 1 / hz, 2000)), seed


def test_a_log_of_changes_is_no_exception():
    random, all_s = np.random.default_rng(1), TICKS["products"](None, np.arange(360_000), 100).astype(float)
    doubted = 0
    for _ in range(100):
        steps = np.unique([0, *random.integers(360_000, size=random.integers(4, 60))])
        times_s, doubt = doubtful_times.read(all_s[steps], None)
        if doubt:
            doubted += 1
            times_s, _ = doubtful_times.read(all_s[steps], doubt.period_s)
        assert np.abs(times_s * 100 - steps).max() < 1e-7
    assert doubted <= 1


def test_a_sum_that_has_drifted_by_whole_rows_is_not_rounded(tmp_path):
    with pytest.raises(Refused, match="about midway"):
        fed(tmp_path, summed(0, 0.001, np.arange(5000, 30_000), "f4"), 0.001, 9, round_times=0.001)


def test_a_doubt_that_changes_no_row_needs_no_line(tmp_path):  # bug 2747
    texts = [0, 1, 2, 3.000001, 4, 5]
    assert fed(tmp_path, texts, 2, 2) == [0, 2, 4]
    assert fed(tmp_path, texts, 1, 2) == [0, 1, 2]
    assert fed(tmp_path, texts, 1, 5, [1, 1, "", "", 1, 2], max_gap=9) == [1, 1, 1, 1, 1, 2]
    assert fed(tmp_path, texts, 1, 5, interpolation="linear") == pytest.approx(range(6), abs=1e-5)


def test_an_interpolated_table_jumps_for_an_integer_and_between_equal_times(tmp_path):
    for texts, kind in ([0, 1, 2, 3.000001, 4], "Int32"), ([0, 1, 2, 3.000001, 3.000001, 4], "Float64"):
        with pytest.raises(Refused, match=r"3\.000001 s .* round_times = 1\.0 "):
            fed(tmp_path, texts, 1, 4, kind=kind, interpolation="linear")


@pytest.mark.parametrize("file", ["c.mat", "c.mf4", "c.csv"])
def test_either_line_settles_any_kind_of_file(tmp_path, file):  # bug 2741
    def scenario(line):
        table = f'[tables.c]\nfile = "{file}"\ninterpolation = "hold"\n{line}\n'
        return vehicle(table + wire("c.v", "inverter.demand"), top="step = 0.01\nstop = 20")

    count = np.arange(2001.0)
    times_s = shifted(SINGLE(600 + count / 100)).astype(float)
    savemat(tmp_path / "c.mat", {"time": times_s, "v": count})
    np.savetxt(tmp_path / "c.csv", np.c_[times_s, count], delimiter=",", header="time,v", comments="")
    with MDF() as mdf:
        mdf.append([Signal(count, times_s, name="v")])
        mdf.save(tmp_path / "c.mf4")
    lines = re.findall(r"round_times = \S+", refusal(tmp_path, scenario("")))
    for line, meant_s in zip(lines, (count / 100, times_s), strict=True):
        [plan] = plans(tmp_path, scenario(line))
        assert floats(table_rows(plan.tables[0], 0.01, 0, 2001)) == due(meant_s, 0.01, 2000)


@pytest.mark.parametrize("hz", [16, 51.2, 64, 102.4, 128, 204.8, 256, 512, 1024, 1024 / 3, 2048, 2500, 4000])
def test_an_even_log_needs_no_line_at_any_rate(tmp_path, hz):  # bug 2860
    for k in np.arange(40), np.arange(3000), np.delete(np.arange(3000), [4, 90, 91]):
        for form in "%.17g", "%f":
            texts = [form % each for each in k / hz]
            assert fed(tmp_path, texts, 0.01, 100) == due(k / hz, 0.01, 100)


def assert_right_or_refused(folder, texts, meant_s, step_s, **options):
    steps = int(meant_s[-1] / step_s)
    try:
        rows = fed(folder, texts, step_s, steps, **options)
    except Refused as error:
        assert f"round_times = {np.diff(meant_s).min().round(9)} " in str(error)
    else:
        assert np.array_equal(rows, due(meant_s, step_s, steps))


@pytest.mark.parametrize("hz", [10, 20, 100])
def test_seconds_from_a_workbooks_dates_need_no_line(tmp_path, hz):  # bug 3020
    times_s = shifted(45_000 + (10_000 + np.arange(2001) / hz) / 86_400) * 86_400
    assert np.array_equal(fed(tmp_path, [f"{each:.15g}" for each in times_s], 1 / hz, 2000), range(2001))


@pytest.mark.parametrize(
    ("hz", "cut_s", "form", "count"),
    [(100, 600, "%.5f", 2001), (100, 600, "%g", 2001), (50, 3600, "%.4f", 2001), (200, 1800, "%g", 12_001)],
)
def test_shifted_singles_may_have_few_digits(tmp_path, hz, cut_s, form, count):  # bug 3021
    meant_s = np.arange(count) / hz
    assert_right_or_refused(tmp_path, [form % t for t in shifted(SINGLE(cut_s + meant_s))], meant_s, 1 / hz)


@pytest.mark.parametrize(
    ("hz", "cut_s", "longest"),
    [(100, 18_000, 11), (100, 43_200, 11), (100, 70_000, 1), (200, 43_200, 1), (1000, 10_000, 1)],
)
def test_or_a_grid_nearly_as_coarse_as_their_period(tmp_path, hz, cut_s, longest):  # bug 3022
    meant_s = np.r_[0, np.random.default_rng(1).integers(1, longest + 1, 2000).cumsum()] / hz
    assert_right_or_refused(tmp_path, shifted(SINGLE(cut_s + meant_s)).tolist(), meant_s, 0.01)


@pytest.mark.parametrize(("cut_s", "count"), [(600, 2001), (100, 2001), (600, 200), (300, 300), (500, 2001)])
def test_a_sum_of_singles_may_be_cut_and_shifted(tmp_path, cut_s, count):  # bug 3026
    times_s = shifted(summed(0, 0.01, cut_s * 100 + np.arange(count), "f4"))
    assert_right_or_refused(tmp_path, times_s.tolist(), np.arange(count) / 100, 0.01)


@pytest.mark.parametrize(("unit", "unit_s"), [("min", 60), ("h", 3600)])
def test_six_decimals_are_those_of_the_files_unit(tmp_path, unit, unit_s):  # bug 3027
    assert_right_or_refused(tmp_path, [f"{k / unit_s:f}" for k in range(601)], np.arange(601.0), 1, unit=unit)


@pytest.mark.parametrize(
    ("hz", "k", "form"),
    [(128, np.r_[:30_000], "%.7g"), (512, np.r_[:12_001], "%.7g"), (256, np.r_[:30_000], "%.8g"),
     (256, np.r_[:2001, 17_361:19_362], "%f"), (128, np.r_[:3000], "%.5f"), (128, np.r_[:3000], "%g")],
)  # fmt: skip
def test_an_even_binary_log_may_have_few_digits_or_a_pause(tmp_path, hz, k, form):  # bug 3023
    assert fed(tmp_path, [form % each for each in k / hz], 0.01, 390) == due(k / hz, 0.01, 390)


def test_a_log_with_jitter_may_start_before_the_run(tmp_path):  # bug 3028
    times_s = late(np.random.default_rng(0), np.arange(-6000, 2001), 10, 1, 500)
    assert fed(tmp_path, [f"{each:f}" for each in times_s], 0.1, 2000) == due(times_s, 0.1, 2000)


@pytest.mark.parametrize("form", ["%f", "%s", "%.7g", "%.17g"])
@pytest.mark.parametrize(("hz", "count"), [(10, 2001), (50, 2001), (100, 2001), (100, 20)])
def test_a_doubt_about_shifted_singles_is_wide_enough_to_refuse(tmp_path, form, hz, count):  # bug 3029
    meant_s = np.arange(count) / hz
    for cut_s in 3, 10, 20, 40, 100, 250, 500, 600, 1000, 3600:
        texts = [form % each for each in shifted(SINGLE(cut_s + meant_s))]
        assert_right_or_refused(tmp_path, texts, meant_s, 1 / hz)


def test_a_few_shifted_singles_may_have_few_digits(tmp_path):  # bug 3021
    meant_s = np.arange(6) / 100
    assert_right_or_refused(tmp_path, [f"{t:.5f}" for t in shifted(SINGLE(600 + meant_s))], meant_s, 0.01)


def test_a_few_shifted_singles_may_have_a_coarse_grid(tmp_path):  # bug 3022
    meant_s = np.arange(40) / 1000
    assert_right_or_refused(tmp_path, shifted(SINGLE(10_000 + meant_s)).tolist(), meant_s, 0.001)


def test_a_shifted_sum_of_singles_may_have_few_digits(tmp_path):  # bug 3026
    times_s = shifted(summed(0, 0.01, 1000 + np.arange(300), "f4"))
    assert_right_or_refused(tmp_path, [f"{each:.5f}" for each in times_s], np.arange(300) / 100, 0.01)


CUT = {  # each means k / hz
    "singles": lambda cut_s, k, hz: SINGLE(cut_s + k / hz),
    "summed singles": lambda cut_s, k, hz: summed(0, 1 / hz, min(cut_s, 50) * hz + k, "f4"),
    "every tenth of a sum": lambda cut_s, k, hz: summed(0, 0.1 / hz, (min(cut_s, 10) * hz + k) * 10, "f4"),
}


@pytest.mark.parametrize("how", CUT)
def test_a_cut_log_feeds_no_wrong_row_however_short_sparse_or_printed(tmp_path, how):  # bugs 3021 to 3029
    read = 0
    for seed in range(200):
        random = np.random.default_rng(seed)
        hz = int(random.choice([5, 10, 20, 25, 30, 50, 60, 100, 200, 250, 400, 500, 1000]))
        longest = 1 if how == "every tenth of a sum" else random.choice([1, 1, 3, 20])
        k = np.r_[0, random.integers(1, longest + 1, random.choice([4, 12, 40, 300])).cumsum()]
        cut_s = random.choice([each for each in (3, 10, 100, 600, 3600, 10_000, 43_200) if each * hz < 5e6])
        form = random.choice(["%.4f", "%.5f", "%g", *ANY])
        with suppress(Refused):
            rows = fed(tmp_path, [form % each for each in shifted(CUT[how](cut_s, k, hz))], 1 / hz, k[-1])
            assert np.array_equal(rows, due(k / hz, 1 / hz, k[-1])), seed
            read += 1
    assert read >= 30


@pytest.mark.parametrize(("hz", "cut_s"), [(1000, 43_200), (500, 43_200), (250, 43_200), (1000, 10_000)])
def test_singles_too_coarse_for_their_period_are_no_binary_clock(tmp_path, hz, cut_s):  # bug 3022
    with pytest.raises(Refused, match="round_times"):
        fed(tmp_path, shifted(SINGLE(cut_s + np.arange(2001) / hz)).tolist(), 1 / hz, 1000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3022: a binary clock's events look alike")
def test_such_singles_may_have_most_rows_missing(tmp_path):
    meant_s = np.r_[0, np.random.default_rng(1).integers(1, 50, 300).cumsum()] / 250
    assert_right_or_refused(tmp_path, shifted(SINGLE(43_200 + meant_s)).tolist(), meant_s, 0.004)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3026: it is an exact log of 1,024 Hz")
def test_a_sum_of_singles_may_fall_into_a_binary_rate(tmp_path):
    times_s = shifted(summed(0, 0.001, 600_000 + np.arange(2001), "f4"))
    assert_right_or_refused(tmp_path, times_s.tolist(), np.arange(2001) / 1000, 0.001)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3029: the refusal names only the time")
def test_a_doubtful_time_is_refused_with_its_line(tmp_path):
    with pytest.raises(Refused, match="line 5"):
        fed(tmp_path, [0, 1, 2, 3.000001, 4], 1, 4)


@pytest.mark.parametrize(("hz", "repeats"), [(29.97, 1), (30_000 / 1001, 1), (59.94, 1), (128, 2), (1024, 2)])
def test_a_video_rate_or_a_binary_staircase_needs_no_line(tmp_path, hz, repeats):  # bug 3381
    times_s = np.arange(2000).repeat(repeats)[repeats - 1 : -1] / hz
    assert fed(tmp_path, times_s.tolist(), 0.01, 150) == due(times_s, 0.01, 150)
