"""An MDF channel gives the values that its conversion states, or is refused."""

import io
import struct
from pathlib import Path

import canmatrix.formats
import numpy as np
import pytest
from asammdf import MDF, Signal
from asammdf.blocks import v4_constants
from asammdf.blocks.conversion_utils import from_dict
from asammdf.blocks.source_utils import Source
from asammdf.blocks.v2_v3_blocks import ChannelConversion
from support.scenario import MODELS, floats, plans, refusal, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.mdf import mdf_records
from convoy.scenario.resolve.inputs.enumerations import misnumbered
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.unresolve import pinned

CODES = 'named_gaps = ["SNA", 65534]\nnamed_values = [0, 1, 2, 10, 20]\n'
SQUARE = {"P1": 1e-8, "P2": 0, "P3": 0, "P4": 0, "P5": 0, "P6": 1}


def recorded(folder, raw, kind, conversion=None, version="4.10", to="demand", rest="", **fields):
    """`fields` are set on the channel's block."""
    with MDF(version=version) as mdf:
        mdf.append([Signal(np.array(raw, kind), np.arange(float(len(raw))), "", "v", conversion=conversion)])
        for name, value in fields.items():
            setattr(mdf.groups[0].channels[1], name, value)
        saved = mdf.save(folder / "c", overwrite=True)
    return vehicle(f'[tables.c]\nfile = "{saved.name}"\n{CODES}' + wire("c.v", f"inverter.{to}", rest))


def values(folder, *arguments, **options):
    return floats(plans(folder, recorded(folder, *arguments, **options))[0].tables[0].values)


def ranges(*entries, key="text"):
    names = ("lower", "upper", key)
    return {
        f"{name}_{n}": each
        for n, entry in enumerate(entries)
        for name, each in zip(names, entry, strict=True)
    }


def test_a_virtual_channel_counts_on_through_a_group_read_in_pieces(tmp_path):  # bug 681
    recorded(tmp_path, [0] * 300, "u1", channel_type=v4_constants.CHANNEL_TYPE_VIRTUAL, bit_count=0)
    with MDF(tmp_path / "c.mf4") as mdf:
        mdf.configure(read_fragment_size=900)
        assert mdf_records.read(mdf, 0, 1).samples.tolist() == list(range(300))


def test_mdf_3_may_list_its_codes_downwards(tmp_path):  # bug 368
    codes = ranges((65535, 65535, b"SNA"), (65534, 65534, b"Error"))
    conversion = ChannelConversion(
        conversion_type=12, ref_param_nr=3, default_addr=b'L "0.01*{X}+-1"', **codes
    )
    assert values(tmp_path, [100, 65535, 65534, 1500], "u2", conversion, "3.30") == [0, 14]


def test_a_code_outside_the_scaled_range_is_not_fed_raw(tmp_path):  # bug 368
    def scaled():
        return ranges((0, 30000, from_dict({"a": 0.01, "b": 0})))

    assert "code 65535 lies outside" in refusal(tmp_path, recorded(tmp_path, [0, 65535], "u2", scaled()))
    for kind in "u2", "f8":
        assert values(tmp_path, [0, 30000], kind, scaled()) == [0, 300]


def test_a_single_code_among_fractions_is_found(tmp_path):  # bug 368
    conversion = ranges((255, 255, b"SNA")) | {"default_addr": from_dict({"a": 2, "b": 0})}
    assert values(tmp_path, [0.5, 255, 1], "f4", conversion) == [1, 2]


def test_a_channel_may_be_wholly_invalid(tmp_path):  # bug 368
    assert "no valid sample" in refusal(tmp_path, recorded(tmp_path, [0, 9], "f8", flags=1))


@pytest.mark.parametrize(
    ("conversion", "version", "right"),
    [(SQUARE, "4.10", [1, 36]), (SQUARE, "3.30", [1, 36]), ({"formula": "X*X/100000000"}, "4.10", [1, 36]),
     ({"formula": "X>>4"}, "4.10", [625, 3750])],
)  # fmt: skip
def test_a_conversion_does_not_overflow(tmp_path, conversion, version, right):  # bug 369
    assert values(tmp_path, [10000, 60000], "u2", dict(conversion), version) == pytest.approx(right)


