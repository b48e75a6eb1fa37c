"""Where a table lies in its sheet, what its times mean, and what an empty cell does."""

import random

import openpyxl
import pytest
from openpyxl.comments import Comment
from support.scenario import floats, plans, refusal, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.read import table_file
from convoy.scenario.read.tables import time_columns
from convoy.scenario.read.tables.entry import TableEntry
from convoy.scenario.semantics.table_sampling import table_rows

ROWS = "\n0,1\n2,3\n"


def read(folder, csv, *columns, **options):
    (folder / "c.csv").write_text(csv, encoding="utf-8")
    series = table_file.read(TableEntry(folder / "c.csv", **options), columns or ("v",))
    if series.doubt:  # as for a run that reaches the last row
        raise Refused(series.doubt.refusal)
    return floats(series.times_s), floats(series.values)


def driven(folder, csv, options=""):
    (folder / "c.csv").write_text(csv, encoding="utf-8")
    return vehicle(f'[tables.c]\nfile = "c.csv"\n{options}\n' + wire("c.speed", "inverter.demand"))


@pytest.mark.parametrize(
    "csv",
    ["Channel 7,0,5\n" * 500 + "time,v" + ROWS,
     '[Protocol]\n{"Name":"pulse","Steps":2}\n[Data]\ntime,v' + ROWS,
     '"17 inch wheels\ntime,v' + ROWS, "Time [sec],v [km/h]\ntimes,velocities" + ROWS,
     "time,v\n\n0,1\n,\n\n\n2,3\nEnd of data", "time,v\nTown,\n0,1\nRoad,\n2,3", "time,v\ns,1" + ROWS,
     "time,v,,Notes\n0,1,,dry\n2,3\n,,,by the track", "time,w,,time,v\n0,9,,0,1\n5,9,,2,3\n7,9,,,",
     "CYCLE.TXT\tA schedule\nTime, secs v, mph\n0\t1\n2\t3", "t,a,s [m],v\n0,1,0,1\n2,1,200,3",
     "Speed in km/h, flow in l / min, 1/min\ntime,v" + ROWS, "stamp,t,v\n23:59:59,0,1\n00:00:01,2,3",
     "time,gear,clock [ms],T_min,v,distance [m]\n0,1,0,9,1,0\n2,1,2000,8,3,4", "time,v,x\n0,1,0\n2,3,4",
     "No,T,v\n-,s,m\n1,0,1\n2,2,3"],
    ids=range(16),
)  # fmt: skip
def test_a_table_is_found_by_its_structure(tmp_path, csv):
    assert read(tmp_path, csv) == ([0, 2], [1, 3])


@pytest.mark.parametrize(
    ("csv", "message"),
    [("time,w,,x,v\n0,0,,0,1\n9,5,,2,3", 'range = "A1:B", range = "D1:E"'),
     ("time,v\n0,7\n1,7\n\ntime,v" + ROWS, 'range = "A1:B3" or range = "A5:B"'),
     ("time,v\n0,7\n1,7\n\ntime,v,w" + ROWS, 'range = "A1:B3" or range = "A5:C"'),
     ("time [s],w,Route time,v\n0,0,0,1\n9,5,2,3", 'time = "Route time" and range = "C1:D"'),
     ("time,v [km/h]\n0,1\n# US part (mph)\n2,3", 'a table in "mph" may start here'),
     ("time,v\n0,7\n1,7\n\nZeit,w\n5,7", 'range = "A1:B3"'), ("time,v\nstart,true" + ROWS, '"start" is not'),
     ("time [s],v\n0,1\nNow in ms\n2,3", 'a table in "ms" may start here'),
     ("time,v,note\n0,1,\n5,2,5,\n", "line 3: has more values than the 3 headings"),
     ("time,v\n,5" + ROWS, 'line 2: column "time": is empty'),
     ("time,v\n#REF!,5" + ROWS, "not a finite number"),
     ("x,t,v\n0,20,1\n2,30,3", "name it with time ="), ("T,v" + ROWS, "name it with time =")],
)  # fmt: skip
def test_what_may_be_another_table_is_refused(tmp_path, csv, message):  # bug 294
    with pytest.raises(Refused, match=message):
        read(tmp_path, csv)


