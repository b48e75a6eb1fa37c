"""Several runs as one table, and files of very many columns."""

import json

import duckdb
import pandas
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from support.client import result_of, variable

from convoy.client.batches import folder
from convoy.client.batches.batch_table import BatchTable
from convoy.client.results import parquet
from convoy.errors import Refused

Y, PAIR = variable("y", unit="V"), variable("pair", "Int8", (2,))


@pytest.fixture
def runs():
    return [
        result_of([Y], [[1.0], [2.0]], name="cold", parameters={"gain": 0.5}),
        result_of([Y, PAIR], [[3.0, [1, 2]], [5.0, [3, 4]]], name="-hot"),
    ]


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_duckdb_and_pandas_read_a_batch_as_one_table(runs, tmp_path, suffix):
    path = tmp_path / f"night.{suffix}"
    written = BatchTable(runs).write(path)
    assert [each.digest for each in written] == [run.manifest().digest for run in runs]
    found = duckdb.sql(
        f"""select run, "u.gain", max("u.y") from '{path}' group by all order by 3"""
    ).fetchall()
    assert found == [("cold", 0.5, 2), ("-hot" if suffix == "parquet" else "'-hot", None, 5)]
    frame = getattr(pandas, f"read_{suffix}")(path)
    assert list(frame.columns[:5]) == ["run", "run_id", "u.gain", "time", "u.y"]
    assert frame.iloc[:, -1].isna().tolist() == [True, True, False, False]
    if suffix == "parquet":
        manifests = pq.read_metadata(path).metadata[b"convoy.manifests"]
    else:
        manifests = (tmp_path / "night.csv.manifest.json").read_text()
    assert [each["scenario"]["name"] for each in json.loads(manifests)] == ["cold", "-hot"]


def test_a_dataframe_has_the_units(runs):
    frame = BatchTable(runs).dataframe()
    assert frame.groupby("run", observed=True)["u.y"].sum().to_dict() == {"cold": 3, "-hot": 8}
    assert frame.attrs["units"] == {"time": "s", "u.y": "V"}


def test_a_dataframe_keeps_a_long_integer_that_some_runs_lack():  # bug 720
    long = (1 << 53) + 1
    seeded = result_of([variable("n", "Int64"), variable("gear", "Int64")], [[-long, 1], [1, 2]])
    frame = BatchTable([seeded, result_of([Y], [[1.0], [2.0]], name="other")]).dataframe()
    assert int(frame["u.n"][0]) == -long
    assert frame["u.n"].isna().tolist() == [False, False, True, True]
    assert frame["u.gear"].dtype == float


def test_a_setting_never_hides_a_signal():
    table = BatchTable([result_of([variable("Gain")], [[1.0], [2.0]], parameters={"gain": 7.0})]).table()
    assert (table["u.gain (setting)"].to_pylist(), table["u.Gain"].to_pylist()) == ([7, 7], [1, 2])


def gear(*items):
    return variable("y", "Enumeration", items=tuple((name, n) for n, name in enumerate(items)))


@pytest.mark.parametrize(
    "outputs",
    [(Y, variable("y", unit="mV")), (gear("reverse", "drive"), gear("drive", "reverse")),
     (gear("park"), gear("park", "drive"), gear("park", "reverse")), (gear("park"), variable("y", "Int64")),
     (variable("y", shape=(2, 3)), variable("y", shape=(3, 2)))],
)  # fmt: skip
def test_signals_that_mean_different_things_make_no_one_column(outputs):
    with pytest.raises(Refused, match="another type, shape, unit or items"):
        BatchTable([result_of([each], [[[0] * 6 if each.shape else 0]] * 2) for each in outputs])


def test_a_column_has_the_items_of_all_its_runs():
    table = BatchTable([result_of([each], [[0]] * 2) for each in (gear("park"), gear("park", "drive"))])
    assert json.loads(table.schema.field("u.y").metadata[b"items"]) == {"park": 0, "drive": 1}


def test_a_wide_file_has_tall_row_groups_and_the_same_values(tmp_path, monkeypatch):
    monkeypatch.setattr(parquet, "GROUP_ROWS", 300)
    monkeypatch.setattr("convoy.client.results.result.BATCH_BYTES", 1)
    outputs = [
        *(variable(f"y{n}") for n in range(500)),
        variable("i", "Int16"),
        variable("s", "String"),
        PAIR,
    ]
    rows = [[*(k + n / 7 for n in range(500)), -k, str(k), [k % 9, 1]] for k in range(700)]
    result = result_of(outputs, rows, block_rows=90)
    result.write(tmp_path / "r.parquet")
    file = pq.ParquetFile(tmp_path / "r.parquet")
    assert [file.metadata.row_group(n).num_rows for n in range(file.num_row_groups)] == [300, 300, 100]
    assert file.read().to_pydict() == result.table().to_pydict()
    assert [path.name for path in tmp_path.iterdir()] == ["r.parquet"]


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_each_row_of_a_partial_table_has_its_runs_state(runs, tmp_path, suffix):
    runs[1].state = "failed"
    BatchTable(runs, partial=True).write(path := tmp_path / f"night.{suffix}")
    states = duckdb.sql(f"select run_state from '{path}'").fetchall()
    assert states == [("finished",)] * 2 + [("failed",)] * 2
    manifests = json.loads(BatchTable(runs, partial=True).table().schema.metadata[b"convoy.manifests"])
    assert [each["partial"] for each in manifests] == [False, True]


def test_a_table_with_over_100_mb_of_manifests_can_be_opened(runs, tmp_path, monkeypatch):  # bug 2062
    manifest, path = type(runs[0]).manifest, tmp_path / "night.parquet"
    monkeypatch.setattr(type(runs[0]), "manifest", lambda run: replace(manifest(run), batch="b" * 51_000_000))
    BatchTable(runs).write(path)
    assert pq.read_table(path)["u.y"].to_pylist() == [1, 2, 3, 5]
    assert duckdb.sql(f"select count(*) from '{path}'").fetchall() == [(4,)]
    assert b"convoy.manifests" not in pq.read_metadata(path).metadata
    assert [each.name for each in folder._owners(path)] == ["cold", "-hot"]
    path.unlink()
