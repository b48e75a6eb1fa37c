"""Reading every saved record again and again, so that damage is repaired while other copies are sound."""

from collections.abc import Iterator
from contextlib import suppress

from convoy.log.model import family
from convoy.log.repair import Repairs
from convoy.log.replica import Replica
from convoy.log.state import LogState

BYTES_A_TICK = 256 << 10  # 5 MB a second
_LEAST_READ_BYTES = 16 << 10  # what a small record counts as: a page of the store
_HEAD_BYTES = 1 << 10  # likewise for a head
_FIRST_PASS_S = 3.0  # after a start, when elections have had the disk to themselves
_LEAST_REST_S, _MOST_REST_S = 30.0, 86_400.0
_NOTE_S = 60.0  # between two notes in the ledger of how far it has come
_REST_SHARE = 20  # times as long as the pass took


class Scrub:
    """Goes through one broker's logs in passes, a little at each tick. A pass outlives a restart."""

    def __init__(self, state: LogState, repairs: Repairs) -> None:
        self.passes = 0
        self._state = state
        self._repairs = repairs
        self._reads: Iterator[int] | None = None
        self._begin_at_s = _FIRST_PASS_S
        self._credit_bytes = 0
        self._note_at_s = 0.0

    def poll(self) -> None:
        now_s = self._state.now_s
        if now_s < self._begin_at_s:
            return
        self._reads = self._reads or self._read_all()
        self._credit_bytes += BYTES_A_TICK
        while self._credit_bytes > 0:
            if (size_bytes := next(self._reads, None)) is None:
                rest_s = min(max(_REST_SHARE * (now_s - self._begin_at_s), _LEAST_REST_S), _MOST_REST_S)
                self._reads, self._begin_at_s, self._credit_bytes = None, now_s + rest_s, 0
                self.passes += 1
                return
            self._credit_bytes -= size_bytes

    def _read_all(self) -> Iterator[int]:
        """Yields the size of each read. A log may be cut or deleted between any two."""
        state, first = self._state, self._state.ledger.scrubbed
        self._note_at_s = state.now_s + _NOTE_S
        for log in state.replicas.names(lambda shelf: shelf.family >= family(first)):
            if log >= first and (replica := state.replicas.get(log)):
                if state.now_s >= self._note_at_s:
                    self._note(log)
                yield from self._read(replica)
        self._note("")

    def _note(self, log: str) -> None:
        state = self._state
        self._note_at_s = state.now_s + _NOTE_S
        if state.ledger.scrubbed != log:
            state.ledger.scrubbed = log
            state.outbox.store_claims(state.ledger)

    def _read(self, replica: Replica) -> Iterator[int]:
        yield _HEAD_BYTES
        index, kinds = 0, set()
        while (index := index + 1) <= replica.readable:
            if record := self._repairs.read(replica, index):
                kinds.add(record.kind)
            yield max(len(record.data) if record else 0, _LEAST_READ_BYTES)
        for kind in sorted(kinds):
            with suppress(OSError):  # the store checks its indexes as it searches them
                yield from (256 for _ in self._state.reader.find(replica.log, kind, -1, replica.readable))