@pytest.mark.parametrize("seed", range(10))
def test_a_range_reads_its_own_block_of_a_csv_file_or_a_workbook(tmp_path, seed):
    rng, cells, blocks = random.Random(seed), {}, {}
    for left, top in (1, 2), (3, 1), (26, 3), (2, 12):
        rows = [[time, rng.randrange(99)] for time in sorted(rng.sample(range(99), rng.randint(1, 6)))]
        for line, row in enumerate([["time", "v"], *rows], top):
            cells |= {(line, left): row[0], (line, left + 1): row[1]}
        first, last = map(openpyxl.utils.get_column_letter, (left, left + 1))
        blocks[f"{first}{top}:{last}{top + len(rows)}"] = rows
    book = openpyxl.Workbook()
    for place, value in cells.items():
        book.active.cell(*place, value)
    book.save(tmp_path / "c.xlsx")
    lines = (";".join(str(cells.get((line, column), "")) for column in range(1, 28)) for line in range(1, 20))
    (tmp_path / "c.csv").write_text("\n".join(lines))
    for within, rows in blocks.items():
        for file in "c.csv", "c.xlsx":
            series = table_file.read(TableEntry(tmp_path / file, range=within), ("v",))
            assert list(map(list, zip(floats(series.times_s), floats(series.values), strict=True))) == rows


@pytest.mark.parametrize("within", ["", "A1", "B:A", "A5:B2", "A0:B", "1:5"])
def test_a_bad_range_is_refused(tmp_path, within):
    with pytest.raises(Refused, match="range: must be like"):
        read(tmp_path, "time,v" + ROWS, range=within)


@pytest.mark.parametrize(
    ("heading", "cells", "seconds"),
    [("time [ms]", (0, 2), 0.002), ("t/min", (0, 2), 120), ("Time in Minutes", (0, 2), 120),
     ("hours", (0, 2), 7200), ("elapsed time", (0, 2), 2), ("time_s", (0, 2), 2),
     ("TestTime", ("  0d 00:00:0", "  1d 00:01:5.5"), 86465.5),
     ("t", ("0 days 00:00:00", "2 days 01:00:00"), 176400)],
)  # fmt: skip
def test_times_state_their_unit_or_are_plain(tmp_path, heading, cells, seconds):
    assert read(tmp_path, f"{heading};v\n{cells[0]};1\n{cells[1]};3", time=heading)[0] == [0, seconds]


def test_a_row_of_units_needs_none_under_a_clock(tmp_path):
    (tmp_path / "c.csv").write_text("Prog Time,U,I\n,[V],[A]\n00:00:00.000,4.1,1\n00:00:01.000,4.0,2\n")
    series = table_file.read(TableEntry(tmp_path / "c.csv", time="Prog Time"), ("I",))
    assert (series.column_units, floats(series.times_s)) == (("A",), [0, 1])


@pytest.mark.parametrize("heading", ["time_ms", "timeMs", "ticks", "time_10ms", "t (frames)", "ms time"])
def test_any_other_heading_needs_time_unit(tmp_path, heading):
    with pytest.raises(Refused, match="add time_unit"):
        read(tmp_path, f"{heading},v{ROWS}", time=heading)
    assert read(tmp_path, f"{heading},v{ROWS}", time=heading, time_unit="ms")[0] == [0, 0.002]


@pytest.mark.parametrize(
    "csv",
    [*(f"{title}\ntime,v{ROWS}"
       for title in ("# time in ms", "time/ms", "Time [ms],1", "Time in 0.1 s", "Temps en millisecondes")),
     f"time,v{ROWS}Logged in milliseconds", "time,v,note\n0,1,ticks of 10 ms\n2,3,",
     "time,v,,Times in min\n0,1\n2,3", f"Duration: 30 min\ntime,v{ROWS}"],
)  # fmt: skip
def test_a_plain_time_is_refused_if_any_text_names_another_unit(tmp_path, csv):  # bug 370
    with pytest.raises(Refused, match="may be its unit; add time_unit"):
        read(tmp_path, csv)
    assert (
        read(tmp_path, csv, time_unit="ms")
        == read(tmp_path, csv, units={"time": "ms"})
        == ([0, 0.002], [1, 3])
    )


@pytest.mark.parametrize(("name", "note"), [("Log in ms", "dry"), ("Log", "Ms Jones: hours since start")])
def test_a_workbooks_names_and_notes_are_such_text(tmp_path, name, note):
    book = openpyxl.Workbook()
    for row in ["time", "v"], [0, 1]:
        book.active.append(row)
    book.active.title, book.active["A1"].comment = name, Comment(note, "Ms Jones")
    book.save(tmp_path / "c.xlsx")
    with pytest.raises(Refused, match=r'"(ms|hours)" in the'):
        table_file.read(TableEntry(tmp_path / "c.xlsx"), ("v",))


