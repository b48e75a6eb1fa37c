"""Input tables, from the CSV file to the rows that units read."""

import itertools
import random
import struct
from array import array

import numpy as np
import pytest
from support.scenario import MODELS, feed, floats, plans, refusal, vehicle, wire

from convoy.scenario.model import measures
from convoy.scenario.model.plan import Table
from convoy.scenario.read import table_file
from convoy.scenario.read.tables.entry import TableEntry
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.semantics.table_sampling import table_rows

PLAIN = "time,speed,T [°C]\n0,0.5,-10\n60,1234.5,3\n"
GERMAN = PLAIN.replace(",", ";").replace(".", ",").replace("\n", "\r\n")


def table(times, values, interpolation="linear") -> Table:
    return Table("t", ("x",), array("d", times).tobytes(), array("d", values).tobytes(), interpolation)


def driven(
    folder, csv: str, options: str = "", column: str = "x", target: str = "demand", rest: str = ""
) -> str:
    (folder / "c.csv").write_text(csv, encoding="utf-8")
    return vehicle(
        f'[tables.c]\nfile = "c.csv"\n{options}\n' + wire(f"c.{column}", f"inverter.{target}", rest)
    )


@pytest.mark.parametrize(
    "data",
    [
        PLAIN.encode(),
        PLAIN.encode("utf-8-sig"),
        PLAIN.replace(",", "\t").encode("utf-16"),
        PLAIN.replace("\n", "\r").encode(),
        GERMAN.encode("cp1252"),
        ("sep=;\r\n" + GERMAN).encode(),
        GERMAN.replace("1234", "1.234").replace("-", "\u2212").encode(),
        ("Speed over time, winter;;\n;;\n" + GERMAN + ";;\n\n").encode(),
        '"TIME (min)", Speed , t [°C]\n# warm-up\n0,"0,5",-10\n\n1,"1234,5",3,,\n'.encode(),
        'note,T,Zeit,speed\n,[°C],[ms],\n"a, b",-10,0,5E-1\nend,3,6e4,"1,234.5"\n'.encode(),
        ",time,speed,T / °C\n0,0:00:00,.5,-10\n1,0:01:00,1234.5,+3\n".encode(),
        "time;speed;T\n0 min;0,5;-10 °C\n1 min;1 234,5;3 °C\n".encode(),
        "time [s],speed,T [°C]\n0 s,0.5,-10 °C\n60 s,1234.5,3 °C\n".encode(),
    ],
    ids=range(13),
)
def test_a_table_reads_the_same_however_it_was_saved(tmp_path, data):
    (tmp_path / "c.csv").write_bytes(data)
    series = table_file.read(TableEntry(tmp_path / "c.csv"), ("speed", "T"))
    assert (floats(series.times_s), floats(series.values)) == ([0, 60], [0.5, -10, 1234.5, 3])
    assert series.column_units == (None, "°C")


@pytest.mark.parametrize(
    ("csv", "message"),
    [
        ("", "c.csv: has no header and no rows"),
        ("time,x\n", "c.csv: has no rows under the header in line 1"),
        ("PK\3\4\0\0", "c.csv: is not a CSV file"),
        ("time,xx\n0,1", 'c.csv: line 1: has no column "x"; did you mean "xx"?'),
        ("when,x\n0,1", 'has no column called time among when, x; name it with time = "HEADING"'),
        ("time,x (front),x (rear)\n0,1,2", '"x" fits several columns'),
        ("time [m],x\n0,1", '"m" is no unit of time'),
        ("time;x\n0;1,234\n1;2", 'line 2: "1,234" may have decimals or thousands'),
        ("time;x\n0;1.234\n1;2", 'add decimal = "." or decimal = ","'),
        (
            "time;x\n0;1.5\n1;2,5",
            'has both decimal points ("1.5" in line 2) and decimal commas ("2,5" in line 3)',
        ),
        ("time,x\n0,1,5\n1,2,5", "line 2: has more values than the 2 headings"),
        ("time,x\n0,1\n1,\n2,1", 'line 3: column "x": is empty'),
        ('time,x,note\n0,1,"open\n1,2,', "line 2: unexpected end of data; is a quote missing"),
        ("time,x\n0,1\n#DIV/0!,2\n1,3", 'line 3: column "time": "#DIV/0!" is not a finite number'),
        ("time,x\n0,nan\n1,2", '"nan" is not a finite number'),
        ("time,x\n0,1e999\n1,2", '"1e999" is not a finite number'),
        ("time,x\n0,80%\n1,2", "may be a fraction or a percentage"),
        ("time,x\n1,1\n0,2", "line 3: time goes back from 1 s to 0 s"),
        ("time,x\n0.5,1\n1,2", "starts at 0.5 s, after the run does"),
        ("time,x\n0,1\n0.5,2", "ends at 0.5 s, but the run stops at 1 s"),
    ],
)
def test_a_table_that_leaves_a_doubt_is_refused(tmp_path, csv, message):
    said = refusal(tmp_path, driven(tmp_path, csv))
    assert said.startswith("night.toml: tables.c: ") and message in said