@pytest.mark.parametrize("formula", ["X^2", "smooth(X)"])
def test_a_formula_that_cannot_be_computed_is_not_skipped(tmp_path, formula):  # bug 369
    assert "cannot be" in refusal(tmp_path, recorded(tmp_path, [1, 6], "u2", {"formula": formula}))


@pytest.mark.parametrize(("kind", "right"), [("u1", [1.5, 2.5, 2.5, 7]), ("f8", [1.5, 2.5, 7, 7])])
def test_a_range_gives_its_value_to_all_its_codes(tmp_path, kind, right):  # bug 369
    steps = ranges((0, 9, 1.5), (10, 19, 2.5), key="phys") | {"default": 7}
    assert values(tmp_path, [5, 10, 19, 25], kind, steps) == right


def modes(first, second):
    return {"val_0": 10, "text_0": first.encode(), "val_1": 20, "text_1": second.encode()}


@pytest.mark.parametrize("names", [("Sport", "Eco"), ("S", "E"), ("MODE_SPORT", "other")])
def test_a_recorded_state_does_not_run_as_another(tmp_path, names):  # bug 371
    def text(rest=""):
        return recorded(tmp_path, [10, 20], "u1", modes(*names), to="mode", rest=rest)

    assert "number their items differently: 10 is" in refusal(tmp_path, text())
    for rest in "map = [[10, 20], [20, 10]]", "factor = 1":
        assert plans(tmp_path, text(rest))


@pytest.mark.parametrize("names", [("Eco", "SPORT"), ("E", "S"), ("Sparsam", "Dynamisch")])
def test_a_logger_may_have_its_own_names(tmp_path, names):  # bug 371
    [plan] = plans(tmp_path, recorded(tmp_path, [10, 20], "u1", modes(*names), to="mode"))
    assert plan.stated.headings["c.v"].items == tuple(zip(names, (10, 20), strict=True))
    assert resolve(pinned(plan), MODELS) == plan


@pytest.mark.parametrize(("scale", "right"), [({}, [50, 100]), ({"a": 0.5, "b": 1}, [26, 51])])
def test_a_table_may_say_that_a_named_code_is_a_value(tmp_path, scale, right):  # bug 381
    conversion = {"val_0": 100, "text_0": b"Full"} | ({"default_addr": from_dict(scale)} if scale else {})
    text = recorded(tmp_path, [50, 100], "u1", conversion, unit="%")
    assert 'add named_values = [0, 1, 2, 10, 20, "Full"]' in refusal(tmp_path, text)
    [plan] = plans(tmp_path, text.replace(CODES, 'named_values = ["Full"]\n'))
    assert floats(plan.tables[0].values) == right


@pytest.mark.parametrize(("own", "converted"), [("1/min", "rpm"), ("Nm", "N*m")])
def test_a_channel_and_its_conversion_may_spell_one_unit_in_two_ways(tmp_path, own, converted):  # bug 381
    assert values(tmp_path, [0, 8], "u1", {"a": 2, "b": 0, "unit": converted}, unit=own) == [0, 16]
    assert "in both" in refusal(
        tmp_path, recorded(tmp_path, [0, 8], "u1", {"a": 2, "b": 0, "unit": "V"}, unit=own)
    )


def timed(folder, formula, version):
    """A file whose times have the formula."""
    with MDF(version=version) as mdf:
        mdf.append([Signal(np.array([0.0, 7.0]), np.array([0.0, 5.0]), "", "v")])
        mdf.groups[0].channels[0].conversion = (
            from_dict({"formula": formula})
            if version >= "4"
            else ChannelConversion(conversion_type=10, formula=formula)
        )
        saved = mdf.save(folder / "c", overwrite=True)
    return vehicle(f'[tables.c]\nfile = "{saved.name}"\n' + wire("c.v", "inverter.demand"))


@pytest.mark.parametrize("version", ["4.10", "3.30"])
@pytest.mark.parametrize("place", ["channel", "times"])
def test_a_formula_is_no_program(tmp_path, monkeypatch, version, place):  # bug 382
    monkeypatch.chdir(tmp_path)
    formula = "X*2+0*len(open('touched','a').name)"
    if place == "times":
        text = timed(tmp_path, formula, version)
    else:
        text = recorded(tmp_path, [1, 6], "u2", {"formula": formula}, version)
    assert "cannot be computed" in refusal(tmp_path, text)
    assert not (tmp_path / "touched").exists()


