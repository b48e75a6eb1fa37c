"""A signal in raw frames has the values that its database gives it, or is refused (bug 493)."""

import random
from pathlib import Path

import numpy as np
import pytest
from asammdf import MDF, Signal
from asammdf.blocks import v4_constants
from asammdf.blocks.conversion_utils import from_dict
from asammdf.blocks.source_utils import Source
from asammdf.blocks.utils import load_can_database
from support.scenario import floats

from convoy.errors import Refused
from convoy.scenario.read import table_file
from convoy.scenario.read.mdf import dbc_text

EXTENDED = 1 << 31
LENGTHS = [*range(9), 12, 16, 20, 24, 32, 48, 64]
J1939 = """BA_DEF_ BO_ "VFrameFormat" ENUM "StandardCAN","ExtendedCAN","reserved","J1939PG";
BA_ "VFrameFormat" BO_ {} 3;
"""


def message(*signals, number=256, name="Wheels"):
    return f"BO_ {number} {name}: 8 ESP\n" + "".join(f' SG_ {each} "" ESP\n' for each in signals) + "\n"


def read(folder, database, frames, *names, kind="CAN_DataFrame", lacks=(), fields=(), codes=(), **options):
    """Each frame is an id, its bytes and perhaps its bus. They are a second apart.

    `fields` gives some of their channels other attributes.
    """
    width = max(8, *(len(each[1]) for each in frames))
    columns = {
        "BusChannel": ("u1", [(*each, 1)[2] for each in frames]),
        "ID": ("<u4", [each[0] if "IDE" in lacks else each[0] & ~EXTENDED for each in frames]),
        "IDE": ("u1", [each[0] >= EXTENDED for each in frames]),
        "DLC": ("u1", codes or [LENGTHS.index(len(each[1])) for each in frames]),
        "DataLength": ("u1", [len(each[1]) for each in frames]),
        "DataBytes": (f"{width}u1", [list(bytes(each[1]).ljust(width, b"\0")) for each in frames]),
    }
    columns = {f"{kind}.{name}": each for name, each in columns.items() if name not in lacks}
    rows = list(zip(*(cells for _, cells in columns.values()), strict=True))
    rows = np.array(rows, [(name, form) for name, (form, _) in columns.items()])
    bus = Source("bus", "bus", "", v4_constants.SOURCE_BUS, v4_constants.BUS_TYPE_OTHER)
    attached = (f'VERSION ""\nBU_: ESP\n{database}'.encode(errors="surrogateescape"), Path("car.dbc"), None)
    with MDF(version="4.10") as mdf:
        mdf.append([Signal(rows, np.arange(float(len(rows))), name=kind, source=bus, attachment=attached)])
        mdf.groups[0].channel_group.acq_source = mdf.groups[0].channels[1].source
        mdf.groups[0].channel_group.flags = (
            v4_constants.FLAG_CG_BUS_EVENT | v4_constants.FLAG_CG_PLAIN_BUS_EVENT
        )
        for channel in mdf.groups[0].channels:
            for key, value in dict(fields).get(channel.name.removeprefix(f"{kind}."), {}).items():
                setattr(channel, key, from_dict(dict(value)) if key == "conversion" else value)
        mdf.save(folder / "c.mf4", overwrite=True)
    options.setdefault("named_gaps", ("SNA", "NotAvailable", "ungültig"))
    return table_file.read(table_file.TableEntry(folder / "c.mf4", **options), names or ("v",))


def by_time(*arguments, **options):
    table = read(*arguments, **options)
    return dict(zip(floats(table.times_s), floats(table.values), strict=True))


def test_any_layout_is_read_as_canmatrix_reads_it(tmp_path):
    chance, signals = random.Random(493), {}
    for number in range(150):
        bits = chance.choice([8, 16, 32, 64, chance.randint(1, 64)])
        start, order = chance.randint(0, 64 - bits), chance.randint(0, 1)
        signals[f"s{number}"] = f"{start if order else start ^ 7}|{bits}@{order}{chance.choice('+-')}"
    database = message(*(f"{name} : {layout} (1,0) [0|0]" for name, layout in signals.items()))
    frames = [(256, chance.randbytes(8)) for _ in range(6)]
    [described] = load_can_database("car.dbc", contents=database.encode()).frames
    right = [float(described.decode(data)[name].raw_value) for _, data in frames for name in signals]
    assert floats(read(tmp_path, database, frames, *signals).values) == right


