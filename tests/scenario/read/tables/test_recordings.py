"""MDF files as loggers leave them, their named codes, and MATLAB files."""

import re
import struct
import subprocess
import sys

import numpy as np
import pytest
from asammdf import MDF, Signal
from asammdf.blocks.conversion_utils import from_dict
from scipy.io import savemat
from support.scenario import floats, plans, refusal, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.read import table_file
from convoy.scenario.read.tables.entry import TableEntry


def read(path, **options):
    series = table_file.read(TableEntry(path, **options), ("v",))
    return dict(zip(floats(series.times_s), floats(series.values), strict=True))


def record(folder, *signals, version="4.10", **configuration):
    with MDF(version=version) as mdf:
        mdf.configure(**configuration)
        for signal in signals:
            mdf.append([signal])
        return mdf.save(folder / "c", overwrite=True)


def channel(raw, names=(), factor=None, **more):
    conversion = {"default_addr": from_dict({"a": factor, "b": 0.0})} if factor else {}
    for number, (code, name) in enumerate(dict(names).items()):
        conversion |= {f"val_{number}": code, f"text_{number}": name}
    return Signal(
        np.array(raw, "u2"), np.arange(float(len(raw))), name="v", conversion=conversion or None, **more
    )


@pytest.mark.parametrize(("version", "encoding"), [("3.30", "latin-1"), ("4.10", "utf-8")])
def test_each_named_code_that_occurs_is_declared(tmp_path, version, encoding):  # bug 213
    names = {0: b"No target", 7: "ungültig".encode(encoding), 9: b"Unused"}
    path = record(tmp_path, channel([4, 0, 7, 5], names), version=version)
    with pytest.raises(
        Refused, match=r'0 = "No target", 7 = "ungültig"; add named_values = \["No target", "ungültig"\]'
    ):
        read(path)
    with pytest.raises(Refused, match='gaps: 7 = "ungültig";'):
        read(path, named_values=("No target",))
    with pytest.raises(Refused, match="in both"):
        read(path, named_values=(0, 7), named_gaps=("ungültig",))
    assert read(path, named_values=("No target",), named_gaps=("ungültig",)) == {0: 4, 1: 0, 3: 5}
    assert read(path, named_values=(7,), named_gaps=(0,)) == {0: 4, 2: 7, 3: 5}


def test_max_gap_bounds_what_is_left_out_of_a_channel(tmp_path):
    invalid = np.array([0, 0, 1, 0], bool)
    path = record(tmp_path, channel([10, 255, 99, 30], {255: b"SNA"}, 0.5, invalidation_bits=invalid))
    assert read(path, named_gaps=("SNA",)) == read(path, named_gaps=("SNA",), max_gap=3) == {0: 5, 3: 15}
    with pytest.raises(Refused, match="has no value at 1 s, which leaves 3 s"):
        read(path, named_gaps=("SNA",), max_gap=2)


def test_a_scenario_states_the_unit_that_a_channel_lacks(tmp_path):
    record(tmp_path, channel([0, 72], comment="Vehicle speed in km/h"))
    text = vehicle(wire("c.v", "inverter.speed", "convert = true") + '[tables.c]\nfile = "c.mf4"\n')
    assert "states no unit" in refusal(tmp_path, text)
    assert plans(tmp_path, text + 'units.v = "km/h"')[0].connections[0].conversion == (1 / 3.6, 0)
    record(tmp_path, channel([0, 72], unit="mph"))
    assert "in both" in refusal(tmp_path, text + 'units.v = "km/h"')


def test_a_channel_may_lie_in_several_groups_that_leave_no_choice(tmp_path):
    assert read(record(tmp_path, channel([]), channel([1, 2]), channel([1, 2]))) == {0: 1, 1: 2}
    with pytest.raises(Refused, match="2 channel groups, which differ"):
        read(record(tmp_path, channel([1, 2]), channel([1, 3])))


