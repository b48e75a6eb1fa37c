"""A result as a MATLAB file of version 5: a variable for each signal, and `manifest`, `names` and `units`.

That format holds one whole signal after another. So the rows pass through a scratch file, and only one signal
is in memory at a time.
"""

import itertools
import math
import re
import tempfile
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import scipy.io
from numpy.typing import NDArray

from convoy.client.results import columns
from convoy.errors import Refused
from convoy.scenario.model.interface import CELL_BYTES, Variable
from convoy.scenario.model.plan import Column

_NAME_CHARACTERS = 63
_VARIABLE_BYTES = (2 << 30) - 1024  # MATLAB reads no more, with the variable's own header
_TEXT_BYTES = 64  # that a cell of a cell array takes, beside its text


def write(
    path: Path,
    signals: Sequence[Column],
    rows: int,
    layout: pa.Schema,
    batches: Iterable[pa.RecordBatch],
    manifest: Callable[[], bytes],
) -> None:
    """`layout` and the batches have `time`, and then the signals."""
    variables = [Variable("time", unit="s"), *(each.variable for each in signals)]
    for name, variable in zip(layout.names, variables, strict=True):
        headers = math.prod(variable.shape) * _TEXT_BYTES * (variable.type in ("String", "Binary"))
        if rows * (variable.cells * CELL_BYTES + headers) > _VARIABLE_BYTES:
            raise Refused(f"{name} is over the 2 GiB that a .mat file holds of one signal; choose fewer rows")
    names = _identifiers(layout.names)
    with tempfile.TemporaryDirectory(
        dir=path.parent, prefix=".convoy-", ignore_cleanup_errors=True
    ) as folder:
        with pa.ipc.new_file(scratch := str(Path(folder, "rows")), layout) as writer:
            for batch in batches:
                writer.write_batch(batch)
        about = {
            "manifest": manifest().decode(),
            "names": dict(zip(names, layout.names, strict=True)),
            "units": {name: each.unit or "" for name, each in zip(names, variables, strict=True)},
        }
        with pa.memory_map(scratch) as source, path.open("wb") as file:
            scipy.io.savemat(file, about, long_field_names=True)
            table = pa.ipc.open_file(source).read_all()
            for name, variable, values in zip(names, variables, table.columns, strict=True):
                flat = _array(columns.flat(values.combine_chunks()))
                # Further calls add to the file, and write no second header.
                scipy.io.savemat(file, {name: flat.reshape(rows, *variable.shape or (1,))})


def _identifiers(signals: Iterable[str]) -> list[str]:
    """Distinct names that MATLAB accepts. A signal's has an underscore, so it is no keyword."""
    found: dict[str, None] = {}
    for signal in signals:
        plain = re.sub(r"^(?![A-Za-z])", "x", re.sub(r"[^A-Za-z0-9_]", "_", signal))
        endings = itertools.chain([""], (f"_{number}" for number in itertools.count(2)))
        names = (plain[: _NAME_CHARACTERS - len(ending)] + ending for ending in endings)
        found[next(name for name in names if name not in found)] = None
    return list(found)


def _array(values: pa.Array) -> NDArray[Any]:
    if not columns.is_text(values):
        numbers = columns.numbers(values)
        return numbers.view(np.bool_) if pa.types.is_boolean(values.type) else numbers
    cells = np.empty(len(values), object)
    for index, each in enumerate(values.to_pylist()):
        cells[index] = each if isinstance(each, str) else np.frombuffer(each, np.uint8)
    return cells


def manifest_in(path: Path) -> bytes:
    with path.open("rb") as file:
        return str(scipy.io.loadmat(file, variable_names=["manifest"])["manifest"][0]).encode()