@pytest.mark.parametrize(("layout", "form"), [("8|32@1-", "<f4"), ("15|32@0-", ">f4")])
def test_a_float(tmp_path, layout, form):
    database = message(f"v : {layout} (2,1) [0|0]") + "SIG_VALTYPE_ 256 v : 1;\n"
    assert by_time(tmp_path, database, [(256, b"\7" + np.array(-1.25, form).tobytes())]) == {0: -1.5}


@pytest.mark.parametrize("lacks", [(), ("IDE",), ("DataLength", "BusChannel")])
@pytest.mark.parametrize("odd", [(256 | EXTENDED, [9, 9]), (256, [9]), (257, [9, 9])])
def test_a_frame_that_does_not_hold_the_signal_gives_no_sample(tmp_path, odd, lacks):
    frames = [(256, [0, 20]), odd, (256, [0, 30])]
    assert by_time(tmp_path, message("v : 8|8@1+ (1,0) [0|0]"), frames, lacks=lacks) == {0: 20, 2: 30}


def test_multiplexers_may_be_nested_and_have_several_ranges(tmp_path):
    fields = "a M : 0|8", "b m1M : 8|8", "v m2 : 16|8", "w m0 : 16|8"
    database = message(*(f"{each}@1+ (1,0) [0|0]" for each in fields))
    database += "SG_MUL_VAL_ 256 b a 1-1;\nSG_MUL_VAL_ 256 v b 2-3, 7-7;\nSG_MUL_VAL_ 256 w a 0-0;\n"
    frames = [(256, each) for each in ([1, 2, 10], [0, 2, 11], [1, 4, 12], [1, 7, 13], [1, 3, 14])]
    assert by_time(tmp_path, database, frames) == {0: 10, 3: 13, 4: 14}
    assert by_time(tmp_path, database, frames, "w") == {1: 11}


@pytest.mark.parametrize("ranges", ["", "SG_MUL_VAL_ 256 v a 1-1;\n"])
def test_a_multiplexer_may_have_a_long_name(tmp_path, ranges):  # bug 4601
    database = message(*(f"{each}@1+ (1,0) [0|0]" for each in ("a M : 0|8", "v m1 : 8|8")))
    database += 'BA_DEF_ SG_ "SystemSignalLongSymbol" STRING;\n'
    database += f'BA_ "SystemSignalLongSymbol" SG_ 256 a "{"cell" * 9}";\n{ranges}'
    assert by_time(tmp_path, database, [(256, [1, 5]), (256, [2, 6])]) == {0: 5}


def test_a_plain_multiplexer(tmp_path):
    database = message(*(f"{each}@1+ (1,0) [0|0]" for each in ("a M : 0|8", "v m0 : 8|8", "w m1 : 8|8")))
    assert by_time(tmp_path, database, [(256, [0, 5]), (256, [1, 6])]) == {0: 5}
    with pytest.raises(Refused, match='no frame holds a value of "w"'):
        read(tmp_path, database, [(256, [0, 5])], "w")


@pytest.mark.parametrize("code", [-128, 128])
def test_a_signed_code_may_be_named_by_its_bits(tmp_path, code):
    database = message("v : 0|8@1- (0.5,0) [0|0]") + f'VAL_ 256 v {code} "SNA" ;\n'
    assert by_time(tmp_path, database, [(256, [254]), (256, [128])]) == {0: -1}


def test_a_signal_on_two_buses_needs_its_bus(tmp_path):
    log = message("v : 0|8@1+ (1,0) [0|0]"), [(256, [5], 1), (256, [6], 2)]
    with pytest.raises(Refused, match=r'as in "CAN1\.Wheels\.v"'):
        read(tmp_path, *log)
    for name in "CAN2.Wheels.v", "CAN2.CAN_DataFrame_256.v":
        assert by_time(tmp_path, *log, name) == {1: 6}


def virtual(**conversion):
    return {"channel_type": v4_constants.CHANNEL_TYPE_VIRTUAL, "bit_count": 0, "conversion": conversion}