def unfinalised(path, data, flags):
    path.write_bytes(b"UnFinMF " + data[8:60] + bytes([flags]) + data[61:])
    return path


@pytest.mark.parametrize(("flags", "half_a_record"), [(0x4, b""), (0x5, b""), (0x5, b"\7\7\7"), (0x15, b"")])
def test_records_whose_length_was_not_written_end_with_the_file(tmp_path, flags, half_a_record):  # bug 499
    path = record(tmp_path, channel([1, 2, 3]))
    data = bytearray(path.read_bytes())
    block, data = data.index(b"##DT"), data + bytes(-len(data) % 8)
    end, (length,) = len(data), struct.unpack_from("<Q", data, block + 8)
    struct.pack_into("<Q", data, data.index(b"##DG") + 40, end)  # a logger's records come last
    data += data[block : block + length] + half_a_record
    data[block : block + length] = bytes(length)
    struct.pack_into("<Q", data, end + 8, 24)
    if flags & 1:
        struct.pack_into("<Q", data, data.index(b"##CG") + 80, 0)
    before = unfinalised(path, data, flags).read_bytes()
    assert read(path) == {0: 1, 1: 2, 2: 3}
    assert path.read_bytes() == before


@pytest.mark.parametrize("fragment_bytes", [1 << 20, 100])
def test_a_whole_file_whose_logger_only_left_a_flag_set_is_read(tmp_path, fragment_bytes):  # bug 499
    path = record(tmp_path, channel(range(50)), write_fragment_size=fragment_bytes)
    data = path.read_bytes()
    assert (b"##DL" in data) == (fragment_bytes == 100)
    for flags in 0x4, 0x10:
        assert list(read(unfinalised(path, data, flags)).values()) == list(range(50))


@pytest.mark.parametrize("options", [{"oned_as": "column"}, {"do_compression": True}, {"format": "4"}])
def test_a_mat_files_vectors_are_columns(tmp_path, options):
    vectors = {"v": [np.nan, 1.234, 0.1 + 0.2], "time": np.arange(3.0), "map": np.eye(4)}
    savemat(tmp_path / "c.mat", vectors, **options)
    assert read(tmp_path / "c.mat") == {1: 1.234, 2: 0.1 + 0.2}


def test_they_may_be_the_fields_of_a_struct_and_need_their_units(tmp_path):
    savemat(tmp_path / "c.mat", {"log": {"tick": [0, 1000], "v": np.array([0, 72], "u1")}})
    text = vehicle(wire("c.log.v", "inverter.speed") + '[tables.c]\nfile = "c.mat"\ntime = "log.tick"\n')
    assert "states no unit, but" in refusal(tmp_path, text + 'time_unit = "ms"')
    [plan] = plans(tmp_path, text + 'units = { "log.tick" = "ms", "log.v" = "m/s" }')
    assert (floats(plan.tables[0].times_s), floats(plan.tables[0].values)) == ([0, 1], [0, 72])


@pytest.mark.parametrize(
    ("content", "message"),
    [({"time": [0, 1], "v": [1, 2, 3]}, "differ in length"), ({"time": [0, 1], "v": np.eye(2)}, "no vector"),
     ({"time": [0, 1], "v": [1j, 2]}, "no vector"), ({"when": [0, 1], "v": [1, 2]}, "but has when, v"),
     ({"time": [0, 1], "v": [1, 2], "about": "time in ms"}, "add time_unit"),
     (b"time,v\n0,1", "cannot be read as"),
     (b"MATLAB 7.3".ljust(124) + b"\0\2IM", "save it with -v7")],
)  # fmt: skip
def test_a_mat_file_that_leaves_a_doubt_is_refused(tmp_path, content, message):
    path = tmp_path / "c.mat"
    path.write_bytes(content) if isinstance(content, bytes) else savemat(path, content)
    with pytest.raises(Refused, match=message):
        read(path)


