"""Promise 2: every row that any client ever got has the bits of the plain loop."""

import hashlib
import multiprocessing
import os
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from convoy.checker import lockstep
from convoy.checker.events import Manifest, Rows, told
from convoy.checker.record import Record, given_path

_MOST_PROCESSES = 4


def references(record: Record) -> dict[Path, lockstep.Columns]:
    """Each scenario's rows, as far as any client got them, and one more where it could have ended there."""
    counts: dict[Path, int] = {}
    for fetch, file in _fetches(record):
        counts[file] = max(counts.get(file, 0), fetch.count + _can_end_early(file))
    processes = min(len(os.sched_getaffinity(0)), _MOST_PROCESSES)
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        models = [record.folder / "models"] * len(counts)
        return dict(zip(counts, pool.map(_reference, counts, models, counts.values()), strict=True))


def _reference(file: Path, models: Path, count: int) -> lockstep.Columns:
    """Every run of a coupled scenario must have had the same inputs, and its results hold those too."""
    if "coupling" not in lockstep.read(file):
        return lockstep.run(file, models, count)
    table = pyarrow.parquet.read_table(given_path(file))
    given = {name: table[name].to_numpy() for name in table.column_names}
    rows = lockstep.run(file, models, min(count, table.num_rows), given)
    return rows | {name: column[: len(rows["time"])] for name, column in given.items() if name not in rows}


def _can_end_early(file: Path) -> bool:
    return lockstep.can_end_early(lockstep.read(file))


def rows_are_exact(record: Record, expected: dict[Path, lockstep.Columns]) -> Iterator[str]:
    lengths: dict[tuple[Path, int, str], int] = {}  # of the pieces that have been compared
    for fetch, file in _fetches(record):
        first, most = 0, len(expected[file]["time"])
        if fetch.count > most or (fetch.whole and fetch.count < most):
            yield f"{fetch.run}: {fetch.count} rows, where lockstep does not end there, from {told(fetch)}"
            continue
        for name in fetch.pieces:
            key = file, first, name
            if key not in lengths:
                piece = record.piece(name)
                lengths[key] = piece.num_rows
                if difference := _difference(piece, first, expected[file]):
                    yield f"{fetch.run}: {difference}, from {told(fetch)}"
            first += lengths[key]
        if first != fetch.count:
            yield f"{fetch.run}: {first} rows in place of {fetch.count}, from {told(fetch)}"


def results_say_what_they_are(record: Record) -> Iterator[str]:
    """Only a finished run gives a whole result, and the manifest is true."""
    models = record.folder / "models"
    hashes = {
        str(path.relative_to(models).with_suffix("")): hashlib.sha256(path.read_bytes()).hexdigest()
        for path in models.glob("*/*.fmu")
    }
    sightings, scenarios = record.sightings(), record.scenarios()
    digests: dict[tuple[Path, int], str] = {}
    for fetch, file in _fetches(record):
        run = max((each for _, each in sightings[fetch.run]), key=lambda each: each.steps)  # as planned
        builds = {name: hashes[unit["model"]] for name, unit in scenarios[run.name]["units"].items()}
        early = [r.steps for _, r in sightings[fetch.run] if r.state == "finished" and r.steps < run.steps]
        partial = fetch.count <= run.steps and not (early and fetch.count > early[0])
        if fetch.whole and partial:
            yield f"{fetch.run}: {fetch.count} rows passed for its whole result, from {told(fetch)}"
        if fetch.manifest:
            # A run has all its rows some time before it has finished, and may yet fail.
            seen = sightings[fetch.run]
            later = (r for call, r in seen if call.asked_s > fetch.answered_s and r.saved_step is not None)
            if any(r.state in ("failed", "cancelled") for _, r in seen) or any(
                r.state != "finished" for r in later
            ):
                partial = True
            elif not any(r.state == "finished" and call.answered_s <= fetch.asked_s for call, r in seen):
                partial |= fetch.manifest.partial and not fetch.whole
            digest = digests.setdefault((file, fetch.count), fetch.manifest.digest)
            if fetch.manifest != (true := Manifest(fetch.count, partial, digest, builds)):
                yield f"{fetch.run}: {fetch.manifest} in place of {true}, from {told(fetch)}"


def _fetches(record: Record) -> Iterator[tuple[Rows, Path]]:
    files, sightings = record.files(), record.sightings()
    for fetch in record.all(Rows):
        if fetch.count:
            yield fetch, files[sightings[fetch.run][0][1].name]


def _difference(piece: pa.Table, first: int, expected: lockstep.Columns) -> str | None:
    if piece.column_names != list(expected):
        return f"the columns are {piece.column_names}, not {list(expected)}"
    wrong = []
    for name, column in expected.items():
        got, wanted = piece[name].to_numpy(), column[first : first + piece.num_rows]
        if (got.dtype, got.shape) != (wanted.dtype, wanted.shape):
            return (
                f"{name} has {len(got)} of {got.dtype} from step {first}, not {len(wanted)} of {wanted.dtype}"
            )
        bits = f"u{got.itemsize}"
        for row in np.flatnonzero(got.view(bits) != wanted.view(bits))[:1]:
            wrong.append((row, f"{name} at step {first + row} is {got[row]}, not {wanted[row]}"))
    return min(wrong)[1] if wrong else None