@pytest.mark.parametrize("number", [256, 256 | EXTENDED, 4096 | EXTENDED])
@pytest.mark.parametrize("constants", [("BusChannel", "IDE"), ("ID", "DataLength")])
def test_a_field_may_be_a_virtual_constant(tmp_path, number, constants):
    """Bug 680."""
    values = {"BusChannel": 9, "IDE": number >> 31, "ID": number & ~EXTENDED, "DataLength": 1}
    fields = {each: virtual(a=0, b=values[each]) for each in constants}
    log = message("v : 0|8@1+ (1,0) [0|0]", number=number), [(number, [each], 9) for each in (5, 6, 7)]
    for name in "v", "CAN9.Wheels.v":
        assert by_time(tmp_path, *log, name, fields=fields) == {0: 5, 1: 6, 2: 7}


def test_a_length_may_be_a_table_of_the_length_code(tmp_path):
    table = {f"raw_{code}": code for code in range(16)} | {
        f"phys_{n}": each for n, each in enumerate(LENGTHS)
    }
    fields = {"DataLength": {"byte_offset": 14, "bit_count": 4, "conversion": table}}  # the DLC's own bits
    frames = [(256, [each] * each) for each in LENGTHS]
    for byte in 0, 8, 20, 63:
        log = message(f"v : {8 * byte}|8@1+ (1,0) [0|0]"), frames
        assert list(by_time(tmp_path, *log, fields=fields).values()) == [n for n in LENGTHS if n > byte]


def test_a_field_may_be_scaled_or_have_names(tmp_path):
    fields = {
        "BusChannel": {"conversion": {"a": 1, "b": 1}},
        "IDE": {"conversion": {"val_0": 0, "text_0": "standard", "val_1": 1, "text_1": "extended"}},
        "ID": {"conversion": {"val_0": 256, "text_0": "Wheels"}},
    }
    log = (
        message("v : 0|8@1+ (1,0) [0|0]"),
        [(256, [5], 0), (256, [6], 1), (256 | EXTENDED, [7], 0), (9, [8], 0)],
    )
    assert by_time(tmp_path, *log, "CAN1.Wheels.v", fields=fields) == {0: 5}


@pytest.mark.parametrize(
    ("fields", "refusal"),
    [
        ({"BusChannel": virtual(a=1, b=0)}, "300 buses are more than the limit"),
        ({"ID": virtual(a=0.5, b=256)}, "not always a whole number"),
        ({"IDE": virtual(val_0=0, text_0="standard")}, "not always a whole number"),
        ({"DataBytes": {"data_type": v4_constants.DATA_TYPE_UNSIGNED_MOTOROLA}}, "not stored as bytes"),
    ],
)
def test_fields_that_make_no_frame_are_refused(tmp_path, fields, refusal):
    with pytest.raises(Refused, match=refusal):
        read(tmp_path, message("v : 0|8@1+ (1,0) [0|0]"), [(256, [5])] * 300, fields=fields)


def test_data_of_variable_length_ends_at_its_length(tmp_path):  # bug 680
    log = message("v : 8|8@1+ (1,0) [0|0]"), [(256, [5, 6]), (256, [7])]
    fields = {"DataBytes": {"channel_type": v4_constants.CHANNEL_TYPE_MLSD}}
    assert by_time(tmp_path, *log, fields=fields) == {0: 6}


def test_a_dlc_that_converts_to_bytes_is_still_a_code(tmp_path):  # bug 649
    table = {
        f"{key}_{n}": each for n, size in enumerate(LENGTHS) for key, each in [("raw", n), ("phys", size)]
    }
    log = message("v : 0|8@1+ (1,0) [0|0]"), [(256, [5] * 8), (256, [6] * 64)]
    assert by_time(tmp_path, *log, lacks=("DataLength",), fields={"DLC": {"conversion": table}}) == {
        0: 5,
        1: 6,
    }


def test_a_dlc_that_is_no_code_is_refused(tmp_path):  # bug 718
    log = message("v : 0|8@1+ (1,0) [0|0]"), [(256, [5] * 8), (256, [6] * 64)]
    with pytest.raises(Refused, match="DLC of 64"):
        read(tmp_path, *log, lacks=("DataLength",), codes=[8, 64])


def test_lin_frames(tmp_path):
    log = message("v : 0|8@1+ (1,0) [0|0]", number=9), [(9, [5]), (10, [6])]
    for name in "v", "LIN.Wheels.v", "LIN_Frame_9.v":
        assert by_time(tmp_path, *log, name, kind="LIN_Frame", lacks=("IDE", "DLC")) == {0: 5}