@pytest.mark.parametrize(
    ("heading", "first", "last"),
    [("stamp", "14:00:00", "14:00:20"), ("Elapsed [s]", 0, 20), ("epoch", 1700000000, 1700000020),
     ("date", "14.03.2024 10:00", "14.03.2024 10:01"), ("wall_time", 0, 20)],
)  # fmt: skip
def test_or_if_another_clock_disagrees(tmp_path, heading, first, last):  # bugs 384 and 448
    csv = f"{heading},time,v\n{first},0,0\n{last},20260,20"
    with pytest.raises(Refused, match="may not be in seconds"):
        read(tmp_path, csv)
    assert read(tmp_path, csv, time_unit="s")[0] == [0, 20260]


@pytest.mark.parametrize(
    ("csv", "options", "message"),
    [("time [mm:ss],v\n0:00:00,1\n25:30:00,2", {}, 'said to be in "mm:ss"'),
     ("time [ms],v" + ROWS, {"time_unit": "s"}, "in both"), ("time_s,v\nms,m" + ROWS, {}, "in both")],
)  # fmt: skip
def test_times_that_contradict_their_unit_are_refused(tmp_path, csv, options, message):
    with pytest.raises(Refused, match=message):
        read(tmp_path, csv, **options)


@pytest.mark.parametrize("how", ["linear", "hold"])
def test_empty_cells_at_a_columns_ends_need_extend_only_if_the_run_reaches_them(tmp_path, how):
    def text(rows, more=""):
        return driven(tmp_path, f"time,speed\n{rows}", f'interpolation = "{how}"\n{more}')

    assert floats(plans(tmp_path, text("-1,\n0,2\n1,2\n5,"))[0].tables[0].times_s) == [0, 1]
    for rows in "0,\n0.5,2\n1,2", "0,2\n0.5,2\n0.7,\n1,":
        assert "add extend = true" in refusal(tmp_path, text(rows))
        [plan] = plans(tmp_path, text(rows, "extend = true"))
        assert floats(table_rows(plan.tables[0], 0.5, 0, 3)) == [2, 2, 2]


def test_an_empty_cell_between_samples_needs_max_gap(tmp_path):
    csv = "time,speed,gear\n0,0,1\n0.1,0,1\n0.25,,2\n0.4,3,2\n1,3,2"
    assert "give the table max_gap = 0.3" in refusal(tmp_path, driven(tmp_path, csv))
    assert 'line 4: column "speed": is empty' in refusal(tmp_path, driven(tmp_path, csv, "max_gap = 0.2"))
    [plan] = plans(tmp_path, driven(tmp_path, csv, "max_gap = 0.3") + wire("c.gear", "pack.current"))
    assert floats(table_rows(plan.tables[0], 0.25, 1, 1)) == pytest.approx([1.5, 2])


def test_times_of_day_do_not_leave_a_run_only_the_first_row(tmp_path):  # bug 379
    def extended(first, last):
        text = driven(tmp_path, f"time,speed\n{first},0\n{last},20")
        return text.replace('"c.csv"', '"c.csv"\nextend = true')

    for times in ("14:00:00", "14:00:20"), (1700000000, 1700000020):
        assert "after the run's end" in refusal(tmp_path, extended(*times))
    assert plans(tmp_path, extended(600, 601))


def test_extend_is_not_advised_for_a_table_that_the_run_never_reaches(tmp_path):  # bug 684
    said = refusal(tmp_path, driven(tmp_path, "time,speed\n2345,0\n2350,20"))
    assert "after the run's end" in said
    assert "extend = true" not in said


@pytest.mark.parametrize("label", ["Total", "Summe:", "Grand Total"])
def test_a_row_of_sums_is_no_sample(tmp_path, label):  # bug 497
    csv = f"phase,time,speed\ntown,0,0\ntown,10,5\nroad,20,30\n{label},30,35"
    assert "line 5" in refusal(tmp_path, driven(tmp_path, csv))
    assert plans(tmp_path, driven(tmp_path, csv.replace("road", label).replace("35", "36")))
    assert plans(tmp_path, driven(tmp_path, csv.replace(",30,35", ",,")))