@pytest.mark.parametrize("version", ["4.10", "3.30"])
def test_the_times_may_have_a_formula(tmp_path, version):  # bug 382
    assert floats(plans(tmp_path, timed(tmp_path, "X*2", version))[0].tables[0].times_s) == [0, 10]


@pytest.mark.parametrize(
    ("formula", "right"),
    [("pow(X,2)", [1, 36]), ("ln(exp(x))", [1, 6]), (" -X1 / 4 + 1e1", [9.75, 8.5]), ("7", [7, 7]),
     ("where((X > 2) & (X < 9), X - 10, X)", [1, -4]), ("2 ** -X", [0.5, 1 / 64]),
     ("(X & 0x06) / 4", [0, 1.5])],
)  # fmt: skip
def test_a_formula_needs_no_optional_library(tmp_path, monkeypatch, formula, right):  # bug 382
    monkeypatch.setattr("asammdf.blocks.v4_blocks.lambdify", None)
    assert values(tmp_path, [1, 6], "u2", {"formula": formula}) == pytest.approx(right)


@pytest.mark.parametrize("formula", ["X.real", "sin(X, X)", "(X / 4) & 1", "'1'", "1j", "-" * 1999 + "X"])
def test_a_formula_holds_only_arithmetic(tmp_path, formula):  # bug 382
    assert "cannot be computed" in refusal(tmp_path, recorded(tmp_path, [1, 6], "u2", {"formula": formula}))


def test_a_named_zero_beside_a_scaled_range_is_a_value_only_if_that_starts_at_zero(tmp_path):  # bug 383
    def scaled(offset):
        return ranges((0, 0, b"Below range"), (1, 250, from_dict({"a": 2, "b": offset})))

    assert "so it has no value" in refusal(tmp_path, recorded(tmp_path, [10, 0], "u1", scaled(-40)))
    assert values(tmp_path, [10, 0], "u1", scaled(0)) == [20, 0]


@pytest.mark.parametrize("form", ["Mode_{}", "DI_MODE_{}_Sel", "Mode{}"])
def test_a_states_name_counts_without_what_all_share(tmp_path, form):  # bug 383
    def text(raw, *letters):
        return recorded(tmp_path, raw, "u1", modes(*map(form.format, letters)), to="mode")

    for raw in [10, 20], [10, 10]:
        assert "number their items differently" in refusal(tmp_path, text(raw, "S", "E"))
        assert plans(tmp_path, text(raw, "E", "S"))


DBC = b"""VERSION ""
BU_: ESP
BO_ 256 Wheels: 8 ESP
 SG_ v : 0|16@1+ (0.01,0) [0|655.35] "m/s" Vector__XXX
"""


def can_log(folder, formula=None, is_embedded=True, plain=None, database=(DBC, "car.dbc")):
    """Raw frames with their database. The formula is that of their times. `plain` names a channel."""
    fields = {
        "BusChannel": "u1",
        "ID": "<u4",
        "IDE": "u1",
        "DLC": "u1",
        "DataLength": "u1",
        "DataBytes": "8u1",
    }
    kind = [(f"CAN_DataFrame.{name}", each) for name, each in fields.items()]
    frames = np.array([(1, 256, 0, 8, 8, list(code.to_bytes(8, "little"))) for code in (0, 500)], kind)
    bus = Source("CAN1", "CAN1", "", v4_constants.SOURCE_BUS, v4_constants.BUS_TYPE_CAN)
    attached = database[0], Path(database[1]), None
    with MDF(version="4.10") as mdf:
        signal = Signal(frames, np.array([0.0, 5.0]), name="CAN_DataFrame", source=bus, attachment=attached)
        mdf.append([signal], acq_source=bus)
        [group] = mdf.groups
        group.channel_group.flags = v4_constants.FLAG_CG_BUS_EVENT | v4_constants.FLAG_CG_PLAIN_BUS_EVENT
        if formula:
            group.channels[0].conversion = from_dict({"formula": formula})
        if not is_embedded:
            mdf.attachments[0].flags = 0
        if plain:
            mdf.append([Signal(np.array([70.0, 80.0]), np.array([0.0, 9.0]), "m/s", plain)])
        mdf.save(folder / "c.mf4", overwrite=True)
    return vehicle('[tables.c]\nfile = "c.mf4"\n' + wire("c.v", "inverter.speed"))


