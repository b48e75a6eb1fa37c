"""The results of several runs as one table, with each run's name and settings as columns."""

from collections import Counter
from collections.abc import Iterator, Sequence
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import msgspec
import pyarrow as pa

from convoy.client.base.files import Written, atomic, format_of
from convoy.client.compare.comparison import mean_the_same
from convoy.client.results import export
from convoy.client.results.columns import schema
from convoy.client.results.result import BATCH_BYTES, LEAST_BATCH_ROWS, Result
from convoy.errors import ConvoyError, Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.plan import Column
from convoy.scenario.resolve.settings import Setting, aligned, basis, settings, varied
from convoy.text import quoted

if TYPE_CHECKING:
    import pandas

T = TypeVar("T")

MANIFESTS_KEY = "convoy.manifests"
_VALUE_BYTES = 90_000_000  # pyarrow opens no file whose footer has a value of over 100 MB
_FOOTER_BYTES = 1 << 30
_TEXT = pa.dictionary(pa.int32(), pa.string())


class BatchTable:
    """`run`, `run_id`, the settings, `time` and the signals. What a run lacks is null in its rows."""

    def __init__(self, results: Sequence[Result], partial: bool = False) -> None:
        """A `partial` one may hold runs that have not finished, so `run_state` follows `run_id`."""
        self.results = results
        self.unread: Result | None = None  # the one at which a read has failed
        self._signals = _signal_fields(results)
        self._leading = _leading_columns(results, {name.casefold() for name in self._signals}, partial)
        leading = [
            pa.field(name, _TEXT if _is_text(values) else values.type)
            for name, values in self._leading.items()
        ]
        self.schema: pa.Schema = pa.schema([*leading, *self._signals.values()])

    def __repr__(self) -> str:
        return f"<BatchTable: {len(self.results):,} runs, {len(self.schema):,} columns>"

    def batches(self) -> Iterator[pa.RecordBatch]:
        """The rows of one run after another."""
        for index, result in enumerate(self.results):
            for batch in self._read(result, result.batches(self._batch_rows(result))):
                own = dict(zip(batch.schema.names, batch.columns, strict=True))
                arrays = [_repeated(values, index, len(batch)) for values in self._leading.values()]
                arrays += [
                    own[name] if name in own else pa.nulls(len(batch), field.type)
                    for name, field in self._signals.items()
                ]
                yield pa.RecordBatch.from_arrays(arrays, schema=self.schema)

    def table(self) -> pa.Table:
        """All the rows in memory, with the manifests in the schema's metadata."""
        table = pa.Table.from_batches(self.batches(), self.schema)
        return table.replace_schema_metadata({MANIFESTS_KEY: self._manifests()})

    def dataframe(self) -> "pandas.DataFrame":
        """All the rows in memory, with each signal's unit in `attrs["units"]`."""
        frame = (table := self.table()).to_pandas()
        for name, column in zip(table.column_names, table.columns, strict=True):
            # Beside nulls, integers become floats, which would round these.
            if column.null_count and pa.types.is_integer(column.type) and frame[name].abs().max() >= 1 << 53:
                frame[name] = column.to_pandas(integer_object_nulls=True)
        frame.attrs["units"] = {name: unit for name, field in self._signals.items() if (unit := _unit(field))}
        return frame

    def write(self, path: str | PathLike[str], *, units: bool = False) -> list[Written]:
        """Write `.parquet` or `.csv`, as a result does. The file appears whole or not at all."""
        from convoy.client.results import parquet

        path = Path(path)
        if format_of(path) == "parquet":
            with atomic(path) as scratch:
                parquet.write(scratch, self.schema, self.batches(), self._footer)
        elif format_of(path) == "csv":
            export.write_csv(path, self._scalar_batches(), self._manifests, units)
        else:
            raise Refused(f"{path}: several runs fit in one .parquet or .csv file, or else in a folder")
        return [result.written(path) for result in self.results]

    def _read(self, result: Result, pieces: Iterator[T]) -> Iterator[T]:
        try:
            yield from pieces
        except ConvoyError as error:
            self.unread = result
            reason = str(error).removeprefix(f"{result.plan.name}: ")
            error.args = (f"{result.plan.name} ({result.run}): {reason}",)
            raise

    def _manifests(self) -> bytes:
        return msgspec.json.encode([result.manifest() for result in self.results])

    def _footer(self) -> dict[str, bytes]:
        """Several lists have numbered keys only, so that no reader takes the first for all."""
        lists: list[list[bytes]] = [[]]
        size_bytes = total_bytes = 0
        for result in self.results:
            manifest = msgspec.json.encode(result.manifest())
            if (total_bytes := total_bytes + len(manifest)) > _FOOTER_BYTES:
                raise Refused(
                    f"a Parquet file holds up to {_FOOTER_BYTES >> 30} GiB of manifests; "
                    "write a .csv file, or a file for each run"
                )
            if (size_bytes := size_bytes + len(manifest) + 1) > _VALUE_BYTES:
                lists.append([])
                size_bytes = len(manifest)
            lists[-1].append(manifest)
        return {
            f"{MANIFESTS_KEY}.{number}" if len(lists) > 1 else MANIFESTS_KEY: b"[%s]" % b",".join(each)
            for number, each in enumerate(lists, 1)
        }

    def _batch_rows(self, result: Result) -> int:
        return min(result.batch_rows, max(BATCH_BYTES // (8 * len(self.schema)), LEAST_BATCH_ROWS))

    def _scalar_batches(self) -> Iterator[export.Scalars]:
        every = {name: variable for result in self.results for name, variable, _ in export.no_scalars(result)}
        for index, result in enumerate(self.results):
            for scalars in self._read(result, export.scalar_batches(result, self._batch_rows(result))):
                own, count = {name: values for name, _, values in scalars}, len(scalars[0][2])
                yield [
                    (name, _csv_variable(values), pa.repeat(values[index], count))
                    for name, values in self._leading.items()
                ] + [
                    (name, variable, own[name]) if name in own else (name, _absent(variable), pa.nulls(count))
                    for name, variable in every.items()
                ]


def _unit(field: pa.Field) -> str:
    return str(field.metadata.get(b"unit", b"").decode())


def _signal_fields(results: Sequence[Result]) -> dict[str, pa.Field]:
    fullest: dict[str, Column] = {}  # of each name, the one with the most items
    counts: Counter[str] = Counter()
    for result in results:
        for column in result.columns:
            old, new = fullest.setdefault(column.name, column).variable, column.variable
            if old is not new and (old.unit != new.unit or not mean_the_same(old, new)):
                raise Refused(
                    f"{result.plan.name}: {quoted(column.name)} has another type, shape, unit or items "
                    "than in earlier runs; leave it out with --signal, or write a file for each run"
                )
            if len(new.items) > len(old.items):
                fullest[column.name] = column
            counts[column.name] += 1
    fields = schema(list(fullest.values())) if results else ()
    return {f.name: f.with_nullable(0 < counts[f.name] < len(results)) for f in fields}


def _leading_columns(results: Sequence[Result], taken: set[str], partial: bool) -> dict[str, pa.Array]:
    """A value for each run: its name, its labels, its parameters, and any other setting that varies."""
    runs = aligned([(settings(result.plan), basis(result.plan)) for result in results])
    wanted = set(varied(runs))
    for plan in (result.plan for result in results):
        wanted.update(plan.stated.labels)
        wanted.update(f"{u.name}.{key}" for g in plan.groups for u in g.spec.units for key in u.parameters)
    columns = {
        "run": pa.array([result.plan.name for result in results], pa.string()),
        "run_id": pa.array([result.run for result in results], pa.string()),
    }
    if partial:
        columns["run_state"] = pa.array([result.state for result in results], pa.string())
    taken = taken | columns.keys()
    names = dict.fromkeys(name for run in runs for name in run)
    for name in (name for name in names if name in wanted or name.rpartition(" [")[0] in wanted):
        heading = name
        while heading.casefold() in taken:  # DuckDB ignores letter case
            heading += " (setting)"
        taken.add(heading.casefold())
        columns[heading] = _column([run.get(name) for run in runs])
    return columns


def _column(values: list[Setting | None]) -> pa.Array:
    try:
        return pa.array(values)
    except (pa.ArrowException, OverflowError):  # of several types, or beyond an Int64
        return pa.array([None if value is None else str(value) for value in values], pa.string())


def _is_text(values: pa.Array) -> bool:
    return bool(pa.types.is_string(values.type))


def _absent(variable: Variable) -> Variable:
    """Its nulls are written as they are, whatever its type."""
    return Variable(variable.name, unit=variable.unit)


def _csv_variable(values: pa.Array) -> Variable:
    return Variable(
        "", "String" if _is_text(values) else "Boolean" if values.type == pa.bool_() else "Float64"
    )


def _repeated(values: pa.Array, index: int, count: int) -> pa.Array:
    if not _is_text(values):
        return pa.repeat(values[index], count)
    if not values[index].is_valid:
        return pa.nulls(count, _TEXT)
    return pa.DictionaryArray.from_arrays(pa.repeat(pa.scalar(0, pa.int32()), count), values.slice(index, 1))
