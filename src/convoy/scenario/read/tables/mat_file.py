"""The vectors of a MATLAB file, as the columns of a sheet."""

import io
import math
import struct
from collections.abc import Collection, Iterator
from typing import Any

import numpy as np
import scipy.io

from convoy.errors import DAMAGED, Refused
from convoy.scenario.model import limits, toml_file
from convoy.scenario.model.definition import at
from convoy.scenario.read.sheets.spreadsheet import Row, Sheet
from convoy.scenario.read.tables import other_columns, time_columns
from convoy.scenario.read.tables.entry import TableEntry, by_name
from convoy.text import listed, quoted

_HEADER_BYTES = 128


def read(entry: TableEntry, columns: tuple[str, ...]) -> Sheet:
    """The wanted vectors, with the times before the `columns`. A row's line is its index. NaN is empty."""
    data = toml_file.read_bytes(entry.file, limits.CSV_BYTES)
    with at(str(entry.file)):
        arrays = _arrays(data)
        wanted = (each for name in (*columns, *by_name(entry.units)) for each in _matches(name, arrays))
        names = list(dict.fromkeys([*_times(entry, columns, arrays), *wanted]))
        if len(names) < 2:
            raise Refused(
                f"needs vectors for the time and for {listed(map(quoted, columns))}, but has "
                f'{listed(arrays) or "none"}; if the times have another name, add time = "NAME"'
            )
        for name in names:
            if arrays[name].dtype.kind not in "biuf" or arrays[name].ndim > 1 or not arrays[name].size:
                raise Refused(f"{quoted(name)} is no vector of real numbers; save each column as one")
        if len({arrays[name].size for name in names}) > 1:
            sizes = listed(f"{name} has {arrays[name].size:,}" for name in names)
            raise Refused(f"its vectors differ in length: {sizes}")
        limits.require(sum(arrays[name].size for name in names), limits.TABLE_CELLS, "numbers")
        if not entry.time:
            _refuse_second_times(names, arrays)
        for name, shape in _variables(data) if not entry.time_unit else ():
            if shape is None and "unit" in name.casefold():
                raise Refused(f"{quoted(name)} is an object that cannot be read; {time_columns.ADVICE}")
    numbers = np.column_stack([arrays[name].astype(float) for name in names]).tolist()
    rows = [
        Row(n, ["" if math.isnan(each) else repr(each) for each in row]) for n, row in enumerate(numbers, 1)
    ]
    texts = {name: each for name, each in arrays.items() if each.dtype.kind in "UO"}
    notes = (
        (quoted(name), text) for name, each in texts.items() for text in each.flat if isinstance(text, str)
    )
    return Sheet(",", Row(0, names), rows, [], False, tuple(notes))


def _refuse_second_times(names: list[str], arrays: dict[str, Any]) -> None:
    """Vectors have no order, so any unused one of the same length may be another's times."""
    time = arrays[names[0]]
    for name, each in arrays.items():
        is_like = name not in names and each.dtype.kind in "iuf" and each.shape == time.shape
        own = name.rpartition(".")[2]
        for used in names[1:]:  # `speed_x` may be the times of `speed`
            own = own.replace(used.rpartition(".")[2], "") if len(used) > 2 else own
        is_like = is_like and not other_columns.is_no_time(own, None)
        if is_like and time_columns.are_other_times(each.tolist(), time.tolist()):
            raise Refused(
                f"both {quoted(names[0])} and {quoted(name)} may hold the times; add "
                f"time = {quoted(names[0])} or time = {quoted(name)}"
            )


def _matches(name: str, names: Collection[str]) -> list[str]:
    """MATLAB tells `t` from `T`, so another letter case counts only where the name itself is missing."""
    return [name] if name in names else [each for each in names if each.lower() == name.lower()]


def _times(entry: TableEntry, columns: tuple[str, ...], names: Collection[str]) -> list[str]:
    if entry.time:
        return _matches(entry.time, names)
    if any("." in name for name in columns):  # each struct may have times of its own
        raise Refused(f'add time = "NAME" to say which times its structs have; it has {listed(names)}')
    return next(filter(None, (_matches(name, names) for name in time_columns.NAMES)), [])


def _arrays(data: bytes) -> dict[str, Any]:
    try:
        sizes = (math.prod(shape) for _, shape in _variables(data) if shape)
        limits.require(sum(sizes), limits.CSV_CELLS, "numbers", "save only the vectors that are used")
        return dict(_fields("", scipy.io.loadmat(io.BytesIO(data), simplify_cells=True)))
    except Refused:
        raise
    except NotImplementedError:
        raise Refused("is a MAT-file of version 7.3; save it with -v7") from None
    except Exception as error:  # the library has no one kind of error for a damaged file
        raise Refused(f"cannot be read as a MAT-file: {DAMAGED}") from error


def _variables(data: bytes) -> Iterator[tuple[str, tuple[int, ...] | None]]:
    """Names and shapes. Each is listed alone, as the library fails at an object, such as a string."""
    if scipy.io.matlab.matfile_version(io.BytesIO(data))[0] != 1:
        yield from ((name, shape) for name, shape, _ in scipy.io.whosmat(io.BytesIO(data)))
        return
    header, start = data[:_HEADER_BYTES], _HEADER_BYTES
    while start < len(data):
        (size_bytes,) = struct.unpack_from("<4xI" if header.endswith(b"IM") else ">4xI", data, start)
        end = start + 8 + size_bytes
        alone = header + data[start:end]
        try:
            yield scipy.io.whosmat(io.BytesIO(alone))[0][:2]
        except TypeError:
            name, value = scipy.io.loadmat(io.BytesIO(alone)).popitem()
            yield value["s0"][0].decode() if name == "None" else name, None
        start = end


def _fields(prefix: str, members: dict[str, Any]) -> Iterator[tuple[str, Any]]:
    for name, value in members.items():
        if isinstance(value, dict):
            yield from _fields(f"{prefix}{name}.", value)
        elif not name.startswith("__"):  # the library's own entries
            yield prefix + name, np.atleast_1d(value)
