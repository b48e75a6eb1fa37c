"""A record: a folder that holds all that a verdict needs.

    *.jsonl      events, one a line, in any order
    rows/        the rows that clients got, in Arrow pieces that are named after their hash
    scenarios/   the files that were submitted
    models/      SUPPLIER/MODEL.fmu

Times are Unix times.
"""

import hashlib
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
import pyarrow as pa
from msgspec import Struct

ENDED = ("finished", "failed", "cancelled")
_PIECE_ROWS = 2048

E = TypeVar("E", bound="Event")


class Event(Struct, tag=str.lower, tag_field="event", kw_only=True, omit_defaults=True):
    pass


class Setup(Event, kw_only=True):
    tag: str  # begins the name of every run of this record
    brokers: list[str]
    hosts: dict[str, str]  # each host's supplier
    replicas: int
    all_faults_recorded: bool  # false where they come from outside


class Place(Struct):
    model: str
    host: str | None


class Rebuild(Struct):
    unit: str
    from_step: int
    to_step: int


class Run(Struct, omit_defaults=True):
    """A run, as `convoy status --json` shows it."""

    id: str
    name: str
    batch: str
    state: str
    saved_step: int | None
    steps: int
    master: str | None = None
    units: dict[str, Place] = {}
    waiting_for: list[str] = []
    error: str | None = None
    recoveries: list[Rebuild] = []
    moves: list[Rebuild] = []


class Call(Event, kw_only=True):
    asked_s: float
    answered_s: float
    broker: str | None = None  # None: the client could use any
    error: str | None = None
    refused: bool = False  # otherwise an error leaves the outcome open


class Submit(Call, kw_only=True):
    key: str
    scenarios: dict[str, str]  # each run's name, and its file
    valid: bool = True
    batch: str | None = None
    ids: dict[str, str] = {}  # by name


class Status(Call, kw_only=True):
    targets: list[str]
    runs: list[Run] = []
    final: bool = False  # of every batch that the cluster lists, after healing


class Cancel(Call, kw_only=True):
    target: str
    runs: list[Run] = []


class Rows(Call, kw_only=True):
    run: str
    count: int = 0
    pieces: list[str] = []
    final: bool = False


class Fault(Event, kw_only=True):
    """It may have held from `began_s` to `ended_s`, and surely did from `held_s` to `lifted_s`."""

    effect: Literal["outage", "worker", "drain", "harmless"]  # an outage: the nodes answer nobody
    what: str
    nodes: list[str]
    began_s: float
    held_s: float
    lifted_s: float
    ended_s: float


class Inspection(Event, kw_only=True):
    """A look at nodes from their own machine."""

    of: Literal["disks", "sockets", "logs", "processes"]
    amount: int  # bytes, processes or lines that were looked at
    findings: list[str] = []


_decoder = msgspec.json.Decoder(Setup | Submit | Status | Cancel | Rows | Fault | Inspection)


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
        with self._lock, (self.folder / "events.jsonl").open("ab") as file:
            file.write(msgspec.json.encode(event) + b"\n")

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
    def __init__(self, folder: Path, events: Iterable[Event]) -> None:
        self.folder = folder
        self.events = list(events)
        setups = self.all(Setup)
        if len(setups) != 1:
            raise ValueError(f"{folder}: not a record: it has {len(setups)} setup events, not one")
        self.setup = setups[0]

    @classmethod
    def read(cls, folder: Path) -> "Record":
        events = []
        for path in sorted(folder.glob("*.jsonl")):
            for number, line in enumerate(path.read_bytes().splitlines(), 1):
                try:
                    events += [_decoder.decode(line)] if line.strip() else []
                except msgspec.MsgspecError as error:
                    raise ValueError(f"{path}: line {number}: {error}") from None
        return cls(folder, events)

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

    def files(self) -> dict[str, Path]:
        """Each run's scenario, by its name."""
        return {
            name: self.folder / "scenarios" / file
            for submit in self.all(Submit)
            for name, file in submit.scenarios.items()
        }


def told(call: Call) -> str:
    """Who said it and when, so that it can be found in the record and in the nodes' logs."""
    return f"{call.broker or 'a broker'} at {call.asked_s:.2f} (+{call.answered_s - call.asked_s:.2f} s)"