def speeds(folder, *sent, own=(0xFE,), limits="[0|250]", name="v"):
    """`sent` are senders' addresses with their codes, and `own` the addresses in the database."""
    group = EXTENDED | 0x18FEF100
    signal = f"v : 0|8@1+ (1,0) {limits}"
    database = "".join(message(signal, number=group | each, name=f"From{each}") for each in own)
    frames = [(group ^ 0x4000000 | sender, [code]) for sender, code in sent]  # at another priority
    return by_time(folder, database + J1939.format(group | own[0]), frames, name)


def test_j1939_codes_for_no_value_are_left_out(tmp_path):
    assert speeds(tmp_path, (0, 250), (0, 255), (0, 254), (23, 255), (0, 7)) == {0: 250, 4: 7}
    for limits in "[0|0]", "[0|255]":
        assert speeds(tmp_path, (0, 250), limits=limits) == {0: 250}
        with pytest.raises(Refused, match=r"J1939 reserves.*named_values = \[255\]"):
            speeds(tmp_path, (0, 20), (0, 255), limits=limits)


def test_j1939_senders_are_not_mixed(tmp_path):
    sent = (0, 20), (49, 0), (0, 21)
    with pytest.raises(Refused, match="several addresses"):
        speeds(tmp_path, *sent)
    assert speeds(tmp_path, *sent, own=[0]) == {0: 20, 2: 21}
    assert speeds(tmp_path, *sent, own=[0, 49], name="From49.v") == {1: 0}


def truck(folder, own, sent, signal="0|8@1+ (1,0) [0|250]", names="", **options):
    """`sent` are ids with their codes, and `own` is the database's id."""
    own |= EXTENDED
    database = message(f"v : {signal}", number=own) + J1939.format(own) + f"VAL_ {own} v {names};\n"
    return by_time(folder, database, [(each | EXTENDED, [code]) for each, code in sent], **options)


@pytest.mark.parametrize(
    ("own", "sent", "why"),
    [(0xFEF100, [(0xFEF100, 255), (0xFEF131, 77)], "no frame holds"),
     (0xFF1021, [(0xFF1033, 77)], "another sender"), (0x000003, [(0x000F03, 77)], "or receiver")],
)  # fmt: skip
def test_another_address_does_not_stand_in_for_the_databases(tmp_path, own, sent, why):  # bug 506
    with pytest.raises(Refused, match=why):
        truck(tmp_path, own, sent)


@pytest.mark.parametrize(
    ("own", "sent"), [(0xFEF100, 0xFEF131), (0xFF10FE, 0xFF1033), (0x00FEFE, 0x000F03), (0x000003, 0x00FF0B)]
)
def test_a_general_database_fits_any_one_sender(tmp_path, own, sent):  # bug 506
    assert truck(tmp_path, own, [(sent, 77)]) == {0: 77}


def test_a_sender_of_named_gaps_is_no_rival(tmp_path):  # bug 506
    sent = [(0xFEF117, 255), (0xFEF120, 20)]
    assert truck(tmp_path, 0xFEF1FE, sent, names='255 "NotAvailable"') == {1: 20}


def test_the_high_codes_of_a_j1939_switch(tmp_path):  # bug 506
    def switch(code, highest=3, names="", **options):
        sent = [(0xFEF100, 0), (0xFEF100, code)]
        return truck(tmp_path, 0xFEF100, sent, f"0|2@1+ (1,0) [0|{highest}]", names, **options)

    assert switch(2, highest=1) == {0: 0}
    assert switch(2, named_values=(2,)) == {0: 0, 1: 2}
    assert switch(2, named_gaps=(2,)) == {0: 0}
    names = '0 "Off" 1 "On" 2 "Error" 3 "Don\'t care/take no action"'
    for code in 2, 3:
        with pytest.raises(Refused, match="add named_values"):
            switch(code, names=names)
    assert switch(2, names=names, named_values=("Off", "Error")) == {0: 0, 1: 2}


@pytest.mark.parametrize(
    "names", ['254 "Error"\r\n 255 "SNA" ;', '255 "SNA"', '\t0xFF\t"SNA";', '1 "a;b"; VAL_ 256 v 255 "SNA";']
)
def test_names_of_codes_in_any_layout(tmp_path, names):  # bug 507
    database = message("v : 0|8@1+ (2,0) [0|0]") + f'VAL_ 256 v {names}\nCM_ "end";\n'
    assert by_time(tmp_path, database, [(256, [5]), (256, [255])]) == {0: 10}


