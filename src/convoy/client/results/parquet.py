"""Writing Parquet in bounded memory, however many columns there are.

A writer keeps about a kilobyte for each column of each row group until the file ends. So a wide file needs
tall row groups. Those are too large for memory, and are laid out in a scratch file, column after column.
"""

import io
import mmap
import os
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import IO, Any

import pyarrow as pa
import pyarrow.parquet as pq

WIDE_COLUMNS = 500
GROUP_ROWS = 65_536
_GROUP_BYTES = 2 << 30  # the most that the scratch file takes
_HELD_BYTES = 128 << 20  # and about the most that waits in memory
_WRITES_BETWEEN_RELEASES = 64


def write(
    path: Path, schema: pa.Schema, batches: Iterable[pa.RecordBatch], metadata: Callable[[], dict[str, bytes]]
) -> None:
    """`metadata` is asked for after the last batch."""
    floats = [field.name for field in schema if pa.types.is_floating(field.type) and not field.nullable]
    repeating = [field.name for field in schema if field.nullable]
    encodings = {"use_dictionary": repeating or False, "use_byte_stream_split": floats or False}
    with (
        _File(io.FileIO(path, "w")) as file,
        pq.ParquetWriter(file, schema, compression="zstd", **encodings) as writer,
    ):
        if len(schema) < WIDE_COLUMNS:
            for batch in batches:
                writer.write_batch(batch)
        else:
            with tempfile.TemporaryFile(dir=path.parent) as scratch:
                _write_tall_groups(writer, file, _Group(schema, scratch), batches)
        writer.add_key_value_metadata(metadata())


class _File(io.BufferedWriter):
    """As the writer gets on, it gives back the pages of the scratch file that have been read."""

    mapped: mmap.mmap | None = None
    _writes = 0

    def write(self, data: Any) -> int:
        self._writes += 1
        if self.mapped and self._writes % _WRITES_BETWEEN_RELEASES == 0:
            self.mapped.madvise(mmap.MADV_DONTNEED)
        return super().write(data)


class _Group:
    """The rows of one row group. Plain numbers wait in the scratch file, and the rest in memory."""

    def __init__(self, schema: pa.Schema, scratch: IO[bytes]) -> None:
        self._schema, self._scratch = schema, scratch
        self._widths = [_plain_bytes(field) for field in schema]
        held_bytes = sum(_bytes_in_memory(field.type) for field in schema if not _plain_bytes(field))
        most_rows = min(_GROUP_BYTES // (8 * len(schema)), _HELD_BYTES // max(held_bytes, 1))
        self.capacity = max(min(GROUP_ROWS, most_rows), 1)
        self._chunks: list[list[pa.Array]] = [[] for _ in schema]
        self.rows = 0

    def add(self, batch: pa.RecordBatch) -> None:
        for index, (values, width) in enumerate(zip(batch.columns, self._widths, strict=True)):
            if not width:
                self._chunks[index].append(values)
                continue
            data = values.buffers()[1].slice(values.offset * width, len(values) * width)
            place = index * 8 * self.capacity + self.rows * width
            while data:  # only a full disk cuts a write short, and the next one says so
                done = os.pwrite(self._scratch.fileno(), data, place)
                data, place = data.slice(done), place + done
        self.rows += len(batch)

    def take(self) -> tuple[pa.Table, mmap.mmap]:
        """The rows so far, which are good until the next `add`, and the mapping in which they lie."""
        self._scratch.truncate(len(self._schema) * 8 * self.capacity)
        mapped = mmap.mmap(self._scratch.fileno(), 0, access=mmap.ACCESS_READ)
        whole = pa.py_buffer(mapped)
        columns = [
            pa.Array.from_buffers(
                kind, self.rows, [None, whole.slice(index * 8 * self.capacity, self.rows * width)]
            )
            if width
            else pa.chunked_array(self._chunks[index], kind)
            for index, (kind, width) in enumerate(zip(self._schema.types, self._widths, strict=True))
        ]
        self.rows, self._chunks = 0, [[] for _ in self._schema]
        return pa.Table.from_arrays(columns, schema=self._schema), mapped


def _plain_bytes(field: pa.Field) -> int:
    is_number = pa.types.is_floating(field.type) or pa.types.is_integer(field.type)
    return field.type.byte_width if is_number and not field.nullable else 0


def _bytes_in_memory(kind: pa.DataType) -> int:
    """Roughly, for one row."""
    if pa.types.is_fixed_size_list(kind):
        return int(kind.list_size * _bytes_in_memory(kind.value_type))
    return {pa.bool_(): 1, pa.string(): 64, pa.binary(): 64}.get(kind, 8)


def _write_tall_groups(
    writer: pq.ParquetWriter, file: _File, group: _Group, batches: Iterable[pa.RecordBatch]
) -> None:
    def flush() -> None:
        table, file.mapped = group.take()
        writer.write_table(table)
        file.mapped = None

    for batch in batches:
        while len(batch):
            room = group.capacity - group.rows
            group.add(batch.slice(0, room))
            batch = batch.slice(min(room, len(batch)))
            if group.rows == group.capacity:
                flush()
    if group.rows:
        flush()