@pytest.mark.parametrize(
    ("csv", "options"),
    [("time [s],w,Route time,v\n0,0,0,1\n9,5,2,3", {"range": "A1:D3"}),
     ("time [s],w,x,v\n0,0,0,1\n9,5,2,3\n10,5,,", {})],
)  # fmt: skip
def test_a_second_table_is_noticed_within_a_range_or_by_its_length(tmp_path, csv, options):  # bug 801
    with pytest.raises(Refused, match="may hold the times"):
        read(tmp_path, csv, **options)
    assert read(tmp_path, csv, time="time [s]", **options)[0] == [0, 9]


@pytest.mark.parametrize(
    "csv",
    ["time,w,x,v\n0,0,0,1\n9,5,2,3", "time,x,w,v\n0,0,0,1\n9,2,0,3", "x,v,time,w\n0,1,0,0\n2,3,9,0",
     "w,time,v,x\n0,0,1,0\n0,9,3,2", "time,w,x [ms],v\n0,0,0,1\n9,0,9,3",
     "time,w,x,v\n0,0,900,1\n9,0,909,3", "time,w,x,v\n0,0,0:00:00,1\n9,0,0:00:02,3",
     "time,w,v,x\n0,5,1,0\n9,0,3,2", "time,w,v,u,x\n0,,1,7,0\n9,5,3,7,2",
     "time,phase,v,x\n0,town,1,0\n9,road,3,2",
     "time,w,x,v\n0,0,0,1\n1,0,2,1\n2,0,2,3\n9,0,4,3"],
)  # fmt: skip
def test_so_is_one_of_the_same_length_whatever_the_headings(tmp_path, csv):  # bug 294
    with pytest.raises(Refused, match='may hold the times; add time = "time"'):
        read(tmp_path, csv, time_unit="s")
    assert read(tmp_path, csv, time_unit="s", time="time")[0][-1] == 9


def test_a_row_of_maxima_is_no_sample(tmp_path):  # bug 804
    csv = ",s,m/s\nphase,time,v\ntown,0,7\nroad,2,3\nMax,2,7"
    for within in None, "A:C":
        with pytest.raises(Refused, match=r'"A1:C4" if it is a summary.*"A1:C5" if it is a jump'):
            read(tmp_path, csv, range=within)
    assert read(tmp_path, csv, range="A1:C4") == ([0, 2], [7, 3])
    assert read(tmp_path, csv, range="A1:C5") == ([0, 2, 2], [7, 3, 7])
    assert read(tmp_path, csv.replace("Max,2,7", "end,2,3"))[1] == [7, 3, 3]


def test_the_range_that_is_named_reads_a_second_table_whose_times_follow_it(tmp_path):  # bug 294
    csv = "time,w,v,x\n0,5,1,0\n9,0,3,2"
    with pytest.raises(Refused, match='time = "x" and range = "C1:D"'):
        read(tmp_path, csv)
    assert read(tmp_path, csv, time="x", range="C1:D", time_unit="s") == ([0, 2], [1, 3])


@pytest.mark.parametrize(
    ("values", "last"),
    [([7, 3, 5], "3,15"), ([7, -9, 5, 1], "6,4"), ([33.33] * 4, "6,133.33"), ([2, 4] * 5, "45,3"),
     ([2, 4] * 5, "10,30")],
    ids=["short", "signed", "rounded", "beside a mean", "beside a count"],
)  # fmt: skip
def test_nor_is_a_row_of_sums_with_no_label(tmp_path, values, last):  # bug 804
    csv = "".join(["time,v\n", *(f"{time},{value}\n" for time, value in enumerate(values)), last])
    without, whole = f"A1:B{len(values) + 1}", f"A1:B{len(values) + 2}"
    with pytest.raises(Refused, match=f'"{without}" if it is a summary.*"{whole}" if it is a sample'):
        read(tmp_path, csv)
    assert read(tmp_path, csv, range=without)[1] == values
    assert read(tmp_path, csv, range=whole)[1][:-1] == values


@pytest.mark.parametrize("values", [[0, 0, 5, 5], [0, 1, -1] * 5 + [0], [0, 1, 2, 3, 6]])
def test_numbers_that_add_up_by_chance_are_samples(tmp_path, values):
    csv = "".join(["time,v\n", *(f"{time},{value}\n" for time, value in enumerate(values))])
    assert read(tmp_path, csv)[1] == values


@pytest.mark.parametrize(
    ("rows", "values"), [("0,0 123.445,50 123.455,0", [0, 50, 0]), ("0,0 10,0 10.001,1", [0, 0, 1])]
)
def test_a_steep_edge_in_the_third_row_is_no_sum(tmp_path, rows, values):  # bug 4200
    assert read(tmp_path, "\n".join(["time,v", *rows.split()]))[1] == values


