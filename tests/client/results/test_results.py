"""Results keep every type and every bit, as readers other than their writers see them."""

import csv
import json
import re
import struct
import tracemalloc

import duckdb
import mdfreader
import numpy as np
import pytest
import scipy.io
from asammdf import MDF
from hypothesis import given, settings
from hypothesis import strategies as st
from support.client import plan_of, result_of, variable

from convoy.cli.customer.results import report_written
from convoy.client.batches.batch_table import BatchTable
from convoy.client.batches.folder import _manifest_text
from convoy.client.results.result import Result
from convoy.client.results.selection import Selection
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.wire.messages.status import Warnings

TENTH_32 = struct.unpack("<f", struct.pack("<f", 0.1))[0]
EVERY_TYPE = {
    variable("f64", unit="V", description="a < b & <c>"): [0.1, -0.0, 5e-324, 1.7976931348623157e308],
    variable("f32", "Float32", unit="°C"): [TENTH_32, -1.5, float("inf"), 0.0],
    **{variable(f"i{n}", f"Int{n}"): [-(2 ** (n - 1)), 2 ** (n - 1) - 1, -1, 0] for n in (8, 16, 32, 64)},
    **{variable(f"u{n}", f"UInt{n}"): [2**n - 1, 2**n - 2, 1, 0] for n in (8, 16, 32, 64)},
    variable("on", "Boolean"): [True, False, False, True],
    variable("gear", "Enumeration", items=(("R", -1), ("D", 7))): [-1, 7, 7, 7],
    variable("text", "String"): ["", 'a,"b"\nc', "größer", "x" * 24],
    variable("blob", "Binary"): [b"", b"\0\xff\0", b"\x01" * 24, b"z"],
    variable("grid", "Int16", (2, 2)): [[1, 2, 3, 4], [5, 6, 7, 8], [-1, -2, -3, -4], [0, 0, 0, 9]],
    variable("words", "String", (2,)): [["a", "b"], ["", "c"], ["d", ""], ["e", "f"]],
}
X = variable("x")


def every_type(**options):
    return result_of(list(EVERY_TYPE), list(zip(*EVERY_TYPE.values(), strict=True)), **options)


def ramp(rows=21, **options):
    return result_of([X, variable("y[1]")], [(float(k), -float(k)) for k in range(rows)], **options)


def read_csv(path):
    with path.open(newline="", encoding="utf-8") as file:
        header, *rows = csv.reader(file)
    return {name: [row[index] for row in rows] for index, name in enumerate(header)}


def test_parquet_keeps_every_type(tmp_path):
    written = every_type().write(tmp_path / "r.parquet")
    read = duckdb.read_parquet(written.file)
    found = dict(zip(read.columns, zip(*read.fetchall(), strict=True), strict=True))
    assert list(found.pop("time")) == [k * 0.1 for k in range(4)]
    assert {n: repr(list(v)) for n, v in found.items()} == {
        f"u.{v.name}": repr(x) for v, x in EVERY_TYPE.items()
    }
    assert " ".join(map(str, read.types)) == (
        "DOUBLE DOUBLE FLOAT TINYINT SMALLINT INTEGER BIGINT UTINYINT USMALLINT UINTEGER UBIGINT "
        "BOOLEAN BIGINT VARCHAR BLOB SMALLINT[] VARCHAR[]"
    )
    metadata = dict(
        duckdb.execute("select key, value from parquet_kv_metadata(?)", [written.file]).fetchall()
    )
    manifest = json.loads(metadata[b"convoy.manifest"])
    assert (manifest["digest"], manifest["rows"], manifest["partial"]) == (written.digest, 4, False)
    assert manifest["scenario"]["units"]["u"] == {
        "model": "acme/m", "sha256": "a" * 64, "platform": "here", "parameters": {}
    }  # fmt: skip


def test_csv_keeps_every_value(tmp_path):
    written = every_type().write(tmp_path / "r.csv")
    found = read_csv(tmp_path / "r.csv")
    parse = {"Float64": float, "Float32": float, "String": str, "Binary": bytes.fromhex}
    for each, values in EVERY_TYPE.items():
        if not each.shape:
            expected = [int(v) if each.type == "Boolean" else v for v in values]
            assert repr([*map(parse.get(each.type, int), found[f"u.{each.name}"])]) == repr(expected)
    assert found["u.grid[2,1]"] == ["3", "7", "-3", "0"]
    assert found["u.words[2]"] == ["b", "c", "", "f"]
    assert json.loads((tmp_path / "r.csv.manifest.json").read_text())["digest"] == written.digest