@pytest.mark.parametrize(("formula", "end_s"), [(None, 5), ("pow(X,2)", 25)])
def test_a_can_log_is_decoded_by_its_own_database(tmp_path, formula, end_s):  # bug 440
    [table] = plans(tmp_path, can_log(tmp_path, formula))[0].tables
    assert (floats(table.times_s), floats(table.values)) == ([0, end_s], [0, 5])


def test_an_arxml_decodes_no_frames(tmp_path):  # bug 642
    exported = io.BytesIO()
    canmatrix.formats.dump({"Can": canmatrix.formats.loads_flat(DBC, "dbc")}, exported, "arxml")
    database = exported.getvalue(), "car.arxml"
    assert 'not decoded by "car.arxml"' in refusal(tmp_path, can_log(tmp_path, database=database))
    [table] = plans(tmp_path, can_log(tmp_path, plain="v", database=database))[0].tables
    assert floats(table.values) == [70, 80]


def test_a_can_log_runs_no_formula_and_reads_no_other_file(tmp_path, monkeypatch):  # bug 440
    monkeypatch.chdir(tmp_path)
    assert refusal(tmp_path, can_log(tmp_path, "X+0*len(open('touched','a').name)"))
    assert not (tmp_path / "touched").exists()
    (tmp_path / "car.dbc").write_bytes(DBC)
    assert 'has no channel "v"' in refusal(tmp_path, can_log(tmp_path, is_embedded=False))


def test_a_plain_channel_does_not_hide_a_bus_signal_of_its_name(tmp_path):  # bug 491
    text = can_log(tmp_path, plain="v")
    assert 'as in "CAN1.Wheels.v"' in refusal(tmp_path, text)
    assert floats(plans(tmp_path, text.replace('"c.v"', '"c.Wheels.v"'))[0].tables[0].values) == [0, 5]


def test_a_channel_may_be_decoded_from_the_frames_beside_it(tmp_path):  # bug 491
    text = can_log(tmp_path)
    with MDF(tmp_path / "c.mf4") as mdf:
        assert "v" in mdf.channels_db
        mdf.save(tmp_path / "both.mf4")
    assert floats(plans(tmp_path, text.replace("c.mf4", "both.mf4"))[0].tables[0].values) == [0, 5]


@pytest.mark.parametrize(("bits", "offset"), [(2, 7), (7, 3), (8, 1), (8, 4), (8, 0), (9, 4)])
def test_a_short_big_endian_field_of_mdf_3_may_straddle_two_bytes(tmp_path, bits, offset):  # bug 494
    codes, around = np.array([1, 2**bits - 1]), 0xFFFF ^ (2**bits - 1) << offset
    raw = (codes << offset | around).astype("<u2")
    field = {"bit_count": bits, "start_offset": 64 + offset, "version": "3.30"}
    stored = raw.byteswap() if bits + offset > 8 else raw
    assert values(tmp_path, stored, "<u2", data_type=9, **field) == codes.tolist()
    assert values(tmp_path, stored, "<u2", data_type=10, **field) == [1, -1]


def test_a_log_in_a_formula_of_mdf_3_has_no_sure_base(tmp_path):  # bug 492
    def text(formula, version):
        return recorded(tmp_path, [1, 100], "u2", {"formula": formula}, version)

    assert "base 10 or e" in refusal(tmp_path, text("2*LOG (X)", "3.30"))
    for formula, version in ("log(X)", "4.10"), ("ln(X)", "3.30"), ("log10(X)*ln(10)", "3.30"):
        [table] = plans(tmp_path, text(formula, version))[0].tables
        assert floats(table.values) == pytest.approx([0, 4.605170])


def is_misnumbered(states, items):
    """The items count from 1."""
    target = Variable("u", items=tuple((name, n) for n, name in enumerate(items.split(), 1)))
    return misnumbered(states.items(), target, ()) is not None


@pytest.mark.parametrize("other", ["Shifting", "Between positions"])
def test_a_prefix_need_not_be_shared_by_the_recorded_states(other):  # bug 441
    assert is_misnumbered({"Gear_D": 3, other: 5}, "park drive reverse neutral")
    assert not is_misnumbered({"Gear_D": 2, other: 5}, "park drive reverse neutral")