@pytest.mark.parametrize("last", ["123.445,60", "123.45,60", "123.45,30", "123.445,10"])
def test_but_a_summary_of_two_rows_is_noticed(tmp_path, last):
    with pytest.raises(Refused, match="if it is a summary"):
        read(tmp_path, f"time,v\n0,10\n123.445,50\n{last}")


def test_an_unused_column_is_parsed_only_while_it_rises(tmp_path, monkeypatch):  # bug 1660
    parsed, number = [], time_columns._number
    monkeypatch.setattr(time_columns, "_number", lambda cell, mark: parsed.append(cell) or number(cell, mark))
    csv = "time,w,v,x,y\n" + "".join(f"{k},0,1,{k % 5},7\n" for k in range(1000))
    assert read(tmp_path, csv)[1] == [1] * 1000
    assert 0 < len(parsed) < 20


@pytest.mark.parametrize(
    "heading",
    ["distance", "distance_m", "Total Distance", "fuel [l]", "fuelUsed", "CO2 (g/km)", "No.", "Row", "#",
     "E_kWh", "pack.Q_flow", "fuel [l/h]", "cpu_time [s]", "wall_time"],
)  # fmt: skip
def test_a_rising_column_that_says_what_else_it_is_needs_no_line(tmp_path, heading):  # bugs 386, 448 and 1661
    for csv in f"time,w,v,{heading}\n0,5,1,0\n9,0,3,2", f"time,{heading},v\n0,0,1\n9,2,3":
        assert read(tmp_path, csv) == ([0, 9], [1, 3])


@pytest.mark.parametrize(
    "heading",
    ["Tiempo", "speed_t", "speedTime", "Fuel clock", "speed_ms", "gps.t", "gps.sec", "time.1", "x [ticks]",
     "Time (GPS)", "x [Sek.]", "x [Sekunde]", "x [d]", "lap [mm:ss]", "s", "t2", "car.x[1]"],
)  # fmt: skip
def test_any_other_may_hold_times(tmp_path, heading):  # bug 294
    with pytest.raises(Refused, match="may hold the times"):
        read(tmp_path, f"time,w,{heading},v\n0,5,0,1\n9,0,2,3", time_unit="s")


@pytest.mark.parametrize(
    ("heading", "times"),
    [*((each, "0 2 5") for each in ("Time Wallbox [s]", "t_wall", "time_cpu", "Tiempo (seg)", "時間 [秒]",
                                    "x [0.1 s]", "Seconds (slope)", "Hours load", "T_slope", "gps.utc")),
     ("Slope X", "0 20 "), ("Wall time", "0 20 "), ("Slope X", "0:00:00 0:00:02 0:00:05"),
     ("ts_speed", "1700000000 1700000002 1700000005"), ("Distance [m]", "0 500 ")],
)  # fmt: skip
def test_no_word_in_its_heading_hides_a_column_that_shows_times(tmp_path, heading, times):  # bug 1930
    first, second, third = times.split(" ")
    csv = f"time [s],w,{heading},v\n0,5,{first},1\n9,0,{second},3\n20,7,{third},{third and 2}"
    with pytest.raises(Refused, match="may hold the times"):
        read(tmp_path, csv)


def test_a_result_beside_its_manifest_is_one_table_in_seconds(tmp_path):  # bug 1661
    (tmp_path / "c.csv.manifest.json").write_text("{}")
    assert read(tmp_path, "time,car.lap_time,car.v\n0,0,1\n9,2,3", "car.v") == ([0, 9], [1, 3])


@pytest.mark.parametrize(
    "rows",
    [*(f"0,0 10,13 25,13 40,13 75,{last}" for last in (40, 9.75, 0, 4, 6.5)),
     "0,13 10,13 20,13 30,40", "0,7 10,3 20,6 30,5.3", "0,0 10,13 25,13 40,13 76,39"],
)  # fmt: skip
def test_a_short_tables_summary_is_noticed_though_it_does_not_add_up(tmp_path, rows):  # bug 1662
    with pytest.raises(Refused, match="holds the sum"):
        read(tmp_path, "\n".join(["time,v", *rows.split()]))