@settings(max_examples=20, deadline=None, derandomize=True)
@given(st.lists(st.floats(allow_nan=False), min_size=2, max_size=50))
def test_csv_round_trips_any_double(tmp_path_factory, values):
    path = tmp_path_factory.mktemp("csv") / "r.csv"
    result_of([X], [(value,) for value in values]).write(path)
    assert [float(text).hex() for text in read_csv(path)["u.x"]] == [value.hex() for value in values]


def test_csv_text_is_never_a_formula_and_can_be_recovered(tmp_path):
    texts = ["=1+1", "@SUM(A1)", "-2+3", "+x", "\tx", "'=quoted", "'plain", "a=b"]
    result_of([variable("t", "String"), X], [(text, -1.0) for text in texts]).write(tmp_path / "r.csv")
    found = read_csv(tmp_path / "r.csv")
    assert found["u.t"] == ["'" + text for text in texts[:6]] + texts[6:]
    assert set(found["u.x"]) == {"-1.0"}


@pytest.mark.parametrize("batch_bytes", [1, 1 << 20])
def test_mdf_keeps_types_and_units(tmp_path, monkeypatch, batch_bytes):
    monkeypatch.setattr("convoy.client.results.result.BATCH_BYTES", batch_bytes)
    written = every_type().write(tmp_path / "r.mf4")
    mdf = mdfreader.Mdf(written.file)
    for each, values in EVERY_TYPE.items():
        if not each.shape and each.type != "Binary":
            found = mdf.get_channel_data(f"u.{each.name}")
            assert list(found) == values, each.name
            if each.type[-1].isdigit():
                assert found.dtype == np.dtype(each.type.lower())
    padded, lengths = mdf.get_channel_data("u.blob"), mdf.get_channel_data("u.blob.length")
    blobs = [bytes(data)[:length] for data, length in zip(padded, lengths, strict=True)]
    assert blobs == EVERY_TYPE[variable("blob", "Binary")]
    assert list(mdf.get_channel_data("u.grid[1,2]")) == [2, 6, -2, 0]
    assert [mdf.get_channel_unit(name) for name in ("time", "u.f64", "u.f32")] == ["s", "V", "°C"]
    assert mdf.get_channel_desc("u.f64") == "a < b & <c>"
    assert list(mdf.get_channel_data("time")) == [k * 0.1 for k in range(4)]
    assert written.digest.encode() in (tmp_path / "r.mf4").read_bytes()
    assert [path.name for path in tmp_path.iterdir()] == ["r.mf4"]


@pytest.mark.parametrize("batch_bytes", [1, 1 << 20])
def test_mat_keeps_types_shapes_and_units(tmp_path, monkeypatch, batch_bytes):
    monkeypatch.setattr("convoy.client.results.result.BATCH_BYTES", batch_bytes)
    monkeypatch.setattr("convoy.client.results.result.LEAST_BATCH_ROWS", 3)
    written = every_type().write(tmp_path / "r.mat")
    file = scipy.io.loadmat(tmp_path / "r.mat", mat_dtype=True)
    assert json.loads(file["manifest"][0])["digest"] == written.digest
    assert file["time"].tolist() == [[k * 0.1] for k in range(4)]
    for each, values in EVERY_TYPE.items():
        found = file[f"u_{each.name}"]
        assert found.shape == (4, *(each.shape or (1,)))
        if each.type in ("String", "Binary"):
            read = ["".join(cell) if each.type == "String" else cell.tobytes() for cell in found.flat]
            assert read == np.array(values, object).ravel().tolist()
        else:
            kind = {"Boolean": "bool", "Enumeration": "int64"}.get(each.type, each.type.lower())
            assert found.dtype == kind and found.tobytes() == np.array(values, kind).tobytes()
    assert (file["units"]["u_f32"].item()[0], file["names"]["u_f32"].item()[0]) == ("°C", "u.f32")


