"""Results as Parquet, CSV, MDF4 and MAT, written a batch at a time."""

import csv
import io
import re
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, Protocol

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from convoy.client.base.files import FORMULA, atomic, format_of, manifest_beside
from convoy.client.base.wording import unfinished, warned
from convoy.client.results import columns
from convoy.client.results.manifest import MANIFEST_KEY, Manifest
from convoy.errors import Refused
from convoy.file_io import sync_file
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.plan import Column, Plan
from convoy.text import printable

_TIME = Variable("time", unit="s")


Scalars = list[tuple[str, Variable, pa.Array]]
"""A batch with its arrays split into elements."""


class Exported(Protocol):
    """What the writers need of a result."""

    plan: Plan
    columns: tuple[Column, ...]
    steps: range
    schema: pa.Schema

    def batches(self, batch_rows: int | None = None) -> Iterator[pa.RecordBatch]: ...
    def manifest(self) -> Manifest: ...


def write(result: Exported, path: Path, units: bool = False) -> None:
    format = format_of(path)
    if format is None:
        raise Refused(f"{path}: a result file ends in .parquet, .csv, .mf4 or .mat")
    if format == "csv":
        write_csv(path, scalar_batches(result), lambda: result.manifest().to_json(), units)
        return
    with atomic(path) as scratch:
        {"parquet": _write_parquet, "mf4": _write_mdf, "mat": _write_mat}[format](result, scratch)


def _write_parquet(result: Exported, path: Path) -> None:
    from convoy.client.results import parquet

    parquet.write(path, result.schema, result.batches(), lambda: {MANIFEST_KEY: result.manifest().to_json()})


def _write_mat(result: Exported, path: Path) -> None:
    from convoy.client.results import mat

    content = result.columns, len(result.steps), result.schema, result.batches()
    mat.write(path, *content, lambda: result.manifest().to_json())


def scalar_batches(result: Exported, batch_rows: int | None = None) -> Iterator[Scalars]:
    """There is always one, so that no rows still give a header."""
    if not result.steps:
        return iter([no_scalars(result)])
    return (_scalars(result, batch) for batch in result.batches(batch_rows))


def no_scalars(result: Exported) -> Scalars:
    return _scalars(result, pa.RecordBatch.from_pylist([], result.schema))


def _scalars(result: Exported, batch: pa.RecordBatch) -> Scalars:
    return [("time", _TIME, batch.column(0))] + [
        (name, column.variable, element)
        for column, values in zip(result.columns, batch.columns[1:], strict=True)
        for name, element in columns.elements(column, values)
    ]


def write_csv(path: Path, batches: Iterable[Scalars], manifest: Callable[[], bytes], units: bool) -> None:
    """Neither the file nor the manifest beside it appears before both are written."""
    with atomic(path) as scratch:
        with scratch.open("wb") as file:
            names: list[str] = []
            for scalars in batches:
                if not names:
                    headings = (f"{name} [{v.unit}]" if units and v.unit else name for name, v, _ in scalars)
                    names = [re.sub(FORMULA, r"'\1", each) for each in headings]
                    header = io.StringIO()
                    csv.writer(header).writerow(names)
                    file.write(header.getvalue().removesuffix("\r\n").encode() + b"\n")
                file.write(_csv_lines([_csv_values(variable, values) for _, variable, values in scalars]))
        sync_file(scratch)  # a network drive may say only now that it is full
        with atomic(manifest_beside(path)) as beside:
            beside.write_bytes(manifest() + b"\n")


def _csv_lines(arrays: list[pa.Array]) -> pa.Buffer:
    """Arrow's own writer gives a whole float no point, and readers then take its column for integers."""
    import pyarrow.compute as pc

    def joined(*parts: pa.Array | str, by: str = "", null_handling: str = "emit_null") -> pa.Array:
        texts = (
            pa.scalar(each, pa.large_string()) if isinstance(each, str) else each for each in (*parts, by)
        )
        return pc.binary_join_element_wise(*texts, null_handling=null_handling)

    cells = []
    for values in arrays:
        text = values.cast(pa.large_string())
        if pa.types.is_floating(values.type):
            is_whole = pc.ascii_is_decimal(pc.ascii_ltrim(text, "-"))
            text = pc.if_else(is_whole, joined(text, ".0"), text) if pc.any(is_whole).as_py() else text
        elif not (pa.types.is_integer(values.type) or pa.types.is_null(values.type)):
            text = joined('"', pc.replace_substring(text, '"', '""'), '"')
        cells.append(text)
    cells[-1] = joined(cells[-1], "\n", null_handling="replace")
    lines = joined(*cells, by=",", null_handling="replace")
    return lines.buffers()[2][: pc.sum(pc.binary_length(lines), min_count=0).as_py()]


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


def _write_mdf(result: Exported, path: Path) -> None:
    from asammdf import MDF, Signal

    with MDF(version="4.10", temporary_folder=path.parent) as mdf:
        for index, scalars in enumerate(scalar_batches(result)):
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
        manifest = result.manifest()
        caveat = f"The run {unfinished(manifest.state, manifest.error)}" if manifest.partial else ""
        # Viewers show a file's comment, and few its attachments.
        coupling = manifest.scenario.coupling
        remarks = caveat, warned(manifest.warnings), coupling.label if coupling else None
        mdf.header.description = "\n".join(map(printable, filter(None, remarks)))
        mdf.attach(
            manifest.to_json(),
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