def test_with_max_gap_a_held_channel_does_not_last_into_its_gaps(tmp_path):  # bug 802
    record(tmp_path, channel([10, 255, 255], {255: b"SNA"}))
    text = vehicle(wire("c.v", "inverter.demand") + '[tables.c]\nfile = "c.mf4"\ninterpolation = "hold"\n')
    text += 'named_gaps = ["SNA"]\nmax_gap = 0.5\n'
    assert "add extend = true" in refusal(tmp_path, text)
    assert plans(tmp_path, text + "extend = true")


def test_a_gap_that_is_no_named_code_is_not_fed(tmp_path):  # bug 802
    (tmp_path / "c.csv").write_text("time,v\n0,1\n1,255")
    for path in tmp_path / "c.csv", record(tmp_path, channel([1, 255])):
        assert read(path, named_gaps=(254,)) == {0: 1, 1: 255}
        for spelling in 255, "255", "255.0", "+255", "2.55e2":
            with pytest.raises(Refused, match=re.escape(f"{spelling} occurs, but as no named code")):
                read(path, named_gaps=(spelling,))


def uncounted(folder, compression=0, fragment_bytes=100):
    with MDF(version="4.10") as mdf:
        mdf.configure(write_fragment_size=fragment_bytes)
        mdf.append([channel(range(50))])
        path = mdf.save(folder / "c", overwrite=True, compression=compression)
    struct.pack_into("<Q", data := bytearray(path.read_bytes()), data.index(b"##CG") + 80, 0)
    return path, data


@pytest.mark.parametrize(("compression", "fragment_bytes"), [(0, 100), (1, 100), (2, 100), (1, 1 << 20)])
def test_uncounted_records_are_all_read_or_refused(tmp_path, compression, fragment_bytes):  # bug 499
    path, data = uncounted(tmp_path, compression, fragment_bytes)
    flawed = [data[:end] for end in range(64, len(data) - 200, 40)]
    if (at := data.find(b"##DL")) > 0:
        links = range(at + 24, at + 24 + 8 * data[at + 16], 8)
        struct.pack_into("<I", data, links.stop + 4, 1)  # the list's own count is behind
        flawed += [data[:link] + bytes(8) + data[link + 8 :] for link in links[1:]]
        flawed += [data[: links[0]] + struct.pack("<Q", at) + data[links[1] :]]
    assert list(read(unfinalised(path, data, 0x15)).values()) == list(range(50))
    for each in flawed:
        with pytest.raises(Refused):
            read(unfinalised(path, each, 0x15))


def test_a_lists_last_block_needs_no_length(tmp_path):  # bug 499
    path, data = uncounted(tmp_path)
    struct.pack_into("<Q", data, data.rindex(b"##DT") + 8, 24)
    assert list(read(unfinalised(path, data, 0x15)).values()) == list(range(50))
    struct.pack_into("<Q", data, data.index(b"##DT") + 8, 24)
    with pytest.raises(Refused, match="do not tell where all its records are"):
        read(unfinalised(path, data, 0x15))


def test_lists_of_uncounted_records_are_read(tmp_path):  # bug 499
    path = record(tmp_path, channel(range(50)), write_fragment_size=100)
    assert len(read(unfinalised(path, path.read_bytes(), 0x11))) == 50


@pytest.mark.parametrize("others", [{"T": 300}, {"T": [301, 300]}, {"V": 400}, {"time": [0, 2], "t": 2}])
def test_a_workspace_may_hold_other_variables_with_like_names(tmp_path, others):  # bug 803
    savemat(tmp_path / "c.mat", others | {"t": [0, 2], "v": [1, 3]} | others)
    assert read(tmp_path / "c.mat") == {0: 1, 2: 3}


