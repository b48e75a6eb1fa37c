"""Ordinary files are read rightly or refused, and refused only for a reason."""

import itertools
from contextlib import suppress

import numpy as np
import pytest
from asammdf import MDF, Signal
from support.lab import U, Y, var
from support.scenario import floats, interface, unit, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve, resolve_all
from convoy.scenario.resolve.unresolve import pinned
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


NAMED_LIKE_ANY = pytest.mark.xfail(strict=True, reason="bug 136: the c may as well be a coolant's")


@pytest.mark.parametrize(
    ("name", "unit"),
    [("RATEDHP", "W"), ("FLOORFT", "m"), pytest.param("T_c_derate", "K", marks=NAMED_LIKE_ANY)],
)
def test_a_constant_whose_name_may_hold_a_unit_is_not_taken_as_si(tmp_path, name, unit):  # bug 136
    with pytest.raises(Refused, match="write the constant with its unit"):
        fed(tmp_path, f"constants.{name}", f"[constants]\n{name} = 60", unit)


@pytest.mark.parametrize(
    ("raw", "names"),
    [([4, 7, 5], {7: "Out of range"}), ([4, 11, 0], {0: "Empty", 11: "Saturé"}), ([7, 7], {7: "Overflow"}),
     ([0, 3, 0], {3: "Not supported"})],
)  # fmt: skip
def test_a_low_code_with_an_unknown_name_is_not_taken_for_a_state(tmp_path, raw, names):  # bug 213
    with pytest.raises(Refused, match="neither surely a value"):
        channel(tmp_path, raw, names)


@pytest.mark.parametrize(
    ("raw", "names"),
    [([0, 1, 3], {1: "Eco", 2: "Comfort", 3: "Sport"}), ([13, 0, 1, 6], {0: "N", 13: "Park"}),
     ([0, 8, 4], {4: "Left", 8: "Right"}), ([0, 2], {0: "Init", 1: "Error", 2: "Running"}),
     ([0, 2, 3], {0: "Off", 1: "Low", 3: "High"})],
)  # fmt: skip
def test_states_need_not_all_have_names(tmp_path, raw, names):  # bug 213
    assert channel(tmp_path, raw, names) == raw


@pytest.mark.parametrize("name", ["No target", "NoObjectDetected", "Kein Ziel", "No speed limit", "Not set"])
def test_a_measured_zero_may_say_that_there_is_nothing_to_measure(tmp_path, name):  # bug 213
    with pytest.raises(Refused, match="named_values"):
        channel(tmp_path, [40, 0, 50], {0: name}, "m")


@pytest.mark.parametrize(
    ("name", "unit"), [("No torque", "Nm"), ("Not pressed", "%"), ("Standstill", "km/h"), ("No target", "")]
)
def test_or_that_it_is_zero(tmp_path, name, unit):  # bug 213
    assert channel(tmp_path, [4, 0, 5], {0: name}, unit) == [4, 0, 5]


@pytest.mark.parametrize(
    ("raw", "names"),
    [([4, 0, 5], {0: "SNA"}), ([4, 1, 5], {1: "not available"}), ([4, 0, 5], {0: "Sensor error"}),
     ([3, 0, 7], {0: "Invalid", 7: "Reverse"})],
)  # fmt: skip
def test_a_low_code_for_no_value_is_not_fed_among_plain_numbers(tmp_path, raw, names):  # bug 580
    with pytest.raises(Refused, match="named_values"):
        channel(tmp_path, raw, names)


@pytest.mark.parametrize(
    ("raw", "names"),
    [([1, 0, 1], {0: "invalid"}), ([0, 1, 0], {1: "Error"}), ([0, 1, 3], {0: "OK", 1: "Fault"}),
     ([0, 1, 2], {0: "Invalid", 1: "Park", 2: "Drive"})],
)  # fmt: skip
def test_but_it_is_in_a_flag_or_a_list_of_states(tmp_path, raw, names):  # bug 580
    assert channel(tmp_path, raw, names) == raw


@pytest.mark.xfail(strict=True, reason="bug 213: a code 0 is a value unless its name is known to deny that")
def test_a_zero_with_an_unknown_name_is_not_taken_for_a_value(tmp_path):
    with suppress(Refused):
        assert channel(tmp_path, [4, 0, 5], {0: "No target"}) == [4, 5]