@pytest.mark.parametrize(
    ("off", "on", "items"),
    [("Not pressed", "Pressed", "released pressed"), ("Not active", "Active", "inactive active"),
     ("Pedal_NotPressed", "Pedal_Pressed", "released pressed"), ("Unlocked", "Locked", "open locked")],
)  # fmt: skip
def test_a_negated_state_is_not_like_its_opposite(off, on, items):  # bug 443
    for states in {off: 1, on: 2}, {off: 1}, {on: 2}:
        assert not is_misnumbered(states, items)
    assert is_misnumbered({on: 1, off: 2}, items)


@pytest.mark.parametrize(("off", "items"), [("Not pressed", "pressed released"), ("Inactive", "active off")])
def test_a_negated_state_does_not_run_as_its_opposite(off, items):  # bug 443
    assert is_misnumbered({off: 1}, items)


@pytest.mark.parametrize(("formula", "right"), [("X & 0x0F", [4, 15]), ("ln(exp(x/2))", [130, 255.5])])
def test_a_formula_of_mdf_3_is_read_as_stored(tmp_path, formula, right):  # bug 446
    conversion = ChannelConversion(conversion_type=10, formula=formula)
    assert values(tmp_path, [260, 511], "u2", conversion, "3.30") == pytest.approx(right)


def test_only_the_scale_next_to_a_named_zero_must_start_there(tmp_path):  # bug 447
    fine, coarse = from_dict({"a": 1, "b": 0}), from_dict({"a": 2, "b": -100})
    conversion = ranges((0, 0, b"Standstill"), (1, 100, fine), (101, 250, coarse))
    assert values(tmp_path, [0, 10, 200], "u1", conversion) == [0, 10, 300]


def arriving(folder, names, pairs, raw=(10, 20)):
    """What a map makes of the recorded codes, for an input with eco = 10 and sport = 20."""
    table = {
        f"{key}_{n}": each
        for n, item in enumerate(names.items())
        for key, each in zip(("val", "text"), item, strict=True)
    }
    [plan] = plans(folder, recorded(folder, raw, "u1", table, to="mode", rest=f"map = {pairs}"))
    assert resolve(pinned(plan), MODELS) == plan
    return [dict(plan.connections[0].map).get(code, code) for code in raw]


def test_a_map_names_the_recordings_states(tmp_path):  # bug 498
    swapped, same, by_name = (
        {10: "Sport", 20: "Eco"},
        {10: "eco", 20: "sport"},
        [["eco", "eco"], ["sport", "sport"]],
    )
    assert arriving(tmp_path, swapped, by_name) == [20, 10]
    assert arriving(tmp_path, swapped, by_name, raw=[10, 10]) == [20, 20]
    assert arriving(tmp_path, same, by_name) == [10, 20]
    assert arriving(tmp_path, same, [["sport", "eco"]]) == [10, 10]
    assert arriving(tmp_path, same, [["sport", "eco"]], raw=[10, 10]) == [10, 10]
    assert arriving(tmp_path, {10: "S", 20: "E"}, [["S", "sport"], ["E", "eco"]], raw=[10, 10]) == [20, 20]
    with pytest.raises(Refused, match='has no recorded state "eco"'):
        arriving(tmp_path, {10: "S", 20: "E"}, by_name)


def test_a_map_of_numbers_for_another_logger_is_refused(tmp_path):  # bug 498
    with pytest.raises(Refused, match="after its map"):
        arriving(tmp_path, {10: "eco", 20: "sport"}, [[10, "sport"], [20, "eco"]])


def test_a_map_may_replace_a_code_that_the_input_lacks(tmp_path):  # bug 498
    names = {0: "E", 1: "S"}
    for pairs in [[0, 10], [1, 20]], [["E", "eco"], ["S", "sport"]]:
        assert arriving(tmp_path, names, pairs, raw=[0, 1]) == [10, 20]
    with pytest.raises(Refused, match="has no item 1"):
        arriving(tmp_path, names, [[0, 10]], raw=[0, 1])


@pytest.mark.parametrize("signals", [("pack.mode", "c.v"), ("c.v", "pack.mode")])
def test_a_check_does_not_compare_recorded_states_by_number(tmp_path, signals):  # bug 498
    def text(*names):
        check = '[checks.same]\nsignal = "{}"\nminus = "{}"\nmin = 0\nmax = 0'.format(*signals)
        return recorded(tmp_path, [10, 20], "u1", modes(*names), to="state") + check

    assert "number their items differently" in refusal(tmp_path, text("Sport", "Eco"))
    assert plans(tmp_path, text("E", "S"))


