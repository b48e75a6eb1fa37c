"""What a judge has worked out about a run.

Saved rows never change, and only the code that wrote a note accepts it. So notes are never stale.
"""

import contextlib
from pathlib import Path

import msgspec
import xxhash
from msgspec import Struct

from convoy.judge.tally import Envelope, Summary, Tally
from convoy.scenario.resolve.checks import Probe, Watch
from convoy.wire.messages.verdicts import Case, Judgement

_SOURCE = Path(__file__).parents[1]
_JUDGING_CODE = ("judge/*.py", "scenario/**/*.py", "wire/messages/verdicts.py")
_CHECKSUM_BYTES = 8


class Notes(Struct):
    """The sums and extremes that spare reading rows again."""

    summaries: dict[Probe, list[Summary]] = {}  # one for each chunk, from the first
    tallies: dict[Watch, Tally] = {}
    envelopes: dict[Probe, Envelope] = {}


class _File(Struct):
    """One run's notes and last judgement, as stored."""

    case: Case
    judgement: Judgement | None  # of that case
    notes: msgspec.Raw


class NoteStore:
    """A file a run, in a folder a batch. Nothing is fsynced: one that is damaged counts as missing."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._code_digest = _code_digest()

    def load(self, case: Case) -> Judgement | Notes:
        """The judgement, if this is what was last asked of the run."""
        with contextlib.suppress(OSError):
            data = self._path(case).read_bytes()
            if data[:_CHECKSUM_BYTES] == self._checksum(case, body := data[_CHECKSUM_BYTES:]):
                file = msgspec.msgpack.decode(body, type=_File)
                if file.judgement and msgspec.msgpack.encode(file.case) == msgspec.msgpack.encode(case):
                    return file.judgement
                return msgspec.msgpack.decode(file.notes, type=Notes)
        return Notes()

    def save(self, case: Case, judgement: Judgement | None, notes: Notes) -> None:
        body = msgspec.msgpack.encode(_File(case, judgement, msgspec.Raw(msgspec.msgpack.encode(notes))))
        with contextlib.suppress(OSError):  # a full disk costs only time
            self._path(case).parent.mkdir(parents=True, exist_ok=True)
            self._path(case).write_bytes(self._checksum(case, body) + body)

    def _path(self, case: Case) -> Path:
        return self._folder / case.run.partition("-")[0] / case.run

    def _checksum(self, case: Case, body: bytes) -> bytes:
        return xxhash.xxh3_64_digest(case.run.encode() + body, seed=self._code_digest)


def _code_digest() -> int:
    files = sorted(file for pattern in _JUDGING_CODE for file in _SOURCE.glob(pattern))
    return xxhash.xxh3_64_intdigest(b"".join(file.read_bytes() for file in files))
