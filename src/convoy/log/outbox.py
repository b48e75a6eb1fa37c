"""Group commit, and the one rule of durability: no message leaves before all earlier changes are on disk."""

from collections.abc import Callable

from msgspec import msgpack

from convoy.log.messages import Message
from convoy.log.model import Batch, Cut, Head, Ledger, Put, Section, Shelf
from convoy.wire.formats.records import Kind

_FEW_BYTES = 256 << 10  # a commit of less costs about the same, whatever it holds


class Outbox:
    """Changes that wait for the disk, and the messages that wait for them."""

    def __init__(self, wake: Callable[[], None]) -> None:
        self.wake = wake
        self.writing: Batch | None = None
        self._changes: list[Put | Cut] = []
        self._heads: dict[str, Head | None] = {}
        self._ledger: Ledger | None = None
        self._claims: Ledger | None = None  # the ledger, if only its claims have changed
        self._shelves: dict[Section, tuple[Shelf, ...]] = {}
        self._shelved: set[str] = set()
        self._writes_ledger = False
        self.writes_only_claims = False
        self._spare_bytes = _FEW_BYTES  # of rows that may still wait; anything else makes it 0
        self._after_next: list[tuple[str, Message]] = []
        self._after_writing: list[tuple[str, Message]] = []
        self._ready: list[tuple[str, Message]] = []

    def store(self, log: str, head: Head | None, change: Put | Cut | None = None) -> None:
        """With no head, the store forgets the log."""
        self._heads[log] = head
        self._shelved.discard(log)
        if change is not None:
            self._changes.append(change)
        if isinstance(change, Put) and change.record.kind == Kind.ROWS:
            self._spare_bytes -= len(change.record.data)
        else:
            self._spare_bytes = 0
        self.wake()

    def store_ledger(self, ledger: Ledger) -> None:
        self._ledger, self._spare_bytes = ledger, 0
        self.wake()

    def store_claims(self, ledger: Ledger) -> None:
        """Nothing waits for these to be on disk."""
        self._claims = ledger
        self.wake()

    def store_shelves(self, section: Section, shelves: tuple[Shelf, ...]) -> None:
        """As for claims, nothing waits for these."""
        self._shelves[section] = shelves
        self.wake()

    def shelve(self, log: str) -> None:
        self._shelved.add(log)

    def has_head(self, log: str) -> bool:
        """Whether the store's head of the log is about to be replaced."""
        return log in self._heads or (self.writing is not None and log in self.writing.heads)

    @property
    def ledger_is_on_disk(self) -> bool:
        return self._ledger is None and not (self.writing and self._writes_ledger)

    @property
    def can_wait(self) -> bool:
        """Whether the changes are only a few rows. No step waits for those to be saved."""
        return self._spare_bytes > 0

    def send(self, peer: str, message: Message) -> None:
        self._after_next.append((peer, message))
        self.wake()

    def send_now(self, peer: str, message: Message) -> None:
        """Only for a message that says nothing about what is on disk."""
        self._ready.append((peer, message))
        self.wake()

    def drop_messages(self) -> None:
        self._after_next, self._after_writing, self._ready = [], [], []

    def take_batch(self, for_claims_alone: bool, is_provisional: bool = False) -> Batch | None:
        is_due = self._has_changes() or (for_claims_alone and (self._claims or self._shelves))
        if self.writing is not None or not is_due:
            return None
        self._writes_ledger, self.writes_only_claims = self._ledger is not None, not self._has_changes()
        heads = {log: msgpack.encode(head) if head else b"" for log, head in self._heads.items()}
        ledger, self._claims = self._ledger or self._claims, None
        encoded, shelved = msgpack.encode(ledger) if ledger else None, frozenset(self._shelved)
        self.writing = Batch(self._changes, heads, encoded, is_provisional, self._shelves, shelved)
        self._shelves, self._shelved = {}, set()
        self._changes, self._heads, self._ledger, self._spare_bytes = [], {}, None, _FEW_BYTES
        self._after_writing, self._after_next = self._after_next, []
        return self.writing

    def written(self) -> Batch:
        batch, self.writing = self.writing, None
        assert batch is not None
        self._ready += self._after_writing
        self._after_writing = []
        self.wake()
        return batch

    def take_messages(self) -> list[tuple[str, Message]]:
        if not self._has_changes():
            (self._ready if self.writing is None else self._after_writing).extend(self._after_next)
            self._after_next = []
        ready, self._ready = self._ready, []
        return ready

    def _has_changes(self) -> bool:
        return bool(self._heads) or self._ledger is not None