@pytest.mark.parametrize("heading", ["Elapsed time [s]", "Dauer [ms]", "Route time", "Sekunden"])
def test_a_second_tables_times_need_no_empty_column_before_them(tmp_path, heading):  # bug 294
    csv = f"time [s],speed,{heading},grade\n0,0,0,0\n10,5,100,10\n20,5,300,10\n"
    with pytest.raises(Refused, match="may hold the times"):
        sheet(tmp_path, csv, "grade")
    assert floats(sheet(tmp_path, csv, "grade", options='time = "time"').times_s) == [0, 10, 20]
    assert floats(sheet(tmp_path, csv).times_s) == [0, 10, 20]


@pytest.mark.parametrize(
    ("heading", "cells"),
    [("Engine run time [s]", (0, 0, 7)), ("GPS time [s]", (900, 910, 920)),
     ("ECU time [ms]", (0, 10020, 19990)),
     ("Lap time [s]", (0, 10, 3)), ("distance [m]", (0, 100, 300)), ("speed_ms", (0, 1, 3))],
)  # fmt: skip
def test_a_duration_among_a_loggers_signals_starts_no_table(tmp_path, heading, cells):  # bug 294
    rows = "".join(f"{10 * number},1,{cell},2\n" for number, cell in enumerate(cells))
    assert floats(sheet(tmp_path, f"time [s],gear,{heading},grade\n{rows}", "grade").times_s) == [0, 10, 20]


@pytest.mark.xfail(strict=True, reason="bug 294: it looks like one more signal of the first table")
def test_a_second_table_whose_first_heading_shows_no_time_is_refused(tmp_path):
    with pytest.raises(Refused):
        sheet(tmp_path, "time [s],speed,x,grade\n0,0,0,0\n10,5,100,10\n", "grade")


def test_the_same_bytes_are_also_ordinary_files(tmp_path):  # of bugs 136, 147 and 294
    assert floats(
        fed(tmp_path, "constants.T_c_derate", "[constants]\nT_c_derate = 60", "K").tables[0].values
    ) == [60]
    with_a_distance = sheet(tmp_path, "time [s],speed,x,grade\n0,0,0,0\n10,5,100,10\n", "grade")
    assert floats(with_a_distance.times_s) == [0, 10]
    (tmp_path / "cases.csv").write_text("name,a.p,,stop\ncold,250,,2\n")
    plan = planned(
        tmp_path, 'step = 1\nstop = 1\nunits.a.model = "acme/m"\nsweep.cases = "cases.csv"', model("m")
    )
    assert (unit(plan, "a").parameters, plan.steps) == ({"p": 250}, 2)


def joined(folder, connectors, models, way=">", offline=False):
    """The plan for two components whose connectors and models are in these units."""
    parts = part("a", "y", "output", connectors[0]) + part("b", "u", "input", connectors[1])
    ends = 'startElement="a" startConnector="y" endElement="b" endConnector="u"'
    both = model("a", models[0] or None), model("b", models[1] or None)
    plan = imported(
        folder, parts, *both, connections=f"<Connection {ends} {way}</Connection>", offline=offline
    )
    assert resolve(pinned(plan), both) == plan
    return plan.connections[0].conversion or (1, 0)


@pytest.mark.parametrize(
    ("connectors", "models", "conversion"),
    [(("degC", "degC"), ("K", ""), (1, -273.15)), (("degC", "degC"), ("", ""), (1, 0)),
     (("km/h", "m/s"), ("m/s", "m/s"), (1, 0)), (("daN", "N"), ("daN", ""), (10, 0)),
     (("-", "-"), ("V", ""), (1, 0))],
)  # fmt: skip
def test_offline_the_units_of_both_connectors_count(tmp_path, connectors, models, conversion):  # bug 221
    assert joined(tmp_path, connectors, models, offline=True) == conversion


@pytest.mark.parametrize(
    "way", [">", '><LinearTransformation factor="2"/>', 'suppressUnitConversion="true">']
)
@pytest.mark.parametrize("units", [("", "K", "degC"), ("", "N", "daN"), ("", "1", "%")])
def test_offline_a_connection_gives_what_it_would_with_the_models_or_is_refused(
    tmp_path, units, way
):  # bug 221
    for ends in itertools.product(units, repeat=4):
        with suppress(Refused):
            offline = joined(tmp_path, ends[:2], ends[2:], way, offline=True)
            try:
                assert offline == pytest.approx(joined(tmp_path, ends[:2], ends[2:], way)), ends
            except Refused as error:
                pytest.fail(f"{ends}: {error}")