@pytest.mark.parametrize(
    ("csv", "options", "first"),
    [
        ("time;x\n0;1,234\n1;2", 'decimal = ","', 1.234),
        ("time;x\n0;1,234\n1;2", 'decimal = "."', 1234),
        ("time;x\n0;1,234\n1,5;2", "", 1.234),
        ("time,x\n0,1.234\n1,2", "", 1.234),
        ("when_ms,x\n0,7\n900,2", 'time = "when_ms"\ntime_unit = "ms"', 7),
        ("time,x\n0.5,7\n0.6,2", "extend = true", 7),
        ("time,x\n0,7", 'interpolation = "hold"', 7),
    ],
)
def test_an_option_or_another_number_settles_a_doubt(tmp_path, csv, options, first):
    [plan] = plans(tmp_path, driven(tmp_path, csv, options))
    assert floats(table_rows(plan.tables[0], plan.step_s, 0, 1)) == [first]


@pytest.mark.parametrize(
    "csv", ["time,x\n0,1 km\n1,2 m", "time,x [m]\n0,1 km\n1,2 km", "time,x\n0,1 %\n1,2 %"]
)
def test_units_after_values_must_leave_no_doubt(tmp_path, csv):
    assert 'line 2: column "x' in refusal(tmp_path, driven(tmp_path, csv))


@pytest.mark.parametrize(("heading", "factor"), [("KM/H", 1 / 3.6), ("MPH", 0.44704)])
def test_a_usual_unit_is_known_in_any_letter_case(tmp_path, heading, factor):
    csv = f"time,v [{heading}]\n0,36\n1,72"
    [plan] = plans(tmp_path, driven(tmp_path, csv, "", "v", "speed", "convert = true"))
    assert feed(plan, "inverter.speed").conversion == (factor, 0.0)


@pytest.mark.parametrize("unit", ["MAH", "mw", "MV", "MA", "Mm", "MOhm", "mPa", "S", "H"])
def test_no_letter_case_is_guessed_where_it_changes_the_unit(unit):
    assert measures.usual(unit) is None


def test_a_headings_unit_is_checked_like_an_outputs(tmp_path):
    csv = "time,v [km/h]\n0,36\n1,72"
    assert 'c.v is in "km/h", but inverter.speed is in "m/s"' in refusal(
        tmp_path, driven(tmp_path, csv, "", "v", "speed")
    )
    [plan] = plans(tmp_path, driven(tmp_path, csv, "", "v", "speed", "convert = true"))
    assert feed(plan, "inverter.speed").conversion == (1 / 3.6, 0.0)
    assert resolve(pinned(plan), MODELS) == plan


@pytest.mark.parametrize(
    ("target", "values", "cells"),
    [
        ("gear", ("-1", "3"), struct.pack("<3q", -1, -1, 3)),
        ("on", ("FALSE", "true"), struct.pack("<3q", 0, 0, 1)),
        ("mode", ("10", "20"), struct.pack("<3q", 10, 10, 20)),
        ("trim", ("-1", "0"), struct.pack("<f4xf4xf4x", -1, -0.5, 0)),
    ],
)
def test_a_column_takes_the_type_of_its_input(tmp_path, target, values, cells):
    [plan] = plans(tmp_path, driven(tmp_path, f"time,x\n0,{values[0]}\n1,{values[1]}", target=target))
    assert table_rows(plan.tables[0], 0.5, 0, 3) == cells


@pytest.mark.parametrize(
    ("target", "value", "message"),
    [
        ("gear", 0.5, "whole number"),
        ("gear", 200, "fit Int8"),
        ("on", 2, "true or false"),
        ("mode", 0, "no item"),
    ],
)
def test_a_value_that_its_input_cannot_hold_is_refused(tmp_path, target, value, message):
    said = refusal(tmp_path, driven(tmp_path, f"time,x\n0,0\n0.5,{value}\n1,1", target=target))
    assert said.startswith('night.toml: tables.c: column "x": ') and message in said


def test_a_table_that_feeds_nothing_is_refused(tmp_path):
    assert "tables.c: no connection reads it" in refusal(tmp_path, vehicle('[tables.c]\nfile = "c.csv"'))


def test_constants_feed_inputs(tmp_path):
    wires = wire("constants.air", "inverter.coolant", "convert = true") + wire("constants.on", "inverter.on")
    [plan] = plans(tmp_path, vehicle('[constants]\nair = "300 K"\non = true\n' + wires))
    assert table_rows(plan.tables[0], 0.1, 5, 2) == struct.pack("<dq", 300, 1) * 2
    assert feed(plan, "inverter.coolant").conversion == (1.0, -273.15)
    assert 'constants: "air": must be a finite number' in refusal(
        tmp_path, vehicle('[constants]\nair = "warm"')
    )


def test_a_change_lands_on_its_own_step_despite_rounding():
    assert 3 * 0.3 < 0.9
    assert floats(table_rows(table([0, 0.9], [1, 2], "hold"), 0.3, 0, 5)) == [1, 1, 1, 2, 2]
    assert floats(table_rows(table([0, 0.9, 0.9, 9], [1, 1, 5, 5]), 0.3, 0, 5)) == [1, 1, 1, 5, 5]


@pytest.mark.parametrize("seed", range(20))
def test_rows_are_the_interpolated_values_whatever_the_blocks(seed):
    rng = random.Random(seed)
    times = sorted(rng.uniform(-1, 9) for _ in range(rng.randint(1, 30)))
    values = [rng.uniform(-100, 100) for _ in times]
    whole = table_rows(table(times, values), 0.01, 0, 1000)
    assert floats(whole) == pytest.approx(np.interp(np.arange(1000) * 0.01, times, values), abs=1e-9)
    cuts = [0, *sorted(rng.choices(range(1000), k=40)), 1000]
    blocks = [table_rows(table(times, values), 0.01, a, b - a) for a, b in itertools.pairwise(cuts)]
    assert b"".join(blocks) == whole