@pytest.mark.parametrize(("kind", "value"), [(" 1;", 1.5), ("\n: 1", 1.5), (" : 0;", 0x3FC00000)])
def test_a_signals_type_in_any_layout(tmp_path, kind, value):  # bug 507
    database = message("v : 0|32@1- (1,0) [0|0]") + f"SIG_VALTYPE_ 256 v{kind}\n"
    assert by_time(tmp_path, database, [(256, np.float32(1.5).tobytes())]) == {0: value}


@pytest.mark.parametrize("ranges", ["1-1, 3-3;", "1-1 3-3;", "1-1,\n 3-3 ;"])
def test_a_multiplexers_ranges_in_any_layout(tmp_path, ranges):  # bug 507
    database = message("m M : 0|8@1+ (1,0) [0|0]", "v m1 : 8|8@1+ (1,0) [0|0]")
    frames = [(256, [code, code]) for code in (1, 2, 3)]
    assert by_time(tmp_path, f"{database}SG_MUL_VAL_ 256 v m {ranges}\n", frames) == {0: 1, 2: 3}


@pytest.mark.parametrize("line", ["VAL_ 256 v 255 SNA;", "SIG_VALTYPE_ 256 v : f;", "SG_MUL_VAL_ 256 v w 1;"])
def test_an_unreadable_statement_costs_only_its_signal(tmp_path, line):  # bug 507
    log = message("v : 0|8@1+ (1,0) [0|0]", "w : 0|8@1+ (1,0) [0|0]") + line, [(256, [5])]
    assert by_time(tmp_path, *log, "w") == {0: 5}
    with pytest.raises(Refused, match='for "v" that cannot be read'):
        read(tmp_path, *log)


@pytest.mark.parametrize("about", ["", "BO_ 256", "SG_ 256 v"])
@pytest.mark.parametrize(
    "text",
    ["see\nVAL_ 256 v below", "see; VAL_ 256 v below", "was\nSIG_VALTYPE_ 256 v : 1;\nonce",
     "like\nBO_ 257 Next: 8 ESP", 'was\nVAL_ 256 v 5 \\"SNA\\";\nonce'],
)  # fmt: skip
def test_a_comment_holds_no_statement(tmp_path, about, text):  # bug 507
    database = message("v : 0|8@1+ (2,0) [0|0]") + f'CM_ {about} "{text}";\nVAL_ 256 v 255 "SNA";\n'
    assert by_time(tmp_path, database, [(256, [5]), (256, [255])]) == {0: 10}


def test_a_comment_over_several_lines_is_kept():  # bug 507
    assert dbc_text.tidied(b'CM_ SG_ 256 v "speed;\nin mph";') == b'CM_ SG_ 256 v "speed; in mph";'


def test_a_comment_with_bare_quotes_loses_no_statement(tmp_path):  # bug 507
    def log(mentioned):
        comment = f'CM_ SG_ 256 v "for "SNA" see\nVAL_ 256 {mentioned} below";\n'
        database = message("v : 0|8@1+ (2,0) [0|0]") + comment + 'VAL_ 256 v 255 "SNA";\n'
        return database, [(256, [5]), (256, [255])]

    assert by_time(tmp_path, *log("w")) == {0: 10}
    with pytest.raises(Refused, match='for "v" that cannot be read'):
        read(tmp_path, *log("v"))


SCALED = message("v : 0|8@1+ (2,0) [0|0]")
SNA = 'VAL_ 256 v 255 "SNA";\n'


@pytest.mark.parametrize(
    "database",
    [SNA + SCALED, f'{SCALED}CM_ SG_ 256 v "speed"\n{SNA}', f'{SCALED}CM_ SG_ 256 v "a "fast" one"\n{SNA}',
     SCALED + message("w : 8|8@1+ (1,0) [0|0]", name="Variant") + SNA,
     SCALED.replace(" SG_", "// measured\n SG_") + SNA, (SCALED + SNA).replace("\n", "\r\n")],
)  # fmt: skip
def test_a_statement_reaches_its_signal_from_anywhere(tmp_path, database):  # bug 682
    assert by_time(tmp_path, database, [(256, [5]), (256, [255])]) == {0: 10}


