"""Results as Parquet, CSV and MDF4, written a batch at a time."""

import csv
import io
import re
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from convoy.client import columns
from convoy.client.files import FORMULA, atomic, format_of
from convoy.client.manifest import MANIFEST_KEY
from convoy.errors import Refused
from convoy.scenario.interface import Variable

if TYPE_CHECKING:
    from convoy.client.result import Result

_TIME = Variable("time", unit="s")


def write(result: "Result", path: Path) -> None:
    format = format_of(path)
    if format is None:
        raise Refused(f"{path}: a result file ends in .parquet, .csv or .mf4")
    with atomic(path) as scratch:
        {"parquet": _write_parquet, "csv": _write_csv, "mf4": _write_mdf}[format](result, scratch)
        if format == "csv":
            with atomic(path.with_name(f"{path.name}.manifest.json")) as beside:
                beside.write_bytes(result.manifest().to_json() + b"\n")


def _write_parquet(result: "Result", path: Path) -> None:
    import pyarrow.parquet as pq

    floats = [field.name for field in result.schema if pa.types.is_floating(field.type)]
    with (
        path.open("wb") as file,
        pq.ParquetWriter(
            file,
            result.schema,
            compression="zstd",
            use_dictionary=False,
            use_byte_stream_split=floats or False,
        ) as writer,
    ):
        for batch in result.batches():
            writer.write_batch(batch)
        writer.add_key_value_metadata({MANIFEST_KEY: result.manifest().to_json()})


def _scalar_batches(result: "Result") -> Iterator[list[tuple[str, Variable, pa.Array]]]:
    """Batches with arrays split into elements. There is always one, so that no rows still give a header."""
    batches = result.batches() if result.steps else [pa.RecordBatch.from_pylist([], result.schema)]
    for batch in batches:
        yield [("time", _TIME, batch.column(0))] + [
            (name, column.variable, element)
            for column, values in zip(result.columns, batch.columns[1:], strict=True)
            for name, element in columns.elements(column, values)
        ]


def _write_csv(result: "Result", path: Path) -> None:
    import pyarrow.csv

    options = pyarrow.csv.WriteOptions(include_header=False)
    with path.open("wb") as file:
        for index, scalars in enumerate(_scalar_batches(result)):
            names = [re.sub(FORMULA, r"'\1", name) for name, _, _ in scalars]
            if index == 0:
                header = io.StringIO()
                csv.writer(header).writerow(names)
                file.write(header.getvalue().removesuffix("\r\n").encode() + b"\n")
            arrays = [_csv_values(variable, values) for _, variable, values in scalars]
            pyarrow.csv.write_csv(pa.RecordBatch.from_arrays(arrays, names), file, options)


def _csv_values(variable: Variable, values: pa.Array) -> pa.Array:
    match variable.type:
        case "Float32":  # in full, so that a reader that parses doubles gets the same number
            return values.cast(pa.float64())
        case "Boolean":
            return values.cast(pa.uint8())
        case "Binary":
            return pa.array([value.hex() for value in values.to_pylist()], pa.string())
        case "String":
            import pyarrow.compute

            return pyarrow.compute.replace_substring_regex(values, FORMULA, r"'\1")
    return values


def _write_mdf(result: "Result", path: Path) -> None:
    from asammdf import MDF, Signal

    with MDF(version="4.10", temporary_folder=path.parent) as mdf:
        for index, scalars in enumerate(_scalar_batches(result)):
            channels = [channel for scalar in scalars for channel in _mdf_channels(*scalar)]
            times_s = channels[0][2]
            if index:
                mdf.extend(0, [(samples, None) for _, _, samples in channels])
                continue
            signals = [
                Signal(
                    samples,
                    times_s,
                    variable.unit or "",
                    name,
                    comment=variable.description,
                    encoding="utf-8",
                )
                for name, variable, samples in channels[1:]
            ]
            if not signals:
                raise Refused(f"{result.plan.name}: an MDF file needs at least one signal besides time")
            mdf.append(signals, acq_name=result.plan.name, comment="", common_timebase=True)
        mdf.attach(
            result.manifest().to_json(),
            "manifest.json",
            MANIFEST_KEY,
            compression=False,
            mime="application/json",
        )
        mdf.save(path, overwrite=True)


def _mdf_channels(
    name: str, variable: Variable, values: pa.Array
) -> list[tuple[str, Variable, NDArray[Any]]]:
    """A Binary is a byte array padded with zeros, and a second channel with its length."""
    if variable.type == "String":
        texts = values.cast(pa.binary()).to_pylist()
        return [(name, variable, np.array(texts, f"S{max(map(len, texts), default=0) + 1}"))]
    if variable.type == "Binary":
        blobs, size = values.to_pylist(), columns.text_capacity_bytes(variable)
        padded = np.array(blobs, f"S{size}").view(np.uint8).reshape(len(blobs), size)
        lengths = np.array([len(blob) for blob in blobs], np.uint32)
        return [(name, variable, padded), (f"{name}.length", Variable("length", unit="byte"), lengths)]
    return [(name, variable, columns.numbers(values))]
