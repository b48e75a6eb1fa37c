"""Ordinary files are read rightly or refused, and refused only for a reason."""

from contextlib import suppress

import numpy as np
import pytest
from asammdf import MDF, Signal
from support.scenario import floats, interface, unit, wire

from convoy.errors import Refused
from convoy.scenario.file import load
from convoy.scenario.interface import Variable
from convoy.scenario.resolve import resolve_all
from convoy.scenario.ssp.importer import import_ssp

UNITS = {
    "degC": 'K="1" offset="273.15"',
    "C": 'K="1" offset="273.15"',
    "1/min": 's="-1" rad="1" factor="0.10471975511965977"',
    "daN": 'kg="1" m="1" s="-2" factor="10"',
}


def model(name, unit=None):
    u, y, p = ((Variable(each, unit=unit),) for each in "uyp")
    return interface(f"acme/{name}", inputs=u, outputs=y, parameters=p)


def planned(folder, text, *models):
    (folder / "car.toml").write_text(text, encoding="utf-8")
    [plan] = resolve_all(load(folder / "car.toml"), models)
    return plan


def fed(folder, source, more, unit=None):
    text = f'step = 1\nstop = 1\n[units.a]\nmodel = "acme/m"\n{more}\n{wire(source, "a.u")}'
    return planned(folder, text, model("m", unit))


def sheet(folder, csv, column="speed", unit=None, options=""):
    (folder / "c.csv").write_text(csv, encoding="utf-8")
    return fed(folder, f"c.{column}", f'[tables.c]\nfile = "c.csv"\n{options}', unit).tables[0]


def channel(folder, raw, names, unit=""):
    conversion = {}
    for number, (code, name) in enumerate(names.items()):
        conversion |= {f"val_{number}": code, f"text_{number}": name.encode()}
    with MDF(version="4.10") as mdf:
        mdf.append(
            [Signal(np.array(raw, "u2"), np.arange(float(len(raw))), unit, "n", conversion=conversion)]
        )
        mdf.save(folder / "c.mf4")
    return floats(fed(folder, "c.n", '[tables.c]\nfile = "c.mf4"\nextend = true').tables[0].values)


def part(name, connector, kind, unit, value=None):
    port = f'<Connector name="{connector}" kind="{kind}"><Real unit="{unit}"/></Connector>'
    inside = f"<Connectors>{port}</Connectors>"
    if value is not None:
        values = f'<Parameters><Parameter name="{connector}"><Real value="{value}"/></Parameter></Parameters>'
        binding = f"<ParameterValues><ParameterSet>{values}</ParameterSet></ParameterValues>"
        inside += f"<ParameterBindings><ParameterBinding>{binding}</ParameterBinding></ParameterBindings>"
    return f'<Component name="{name}" source="{name}.fmu">{inside}</Component>'


def imported(folder, parts, *models, connections="", offline=False):
    units = "".join(f'<Unit name="{name}"><BaseUnit {base}/></Unit>' for name, base in UNITS.items())
    (folder / "car.ssd").write_text(
        '<SystemStructureDescription xmlns="http://ssp-standard.org/SSP1/SystemStructureDescription" '
        f'version="1.0" name="car"><System name="top"><Elements>{parts}</Elements>'
        f"<Connections>{connections}</Connections></System><Units>{units}</Units></SystemStructureDescription>"
    )
    draft = import_ssp(folder / "car.ssd", [] if offline else models, step_s=1, stop_s=1, supplier="acme")
    return planned(folder, draft.toml, *models)


@pytest.mark.parametrize(
    ("raw", "names", "values"),
    [
        ([65534, 0, 0], {0: "Off", 65534: "Init"}, [0, 0]),
        ([800, 254, 900], {0: "Off", 254: "Error"}, [800, 900]),
    ],
)
def test_a_code_for_no_value_is_no_engine_speed_in_turns_a_minute(tmp_path, raw, names, values):  # bug 291
    with suppress(Refused):
        assert channel(tmp_path, raw, names, "1/min") == values


@pytest.mark.parametrize(
    ("name", "units"), [("t_oil", ""), ("tCoolant", ""), ("t1", "s,-,degC,\n"), ("t_oil", "s,-,degC,\n")]
)
def test_a_rising_temperature_is_no_second_time_column(tmp_path, name, units):  # bug 292
    table = sheet(tmp_path, f"time,gear,{name},speed\n{units}0,1,20,0\n10,1,25,20\n")
    assert (floats(table.times_s), floats(table.values)) == ([0, 10], [0, 20])


@pytest.mark.parametrize("title", ["Sample time [ms],1,2", "Messdauer [ms],1,2", "Time offset [ms],,4711"])
def test_a_time_columns_long_heading_is_not_dropped_as_a_span(tmp_path, title):  # bug 293
    with suppress(Refused):
        assert floats(sheet(tmp_path, f"{title}\nt,speed,gear\n0,0,1\n20000,40,1\n").times_s) == [0, 20]