def test_mat_names_are_distinct_identifiers(tmp_path):
    names = ["a.b", "a_b", "a[b", "größe", "x" * 80 + "1", "x" * 80 + "2"]
    result_of(list(map(variable, names)), [[*map(float, range(6))]], steps=1).write(tmp_path / "r.mat")
    file = scipy.io.loadmat(tmp_path / "r.mat", simplify_cells=True)
    assert [file[name] for name in file["names"]] == [0, *range(6)]
    assert list(file["names"].values()) == ["time", *(f"u.{name}" for name in names)]
    assert all(re.fullmatch(r"[A-Za-z][A-Za-z0-9_]{0,62}", name) for name in file["names"])


def test_a_signal_that_no_mat_file_holds_is_refused_before_any_row_is_read(tmp_path):
    with pytest.raises(Refused, match="time is over the 2 GiB"):
        Result(plan_of([X], 1 << 28), None, 1 << 28, Selection()).write(tmp_path / "r.mat")


def test_csv_has_units_on_request(tmp_path):
    every_type().write(tmp_path / "r.csv", units=True)
    assert list(read_csv(tmp_path / "r.csv"))[:4] == ["time [s]", "u.f64 [V]", "u.f32 [°C]", "u.i8"]
    BatchTable([ramp(), every_type()]).write(tmp_path / "all.csv", units=True)
    assert {"run", "time [s]", "u.x", "u.f64 [V]"} < read_csv(tmp_path / "all.csv").keys()


def test_a_dataframe_keeps_types_and_units():
    frame = every_type().dataframe()
    assert frame["u.i64"].tolist() == EVERY_TYPE[variable("i64", "Int64")]
    assert frame.attrs["units"] == {"time": "s", "u.f64": "V", "u.f32": "°C"}


@pytest.mark.parametrize("suffix", ["parquet", "csv", "mf4", "mat"])
def test_a_run_with_no_saved_row_and_an_empty_array_can_be_written(tmp_path, suffix):
    outputs = [*EVERY_TYPE, variable("none", shape=(0,))]
    written = result_of(outputs, [], steps=5).write(tmp_path / f"r.{suffix}")
    assert (written.rows, written.partial) == (0, True)
    assert result_of([X, outputs[-1]], [(1.0, []), (2.0, [])]).write(tmp_path / f"s.{suffix}").rows == 2


def test_text_that_is_not_utf8_is_spelt_out():
    assert result_of([variable("t", "String")], [(b"caf\xe9",), ("ok",)]).table()["u.t"].to_pylist() == [
        "caf\\xe9",
        "ok",
    ]


def test_the_digest_ignores_blocks_batches_and_padding():
    digests = {every_type(block_rows=rows).manifest().digest for rows in (1, 3, 100)}
    cut_small = every_type()
    assert [len(batch) for batch in cut_small.batches(3)] == [3, 1]
    assert digests == {cut_small.manifest().digest}
    wide, narrow = (result_of([variable("t", "String", text_cells=n)], [("a",), ("bc",)]) for n in (2, 9))
    assert wide.manifest().digest == narrow.manifest().digest


def test_the_digest_sees_every_bit_name_and_boundary():
    text = variable("x", "String")
    results = [
        result_of([X], [(0.0,), (1.0,)]),
        result_of([X], [(-0.0,), (1.0,)]),
        result_of([variable("y")], [(0.0,), (1.0,)]),
        result_of([X], [(0.0,), (1.0,)], step_s=0.2),
        result_of([text], [("ab",), ("c",)]),
        result_of([text], [("a",), ("bc",)]),
    ]
    assert len({result.manifest().digest for result in results}) == len(results)


@settings(max_examples=150, deadline=None, derandomize=True)
@given(*(st.integers(low, high) for low, high in ((0, 20), (0, 25), (1, 8), (1, 9), (1, 9), (0, 21))))
def test_a_selection_is_a_slice_of_the_whole(first, length, every, block_rows, batch_rows, saved_rows):
    selection = Selection(("u.x",), round(first * 0.1, 1), round((first + length) * 0.1, 1), every)
    result = ramp(saved_rows, steps=20, block_rows=block_rows, selection=selection)
    asked = [k for k in range(21) if first <= k <= first + length and k % every == 0]
    rows = [row for batch in result.batches(batch_rows) for row in batch.to_pylist()]
    assert rows == [{"time": k * 0.1, "u.x": k} for k in asked if k < saved_rows]
    assert result.manifest().partial == (saved_rows < 21)