def test_a_vector_does_not_run_on_anothers_times_of_the_same_length(tmp_path):  # bug 294
    savemat(tmp_path / "c.mat", {"t": [0, 9], "w": [0, 0], "x": [0, 2], "v": [1, 3]})
    with pytest.raises(Refused, match='add time = "t" or time = "x"'):
        read(tmp_path / "c.mat")
    assert read(tmp_path / "c.mat", time="x", time_unit="s") == {0: 1, 2: 3}


def test_a_struct_does_not_run_on_the_times_beside_it(tmp_path):  # bug 803
    savemat(tmp_path / "c.mat", {"time": [0, 2], "gps": {"time": [0, 20], "v": [1, 3]}})
    with pytest.raises(Refused, match="which times its structs have"):
        table_file.read(TableEntry(tmp_path / "c.mat"), ("gps.v",))


def test_only_a_mat_file_imports_scipy(tmp_path):
    (tmp_path / "c.csv").write_text("time,v\n0,1")
    record(tmp_path, channel([1]))
    savemat(tmp_path / "c.mat", {"time": 0, "v": 1})
    script = """
import pathlib, sys
from convoy.scenario.read import table_file
for name in "c.csv", "c.mf4", "c.mat":
    table_file.read(table_file.TableEntry(pathlib.Path(name)), ("v",))
    assert ("scipy" in sys.modules) == (name == "c.mat"), name
"""
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)


def test_a_long_gap_is_bridged_only_with_max_gap(tmp_path):  # bug 2161
    path = record(tmp_path, channel([1, *[255] * 11, 3], {255: b"SNA"}))
    with pytest.raises(Refused, match="give the table max_gap = 12"):
        read(path, named_gaps=("SNA",))
    assert read(path, named_gaps=("SNA",), max_gap=12) == {0: 1, 12: 3}


def test_a_vector_that_is_named_after_a_used_one_may_be_its_times(tmp_path):  # bug 2246
    savemat(tmp_path / "c.mat", {"time": [0, 9, 20], "speed_x": [0, 2, 5], "speed": [1, 3, 2]})
    with pytest.raises(Refused, match="may hold the times"):
        table_file.read(TableEntry(tmp_path / "c.mat"), ("speed",))


def test_a_workspace_may_hold_an_object(tmp_path):  # bug 2069
    def element(kind, *parts):
        data = b"".join(parts)
        return struct.pack("<II", kind, len(data)) + data + bytes(-len(data) % 8)

    def flags(kind):
        return element(6, struct.pack("<II", kind, 0))

    reference = element(14, flags(13), element(5, struct.pack("<ii", 1, 1)), element(1), element(6, bytes(4)))
    names = (element(1, each) for each in (b"note", b"MCOS", b"string"))
    savemat(path := tmp_path / "c.mat", {"t": [0, 2], "v": [1, 3]})
    path.write_bytes(path.read_bytes() + element(14, flags(17), *names, reference))
    assert read(path) == {0: 1, 2: 3}
    path.write_bytes(path.read_bytes().replace(b"note", b"unit"))  # bug 2327
    with pytest.raises(Refused, match="time_unit"):
        read(path)
    assert read(path, time_unit="min") == {0: 1, 120: 3}


@pytest.mark.parametrize("fragment_bytes", [20, 1 << 20])
def test_a_blocks_padding_is_not_taken_for_records(tmp_path, fragment_bytes):  # bug 3380
    virtual = {"flags": Signal.Flags.virtual_master, "virtual_master_conversion": {"a": 1.0, "b": 0.0}}
    small = Signal(np.full(53, 20, "u2"), np.arange(53.0), name="v", **virtual)
    path = record(tmp_path, small, write_fragment_size=fragment_bytes)
    assert list(read(path).values()) == [20] * 53
    struct.pack_into("<Q", data := bytearray(path.read_bytes()), data.index(b"##CG") + 80, 0)
    struct.pack_into("<Q", data, data.rindex(b"##DT") + 8, 24)
    with pytest.raises(Refused, match="padding"):
        read(unfinalised(path, data, 0x15))