def test_a_statement_may_lack_the_mark_of_an_extended_id(tmp_path):  # bug 682
    database = SCALED.replace("256", str(4096 | EXTENDED)) + SNA.replace("256", "4096")
    assert by_time(tmp_path, database, [(4096 | EXTENDED, [5]), (4096 | EXTENDED, [255])]) == {0: 10}


def test_a_statement_that_fits_two_messages_is_refused(tmp_path):  # bug 682
    database = SCALED + message("v : 8|8@1+ (1,0) [0|0]", name="Variant") + SNA
    with pytest.raises(Refused, match="fits several messages"):
        read(tmp_path, database, [(256, [5, 6])], "Wheels.v")


def test_a_comment_without_a_semicolon_ends_with_its_line():  # bug 682
    assert dbc_text.tidied(b'CM_ BO_ 256 "fast"\r\nBA_ "a" 1;') == b'CM_ BO_ 256 "fast";\r\nBA_ "a" 1;'


@pytest.mark.parametrize("encoding", ["utf-8", "cp1252"])
def test_a_databases_text_in_either_encoding(tmp_path, encoding):  # bug 682
    database = SCALED.replace('""', '"°C"') + SNA.replace("SNA", "ungültig")
    table = read(
        tmp_path, database.encode(encoding).decode(errors="surrogateescape"), [(256, [5]), (256, [255])]
    )
    assert (table.column_units, floats(table.values)) == (("°C",), [10])


@pytest.mark.parametrize("encoding", ["utf-8", "cp1252"])
@pytest.mark.parametrize(
    "comment", ["車速、機能".encode("shift_jis"), "“raw”".encode(), "síť".encode("cp1250")]
)
def test_a_comment_in_another_encoding_spoils_no_name(tmp_path, encoding, comment):  # bug 648
    database = (SCALED + SNA.replace("SNA", "ungültig")).encode(encoding) + b'CM_ "%b";\n' % comment
    assert by_time(tmp_path, database.decode(errors="surrogateescape"), [(256, [5]), (256, [255])]) == {0: 10}


def test_a_messages_signals_do_not_join_the_one_before(tmp_path):  # bug 507
    database = message("w : 0|8@1+ (1,0) [0|0]") + message("v : 0|8@1+ (1,0) [0|0]", number=257, name="Next")
    frames = [(256, [5]), (257, [6])]
    assert by_time(tmp_path, database.replace("Next: 8 ESP", "Next: 8"), frames) == {1: 6}
    for damaged in database.replace("Next:", "Next"), database.replace("257", "70000"):
        with pytest.raises(Refused, match='has no channel "v"'):
            read(tmp_path, damaged, frames)


def test_a_stale_line_prints_nothing(tmp_path, capsys):  # bug 507
    database = message("v : 0|8@1+ (1,0) [0|0]") + 'BA_ "GenMsgCycleTime" BO_ 999 10;\n'
    assert by_time(tmp_path, database, [(256, [5])]) == {0: 5}
    assert not capsys.readouterr().out


def test_a_j1939_switchs_unnamed_error_is_not_fed(tmp_path):
    with pytest.raises(Refused):
        truck(tmp_path, 0xFEF100, [(0xFEF100, 2)], "0|2@1+ (1,0) [0|3]")


def test_max_gap_bounds_the_gaps_of_j1939_too(tmp_path):  # bug 802
    sent = [(0xFEF100, code) for code in (10, 255, 255, 40)]
    assert truck(tmp_path, 0xFEF100, sent, max_gap=3) == {0: 10, 3: 40}
    with pytest.raises(Refused, match="leaves 3 s"):
        truck(tmp_path, 0xFEF100, sent, max_gap=2)


def test_a_highest_code_beyond_its_range_is_declared_on_any_bus(tmp_path):  # bug 5217
    log = tmp_path, message("v : 0|8@1+ (1,-40) [-40|210]"), [(256, [60]), (256, [255])]
    with pytest.raises(Refused, match=r"beyond the database's range .* add named_values = \[255\]"):
        by_time(*log)
    assert by_time(*log, named_gaps=(255,)) == {0: 20}
    assert by_time(*log, named_values=(255,)) == {0: 20, 1: 215}