@pytest.mark.parametrize("missing_bytes", [16, 160, 7])
def test_a_cut_file_is_refused(tmp_path, missing_bytes):  # bug 499
    text, path = recorded(tmp_path, [20] * 20, "f8", version="3.30"), tmp_path / "c.mdf"
    with MDF(path) as mdf:
        group = mdf.groups[0].data_group
    content = bytearray(path.read_bytes())
    struct.pack_into("<I", content, group.address + 16, len(content))  # loggers write the records last
    content += content[group.data_block_addr :][: 20 * 16]
    path.write_bytes(content)
    assert floats(plans(tmp_path, text)[0].tables[0].values) == [20] * 20
    path.write_bytes(content[:-missing_bytes])
    assert "cut or damaged" in refusal(tmp_path, text)


def test_so_is_one_that_states_more_records_than_it_has(tmp_path):  # bug 499
    text, path = recorded(tmp_path, [20] * 20, "f8"), tmp_path / "c.mf4"
    with MDF(path) as mdf:
        group = mdf.groups[0].channel_group
    content = bytearray(path.read_bytes())
    struct.pack_into("<Q", content, group.address + 80, 21)
    path.write_bytes(content)
    assert "holds 20 of its records, but states 21" in refusal(tmp_path, text)


def test_no_negates_a_state_and_a_letter_may_lead_its_name():  # bug 502
    for off, on in ("No request", "Request"), ("NoRequest", "Request"), ("Kein Request", "Request"):
        assert not is_misnumbered({off: 1, on: 2}, "idle request")
        assert is_misnumbered({off: 1}, "request idle")
    assert not is_misnumbered({"No": 1, "Normal": 2, "Notice": 3}, "no normal notice")
    assert is_misnumbered({"D_selected": 3, "Shifting": 5}, "park drive reverse neutral shifting")
    assert not is_misnumbered({"D_selected": 2, "Shifting": 5}, "park drive reverse neutral shifting")


@pytest.mark.parametrize("name", ["Fault", "Error", "Init"])
def test_a_state_named_like_a_fault_is_mapped_like_any_other(tmp_path, name):  # bug 504
    pairs = [["Eco", "eco"], [name, "eco"]]
    assert arriving(tmp_path, {1: "Eco", 2: name}, pairs, raw=[1, 2]) == [10, 10]


def curve(points, interpolates):
    pairs = {
        f"{key}_{n}": each
        for n, point in enumerate(points)
        for key, each in zip(("raw", "phys"), point, strict=True)
    }
    return pairs | ({"interpolation": True} if interpolates else {})


@pytest.mark.parametrize("version", ["3.30", "4.10"])
@pytest.mark.parametrize(("interpolates", "right"), [(True, [-20, 13, 40, 100]), (False, [-20, 40, 40, 100])])
def test_a_curve_may_rise_or_fall_but_needs_an_order(tmp_path, version, interpolates, right):  # bug 4040
    codes, (cold, warm, hot) = [4000, 2900, 2000, 500], [(4000, -20), (2000, 40), (500, 100)]
    for points in [cold, warm, hot], [hot, warm, cold]:
        assert values(tmp_path, codes, "u2", curve(points, interpolates), version) == pytest.approx(right)
    jumbled = recorded(tmp_path, codes, "u2", curve([warm, cold, hot], interpolates), version)
    assert "in no order" in refusal(tmp_path, jumbled)


def test_so_does_a_curve_behind_named_codes(tmp_path):  # bug 4040
    falling = from_dict(curve([(4000, -20), (2000, 40)], True))
    conversion = ranges((65535, 65535, b"SNA")) | {"default_addr": falling}
    assert values(tmp_path, [3000, 65535, 2000], "u2", conversion) == [10, 40]


def test_a_range_whose_ends_are_swapped_does_not_give_its_codes_the_default(tmp_path):  # bug 4040
    def steps():
        return ranges((0, 9, 1.5), (19, 10, 2.5), key="phys") | {"default": 7}

    assert "in no order" in refusal(tmp_path, recorded(tmp_path, [5, 15], "u1", steps()))
    assert values(tmp_path, [5, 25], "u1", steps()) == [1.5, 7]