def test_signals_are_chosen_by_name_or_pattern():
    assert ramp(selection=Selection(("u.y[1]", "time"))).schema.names == ["time", "u.y[1]"]
    assert ramp(selection=Selection(("*[1]", "u.?"))).schema.names == ["time", "u.x", "u.y[1]"]
    with pytest.raises(Refused, match=r'did you mean "u.x"'):
        ramp(selection=Selection(("u.xx",)))


@pytest.mark.parametrize(
    "options", [{"every": 0}, {"start_s": 2, "stop_s": 1}, {"start_s": 1e308}, {"stop_s": float("nan")}]
)
def test_a_selection_that_makes_no_sense_is_refused(options):
    with pytest.raises(Refused):
        ramp(selection=Selection(**options))


@pytest.mark.parametrize("suffix", ["parquet", "csv", "mf4", "mat"])
def test_a_write_that_fails_leaves_the_old_file_and_nothing_else(tmp_path, monkeypatch, suffix):
    def blocks(_):
        yield 0, 5, bytes(40)
        raise Unavailable("gone")

    monkeypatch.setattr("convoy.client.results.result.BATCH_BYTES", 1)
    path = tmp_path / f"r.{suffix}"
    path.write_text("old")
    with pytest.raises(Unavailable):
        Result(plan_of([X], 10), blocks, 10, Selection()).write(path)
    assert [(file, file.read_text()) for file in tmp_path.iterdir()] == [(path, "old")]


@pytest.mark.parametrize("blocks", [[(0, 5, bytes(40))], [(0, 5, bytes(40)), (6, 5, bytes(40))]])
def test_missing_rows_are_an_error_and_never_a_shorter_result(blocks):
    with pytest.raises(ConvoyError, match="step 5"):
        Result(plan_of([X], 10), lambda _: blocks, 10, Selection()).table()


@pytest.mark.parametrize("every", [1, 1000])
def test_memory_does_not_grow_with_the_run(monkeypatch, every):
    monkeypatch.setattr("convoy.client.results.result.BATCH_BYTES", 1 << 18)
    rows = 4_000_000  # 32 MB
    result = Result(
        plan_of([X], rows - 1),
        lambda _: ((first, 10_000, bytes(80_000)) for first in range(0, rows, 10_000)),
        rows - 1,
        Selection(every=every),
    )
    tracemalloc.start()
    try:
        assert result.manifest().rows == rows // every
        assert tracemalloc.get_traced_memory()[1] < 4 << 20
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("suffix", ["parquet", "csv", "mf4", "mat"])
def test_a_failed_run_that_has_all_its_rows_says_so_everywhere(tmp_path, suffix, capsys):
    blocks, warnings = [(0, 2, bytes(16))], {"u": Warnings(1, 1)}
    ending = {"state": "failed", "error": "<u> does not repeat itself", "warnings": warnings.copy}
    result = Result(plan_of([X], 1), lambda _: blocks, 1, Selection(), "b1-1", **ending)
    written = result.write(path := tmp_path / f"r.{suffix}")
    for manifest in json.loads(_manifest_text(path)), result.dataframe().attrs["manifest"]:
        assert (manifest["partial"], manifest["state"], manifest["error"]) == (True, "failed", result.error)
        assert manifest["warnings"] == {"u": {"steps": 1, "first_step": 1}}
    report_written([written], path, as_json=False)
    texts = [capsys.readouterr().err]
    if suffix == "mf4":
        with MDF(path) as file:
            texts.append(file.header.description)
    assert all("has failed" in text and "u warned in 1 step" in text for text in texts)
    assert "has failed" in repr(result)


def test_a_result_whose_rows_have_gone_says_so():  # bug 2401
    result = result_of([variable("x")], rows := [[float(k)] for k in range(9)])
    del rows[3:]
    with pytest.raises(Unavailable, match="step 3 did not arrive; ask for the result again"):
        result.table()


def test_a_whole_float_in_csv_passes_for_no_integer(tmp_path):  # bug 3172
    values = [0.0] * 30_000 + [-3.0, 1e22, 0.4]
    result_of([X], [(value,) for value in values]).write(path := tmp_path / "r.csv")
    assert read_csv(path)["u.x"][-4:] == ["0.0", "-3.0", "1e+22", "0.4"]
    assert [value for (value,) in duckdb.sql(f"""select "u.x" from '{path}'""").fetchall()] == values