@pytest.mark.parametrize(("name", "kind"), [("p", "parameter"), ("u", "input")])
def test_offline_a_ratio_is_not_taken_for_a_percentage(tmp_path, name, kind):  # bug 221
    assert imported(tmp_path, part("a", name, kind, "1", 0.5), model("a"), offline=True)
    with pytest.raises(Refused, match='in "%"'):
        imported(tmp_path, part("a", name, kind, "1", 0.5), model("a", "%"), offline=True)


@pytest.mark.parametrize("written", ["Real", "Integer"])
@pytest.mark.parametrize(("stated", "own"), [("degC", "V"), ("hp", "W"), ("degC", "K")])
def test_a_plain_number_on_a_connector_in_another_unit_is_refused(tmp_path, stated, own, written):  # bug 217
    valued = part("a", "p", "parameter", stated, 20).replace("Real value", f"{written} value")
    with pytest.raises(Refused, match="depends on which counts"):
        imported(tmp_path, valued, model("a", own))


@pytest.mark.parametrize(("stated", "own"), [("N*m", "N.m"), ("-", "V"), ("rpm", "1/min"), ("KM/H", "km/h")])
def test_a_connector_may_spell_its_models_unit_otherwise(tmp_path, stated, own):  # bug 217
    plan = imported(tmp_path, part("a", "p", "parameter", stated, 20), model("a", own))
    assert unit(plan, "a").parameters == {"p": 20}


def test_a_connectors_odd_unit_does_no_harm_between_two_known_ones(tmp_path):  # bug 217
    assert joined(tmp_path, ("hp", "hp"), ("kW", "W")) == (1000, 0)


def test_a_broker_holds_an_offline_import_against_its_models(lab):  # bug 221
    lab.fmu("a", [var("y", 2, "output", attrs='unit="N"')], get="R[2] = 80;", supplier="acme")
    lab.fmu("b", [U, Y], get="R[2] = R[1];", supplier="acme")
    lab.up()
    joined(lab.folder, ("daN", "daN"), ("N", ""), offline=True)
    assert lab.columns(lab.submit("car.toml"))["b.y"][-1] == 8


@pytest.mark.parametrize(
    ("title", "column", "own"),
    [("Motor speed [1/min]", "speed", "rad/s"), ("Drehzahl in min-1", "n", "rad/s"), ("in Upm", "n", "rad/s"),
     ("", "n_min-1", "rad/s"), ("", "nUpm", "rad/s"), ("Slope in %", "slope", "rad"),
     ("Steigung in Grad", "slope", "rad"), ("Ambient in degrees", "ambient", "K"),
     ("Angaben in Prozent", "pedal", "1"), ("Pedal position 0-100 %", "pedal", "1"),
     ("FTP-75 mph", "speed", "m/s")],
)  # fmt: skip
def test_more_ways_to_name_a_unit_are_not_dropped(tmp_path, title, column, own):  # bug 375
    with pytest.raises(Refused, match=r"may be|add convert = true"):
        sheet(tmp_path, f"{title}\ntime [s],{column}\n0,30\n1,30\n", column, own)


@pytest.mark.parametrize(
    ("title", "column", "own"),
    [("Motor speed [1/min]", "speed", "1/min"), ("Drehzahl in min-1", "n", "rpm"), ("in Upm", "n", "rpm"),
     ("", "n_min-1", "rpm"), ("", "T_min-1", "K"),
     ("Slope in deg", "ambient", "K"), ("SOC in %", "slope", "rad"),
     ("Ambient in degrees", "ambient", "degC"), ("WLTC-7 °C", "ambient", "K"),
     ("Drehzahl in U/min", "n", "1/min"), ("", "n_upm", "rpm"), ("Drehzahl in Upm", "n", "1/min")],
)  # fmt: skip
def test_but_they_pass_where_they_agree_or_are_about_something_else(tmp_path, title, column, own):  # bug 375
    assert floats(sheet(tmp_path, f"{title}\ntime [s],{column}\n0,30\n1,30\n", column, own).values) == [
        30,
        30,
    ]


