"""The files of an archived batch. They are stored: only add to this.

A file is named by its SHA-256, so none is ever overwritten with other contents, and damage always shows.
The index lists the others under `pieces`. They are ZIP files, whose members are NUMBER/STEP.PART.*:

    status, job, figures  MessagePack. A job's `plan.columns` gives each column's name, type and first `cell`.
    table                 A shared table's times and values, as doubles. Tables are numbered after the runs.
    exchange              The run's initial values, for `convoy host replay`. They expire with the rows.
    rows                  A block of rows up to STEP, as in wire/formats/blocks.py.

The index, `index-*.json`, also has the batch's customer, and its record with its submitter, key and runs'
names. Of several indexes, the one with the most finished runs counts. Once the batch's rows have a tombstone,
the one with figures does.
"""

import hashlib
import io
import re
import zipfile
from typing import Literal

import msgspec
from msgspec import Struct

from convoy.errors import Unavailable

Part = Literal["status", "job", "rows", "table", "figures", "exchange"]
Key = tuple[int, int]  # the number in a run's id, or a table's; and a block's last step, a place, or 0
Members = dict[Key, bytes]  # in order

_FORMAT = "convoy archive 1"
_ABOUT = (
    "Each file is a ZIP, named by its SHA-256. Its members are NUMBER/STEP, from `first` to `last`. NUMBER "
    "ends a run's id. Rows are Convoy's blocks, up to STEP, and a job's plan.columns names their cells."
)
_NAME = re.compile(r"([a-z]+)-([0-9a-f]{64})\.(?:zip|json)")


class Piece(Struct, frozen=True):
    """One ZIP file."""

    file: str
    first: Key
    last: Key

    @property
    def numbers(self) -> range:
        """Those that it may have members of."""
        return range(self.first[0], self.last[0] + 1)


class Index(Struct, kw_only=True):
    """Names all the other files of a batch. The directory names it."""

    format: str = _FORMAT
    about: str = _ABOUT
    batch: str
    customer: str
    ended_at: float
    without: list[int] = []  # the numbers of the runs that it lacks
    has_rows: bool = True
    pieces: dict[str, list[Piece]] = {}  # by part, in order
    deleted: list[int] = []  # up to 0.6.0, in place of tombstones: those of `without` that were deleted
    rowless: list[int] = []  # up to 0.6.0: runs that have only their figures, though the batch `has_rows`
    cluster: str = ""  # that wrote it
    record: bytes = b""  # the directory's `Batch`, for a recovery
    rank: float | None = None  # orders the batches as the directory did

    def all_pieces(self) -> list[Piece]:
        return [piece for pieces in self.pieces.values() for piece in pieces]

    def files(self) -> set[str]:
        return {piece.file for piece in self.all_pieces()}


def kind_of(file: str) -> str | None:
    """A part, or "index". None for any other file."""
    return found[1] if (found := _NAME.fullmatch(file)) else None


def is_intact(file: str, data: bytes | None) -> bool:
    return data is not None and hashlib.sha256(data).hexdigest() in file


def pack_index(index: Index) -> tuple[str, bytes]:
    data = msgspec.json.encode(index)
    return f"index-{hashlib.sha256(data).hexdigest()}.json", data


def pack(part: str, members: Members) -> tuple[str, bytes]:
    """The name and the contents, which depend on no clock, so that a second try leaves no second file."""
    suffix, method = ("block", zipfile.ZIP_STORED) if part == "rows" else ("msgpack", zipfile.ZIP_DEFLATED)
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as file:
        for (number, step), data in members.items():
            file.writestr(zipfile.ZipInfo(f"{number}/{step}.{part}.{suffix}"), data, method)
    return f"{part}-{hashlib.sha256(buffer.getbuffer()).hexdigest()}.zip", buffer.getvalue()


def unpack_index(data: bytes) -> Index:
    if (index := msgspec.json.decode(data, type=Index)).format != _FORMAT:
        raise Unavailable(f'the format "{index.format}" needs a newer Convoy')
    return index


def unpack_members(data: bytes) -> Members:
    members = {}
    with zipfile.ZipFile(io.BytesIO(data)) as file:
        for member in file.infolist():
            number, step = member.filename.partition(".")[0].split("/")
            members[int(number), int(step)] = file.read(member)
    return members


def unpack(name: str, data: bytes) -> tuple[Index | Members, int]:
    """Of an intact file, with the memory that it then takes."""
    if kind_of(name) == "index":
        return unpack_index(data), 4 * len(data)
    members = unpack_members(data)
    return members, sum(len(each) + 200 for each in members.values())
