"""A record: a folder that holds all that a verdict needs.

*.jsonl      events, one a line, in any order
faults.csv   every fault, if they were made from outside
rows/        the rows that clients got, in Arrow pieces that are named after their hash
scenarios/   the files that were submitted, and for a coupled one `convoy reference --inputs`
models/      SUPPLIER/MODEL.fmu
"""

import hashlib
import math
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import pyarrow as pa

from convoy.checker import faults, lockstep
from convoy.checker.events import (
    Call,
    Cancel,
    Delete,
    End,
    Event,
    Fault,
    Run,
    Setup,
    Status,
    Submit,
    append,
    decoder,
)

_PIECE_ROWS = 2048

E = TypeVar("E", bound=Event)


def given_path(scenario: Path) -> Path:
    """Of the inputs that one undisturbed computation of a coupled scenario gave its units."""
    return scenario.with_suffix(".parquet")


class Writer:
    """May be shared by threads. Its clock never jumps."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        (folder / "rows").mkdir(parents=True)
        self._lock = threading.Lock()
        self._epoch_s = time.time() - time.monotonic()

    def now_s(self) -> float:
        return self._epoch_s + time.monotonic()

    def add(self, event: Event) -> None:
        with self._lock:
            append(self.folder / "events.jsonl", event)

    def finish(self) -> None:
        self.add(End(at_s=self.now_s()))

    def keep(self, table: pa.Table) -> list[str]:
        """Stores the rows, and returns their pieces' names. Rows that come again take no more room."""
        table, names = table.replace_schema_metadata(), []
        for first in range(0, table.num_rows, _PIECE_ROWS):
            sink = pa.BufferOutputStream()
            with pa.ipc.new_stream(sink, table.schema) as stream:
                stream.write_table(table.slice(first, _PIECE_ROWS).combine_chunks())
            data = sink.getvalue().to_pybytes()
            names.append(hashlib.sha256(data).hexdigest()[:24])
            with self._lock:
                if not (path := self.folder / "rows" / names[-1]).exists():
                    path.write_bytes(data)
        return names


class Record:
    """A record's events, by kind."""

    def __init__(self, folder: Path, events: Iterable[Event]) -> None:
        self.folder = folder
        self.events = list(events)
        setups = self.all(Setup)
        if len(setups) != 1:
            raise ValueError(f"{folder}: not a record: it has {len(setups)} setup events, not one")
        self.setup = setups[0]

    @classmethod
    def read(cls, folder: Path) -> "Record":
        record = cls(folder, (event for path in sorted(folder.glob("*.jsonl")) for event in _events(path)))
        if not (record.all(End) if record.setup.marks_its_end else any(s.final for s in record.all(Status))):
            raise ValueError(
                f"{folder}: the record is unfinished. Wait until its recorder has exited; "
                "if that was interrupted, record again"
            )
        if (listed := folder / "faults.csv").exists():
            record.events += faults.read(listed, record.setup)
            record.setup.all_faults_recorded = True
        return record

    def all(self, kind: type[E]) -> list[E]:
        return [event for event in self.events if isinstance(event, kind)]

    def piece(self, name: str) -> pa.Table:
        return pa.ipc.open_stream((self.folder / "rows" / name).read_bytes()).read_all()

    def sightings(self) -> dict[str, list[tuple[Call, Run]]]:
        """Each run's statuses, by its id, in the order in which they were asked for."""
        found: dict[str, list[tuple[Call, Run]]] = {}
        calls: list[Status | Cancel] = [*self.all(Status), *self.all(Cancel)]
        for call in sorted(calls, key=lambda call: call.asked_s):
            for run in call.runs:
                found.setdefault(run.id, []).append((call, run))
        return found

    def final_runs(self) -> list[Run]:
        return [run for status in self.all(Status) if status.final for run in status.runs]

    def submits(self) -> dict[str, Submit]:
        """The first submission of each run, by its name."""
        latest_first = sorted(self.all(Submit), key=lambda submit: -submit.asked_s)
        return {name: submit for submit in latest_first for name in submit.scenarios}

    def leavers(self, by_s: float = math.inf) -> set[str]:
        """The brokers whose removal had begun."""
        return {n for f in self.all(Fault) if f.effect == "removal" and f.began_s < by_s for n in f.nodes}

    def files(self) -> dict[str, Path]:
        """Each run's scenario, by its name."""
        return {
            name: self.folder / "scenarios" / file
            for submit in self.all(Submit)
            for name, file in submit.scenarios.items()
        }

    def scenarios(self) -> dict[str, dict[str, Any]]:
        """What is in those files, by the run's name."""
        files = self.files()
        contents = {file: lockstep.read(file) for file in set(files.values())}
        return {name: contents[file] for name, file in files.items()}

    def doomed_s(self) -> dict[str, float]:
        """From when a batch or a run may be gone, by its id."""
        deletions = sorted(self.all(Delete), key=lambda call: -call.asked_s)
        batches = {call.target: call.asked_s for call in deletions if not call.refused}
        batch_of = {id: submit.batch for submit in self.all(Submit) for id in submit.ids.values()}
        return batches | {id: batches[batch] for id, batch in batch_of.items() if batch in batches}


def _events(path: Path) -> Iterable[Event]:
    for number, line in enumerate(path.read_bytes().splitlines(keepends=True), 1):
        try:
            yield from [decoder.decode(line)] if line.strip() else []
        except msgspec.MsgspecError as error:
            if path.name == "events.jsonl" and not line.endswith(b"\n"):
                return  # it is being written, and so has no end
            raise ValueError(f"{path}: line {number}: {error}") from None