@pytest.mark.parametrize(
    ("rows", "is_reached"),
    [("0,0 0.2,3 0.5,3 1,3 1.7,9", False), ("0,0 0.2,3 0.5,3 0.9,3 1.6,9", True),
     ("0,0 0.2,3 0.5,3 1, 1.7,6", True), ("0,7 1,3 1,7", True), ("0,7 1.1,3 1.1,7", False)],
)  # fmt: skip
def test_only_a_run_that_gets_something_from_such_a_row_is_refused(tmp_path, rows, is_reached):  # bug 1662
    text = driven(tmp_path, "\n".join(["time,speed", *rows.split()]), "max_gap = 9")
    assert "if it is a summary" in refusal(tmp_path, text) if is_reached else plans(tmp_path, text)


@pytest.mark.parametrize("title", ["Duration: 30 min", "# Total duration = 0.5 h", "Dauer,31 min"])
def test_a_duration_that_fits_seconds_needs_no_line(tmp_path, title):  # bug 370
    assert read(tmp_path, f"{title}\ntime,v\n0,1\n1800,3") == ([0, 1800], [1, 3])


@pytest.mark.parametrize(
    ("title", "end"),
    [("Duration: 30 min", 30), ("Duration: 30 min", 18000), ("Duration: 30 min (time in ms)", 1800),
     ("Interval: 1 min", 60), ("Step duration: 1 min", 60), ("Duration: 1 min per row", 60)],
)  # fmt: skip
def test_any_other_duration_leaves_the_unit_in_doubt(tmp_path, title, end):
    with pytest.raises(Refused, match="may be its unit"):
        read(tmp_path, f"{title}\ntime,v\n0,1\n{end},3")


@pytest.mark.xfail(strict=True, raises=Refused, reason="bug 370: a harmless title has the form of a unit")
def test_a_title_that_only_mentions_a_unit_of_time_needs_no_line(tmp_path):
    assert read(tmp_path, "Light: day\ntime,v" + ROWS) == ([0, 2], [1, 3])


def test_a_plain_time_is_refused_above_a_text_that_may_be_its_unit(tmp_path):  # bug 800
    with pytest.raises(Refused, match='"ticks" in line 2 may be its unit; add time_unit'):
        read(tmp_path, "time,v\nticks,km/h" + ROWS)


def test_a_run_reaches_an_empty_cell_in_its_last_row(tmp_path):  # bug 802
    assert "is empty from 1 s" in refusal(
        tmp_path, driven(tmp_path, "time,speed\n0,2\n1,", 'interpolation = "hold"')
    )


def test_the_sums_of_a_ramp_are_noticed_though_they_lie_on_its_line(tmp_path):  # bug 2245
    with pytest.raises(Refused, match="holds the sum"):
        read(tmp_path, "time,v\n" + "".join(f"{10 * k},{20 * k}\n" for k in range(11)) + "550,1100")


@pytest.mark.parametrize("heading", ["Phase/s", "Cycle/s", "Phase/min", "Point/ms", "ts_speed"])
def test_a_word_over_a_unit_of_time_is_no_rate(tmp_path, heading):  # bug 2246
    with pytest.raises(Refused, match="may hold the times"):
        read(tmp_path, f"time [s],w,{heading},v\n0,5,0,1\n9,0,2,3")


@pytest.mark.parametrize(("unit", "start"), [("ms", -100), ("min", -100), ("ms", -0.1), ("s", -100_000)])
def test_second_times_may_start_alike_in_any_unit(tmp_path, unit, start):  # bug 2746
    with pytest.raises(Refused, match="may hold the times"):
        read(tmp_path, f"time [{unit}],w,Slope X,v\n-100,5,{start},1\n1000,4,10000,7\n2000,6,25000,3")


def test_a_heading_that_borrows_its_neighbours_name_may_be_that_ones_times(tmp_path):  # bug 5217
    csv = "time,w,X_grade,grade\n0,1,-2,10\n1,2,2,20\n2,3,6,30\n4,4,10,40\n"
    (path := tmp_path / "log.csv").write_text(csv)
    with pytest.raises(Refused, match='time = "X_grade" and range = "C1:D"'):
        table_file.read(TableEntry(path), ("grade",))
    own = table_file.read(TableEntry(path, time="X_grade", time_unit="s", range="C1:D"), ("grade",))
    assert floats(own.times_s) == [-2, 2, 6, 10]


def test_maxima_under_two_rows_may_show_their_time_with_fewer_digits(tmp_path):  # bug 5217
    csv = "time,v\n0,30\n59.996,10\n60.00,30\n"
    with pytest.raises(Refused, match=r'line 4: .* add range = "A1:B3" if it is a summary'):
        read(tmp_path, csv)
    assert read(tmp_path, csv, range="A1:B3")[1] == [30, 10]