@pytest.mark.parametrize("heading", ["Elapsed time [s]", "Route time [s]"])
def test_a_second_tables_times_need_not_start_with_the_word_time(tmp_path, heading):  # bug 294
    csv = f"time [s],speed,,{heading},grade\n0,0,,0,0\n10,5,,100,10\n"
    with suppress(Refused):
        assert floats(sheet(tmp_path, csv, "grade").times_s) == [0, 100]


@pytest.mark.parametrize("name", ["t1", "t_gps"])
def test_a_rising_t_that_may_be_a_time_is_refused(tmp_path, name):  # bug 292
    with pytest.raises(Refused, match="may hold the times"):
        sheet(tmp_path, f"time,gear,{name},speed\n0,1,20,0\n10,1,25,20\n")


@pytest.mark.parametrize(
    ("own", "other", "column", "end_s"), [("Elapsed", "time", "v", 10), ("time", "Elapsed", "w", 100)]
)
def test_a_named_time_column_serves_only_its_own_table(tmp_path, own, other, column, end_s):  # bug 294
    csv = "Elapsed [s],v,,time [s],w\n0,0,,0,0\n10,5,,100,10\n"
    assert floats(sheet(tmp_path, csv, column, options=f'time = "{own}"').times_s) == [0, end_s]
    with pytest.raises(Refused, match="may hold the times"):
        sheet(tmp_path, csv, column, options=f'time = "{other}"')


def test_a_fault_in_an_unknown_unit_is_no_state(tmp_path):  # bug 291
    with pytest.raises(Refused, match="neither surely a value"):
        channel(tmp_path, [800, 254, 900], {0: "Off", 254: "Error"}, "mg/Hub")


@pytest.mark.parametrize("own", ["1/min", "C"])
def test_offline_a_value_in_its_models_own_unit_is_taken(tmp_path, own):  # bug 295
    plan = imported(tmp_path, part("a", "p", "parameter", own, 80), model("a", own), offline=True)
    assert unit(plan, "a").parameters == {"p": 80}


@pytest.mark.parametrize("title", ["# Copyright (C) ACME GmbH", "Soak time [h],12", "Abtastzeit [ms],10"])
def test_a_copyright_or_a_duration_above_the_header_is_no_columns_unit(tmp_path, title):  # bug 296
    table = sheet(tmp_path, f"{title}\ntime,ambient\n0,290\n20,290\n", "ambient", "K")
    assert (floats(table.times_s), floats(table.values)) == ([0, 20], [290, 290])


def test_reverse_may_have_a_high_code_beside_unnamed_gears(tmp_path):  # bug 296
    assert channel(tmp_path, [0, 1, 2, 14], {0: "Neutral", 14: "Reverse"}) == [0, 1, 2, 14]


def test_offline_a_connectors_unusual_unit_is_not_lost(tmp_path):  # bug 298
    with suppress(Refused):
        plan = imported(tmp_path, part("a", "p", "parameter", "daN", 80), model("a", "N"), offline=True)
        assert unit(plan, "a").parameters == {"p": 800}


@pytest.mark.parametrize(("name", "unit"), [("T_c_derate", "K"), ("RATEDHP", "W")])
@pytest.mark.xfail(strict=True, reason="bug 136: the name is not known to hold a unit")
def test_a_constant_whose_name_may_hold_a_unit_is_not_taken_as_si(tmp_path, name, unit):
    with pytest.raises(Refused):
        fed(tmp_path, f"constants.{name}", f"[constants]\n{name} = 60", unit)


@pytest.mark.xfail(strict=True, reason="bug 213: a code below 14 is taken for a state")
def test_a_low_code_with_an_unknown_name_is_not_taken_for_a_state(tmp_path):
    with suppress(Refused):
        assert channel(tmp_path, [4, 7, 5], {7: "Out of range"}) == [4, 5]


@pytest.mark.xfail(strict=True, reason="bug 221: the connection stays plain")
def test_offline_one_unit_on_both_connectors_counts_though_only_one_model_has_a_unit(tmp_path):
    parts = part("a", "y", "output", "degC") + part("b", "u", "input", "degC")
    joined = '<Connection startElement="a" startConnector="y" endElement="b" endConnector="u"/>'
    with suppress(Refused):
        plan = imported(tmp_path, parts, model("a", "K"), model("b"), connections=joined, offline=True)
        assert plan.connections[0].conversion == (1, -273.15)


@pytest.mark.xfail(strict=True, reason="bug 217: the model's unit wins")
def test_a_connector_of_another_quantity_than_its_model_is_refused(tmp_path):
    with pytest.raises(Refused):
        imported(tmp_path, part("a", "p", "parameter", "degC", 20), model("a", "V"))