@pytest.mark.parametrize(
    ("title", "unit"),
    [("Angaben in Stundenkilometern", "m/s"), ("Geschwindigkeit in Meilen pro Stunde", "m/s"),
     ("Vitesse en kilomètres par heure", "m/s"), ("Velocidad (millas por hora)", "m/s"),
     ("Einheit: Knoten", "m/s"), ("in km/Std.", "m/s"), ("Régime en tr/min", "rad/s"),
     ("Drehzahl in Umdrehungen pro Minute", "rad/s"), ("Temps en millisecondes", "m/s"),
     ("All values in imperial units", "K"), ("Units: US", "m/s"), ("Leistung in Pferdestärken", "W")],
)  # fmt: skip
def test_a_title_may_write_a_unit_out_or_name_its_system(tmp_path, title, unit):  # bug 375
    with pytest.raises(Refused, match="in line 1 may be"):
        sheet(tmp_path, f"{title}\ntime,speed\n0,30\n1,30\n", unit=unit)
    assert sheet(tmp_path, f"{title}\ntime [s],speed [{unit}]\n0,30\n1,30\n", unit=unit)


@pytest.mark.parametrize(
    "title",
    ["Gemessen in Stuttgart", "Measured in Tours", "Trafic en heures de pointe", "in Metern pro Sekunde",
     "en mètres par seconde", "Stau in Zollernalb", "Run in std conditions", "Temps en secondes",
     "Units: SI", "Phase 2 (min load)", "Essai (heures creuses)", "US cycle"],
)  # fmt: skip
def test_a_title_may_name_no_other_unit(tmp_path, title):  # bug 375
    assert floats(sheet(tmp_path, f"{title}\ntime,speed\n0,30\n1,30\n", unit="m/s").values) == [30, 30]


@pytest.mark.xfail(strict=True, reason="bug 375: it may as well say no more than where the cycle is from")
def test_a_title_that_only_implies_a_unit_is_not_passed_over(tmp_path):
    with pytest.raises(Refused):
        sheet(tmp_path, "US cycle\ntime,speed\n0,30\n1,30\n", unit="m/s")


@pytest.mark.xfail(strict=True, reason="bug 375: the word is not known to be a unit")
def test_a_title_that_names_a_unit_in_unknown_words_is_not_passed_over(tmp_path):
    with pytest.raises(Refused):
        sheet(tmp_path, "Speed in klicks\ntime,speed\n0,30\n1,30\n", unit="m/s")


def test_a_missing_temperature_is_not_the_time(tmp_path):  # bug 376
    with pytest.raises(Refused, match='has no column "T"'):
        sheet(tmp_path, "t,speed\n0,0\n20,20\n", "T", options='time = "t"')


def test_an_inputs_exact_name_wins_over_a_parameter_in_another_case(tmp_path):  # bug 376
    body = interface("acme/m", inputs=(Variable("M"),), outputs=(Variable("y"),), parameters=(Variable("m"),))
    (tmp_path / "cases.csv").write_text("name,a.M\nhill,200\n")
    text = 'step = 1\nstop = 1\nunits.a.model = "acme/m"\nsweep.cases = "cases.csv"'
    assert unit(planned(tmp_path, text, body), "a").parameters == {"M": 200}


@pytest.mark.xfail(strict=True, reason="bug 370: it has the form of a title that states the column's unit")
@pytest.mark.parametrize("title", ["Revision: C", "Cycle time [ms],10", "Light: day"])
def test_a_title_that_only_seems_to_name_a_unit_is_passed_over(tmp_path, title):
    assert floats(sheet(tmp_path, f"{title}\ntime,ambient\n0,290\n20,290\n", "ambient", "K").times_s) == [
        0,
        20,
    ]


@pytest.mark.parametrize(
    ("title", "unit"),
    [("Pedal in Prozent des Vollwegs", "1"), ("Winkel in Grad des Lenkrads", "rad"),
     ("Charge en pourcentage du couple maximal", "1"), ("Pedal in Prozent-Werten", "1"),
     ("Speed in km per hour", "m/s"), ("Speed in kilometer per hour", "m/s"),
     ("en kilomètres-heure", "m/s"), ("en kilomètres heure", "m/s"), ("Temps en heures de marche", "m/s")],
)  # fmt: skip
def test_words_after_a_written_out_unit_do_not_hide_it(tmp_path, title, unit):  # bug 505
    with pytest.raises(Refused, match="in line 1 may be"):
        sheet(tmp_path, f"{title}\ntime,v\n0,30\n1,30\n", "v", unit)
