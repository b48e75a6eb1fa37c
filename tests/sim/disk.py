"""A fake store for the log, with a page cache that a power cut empties, and a witness."""

from dataclasses import dataclass, field
from random import Random

from convoy.log.model import Batch, Put, Record, Stored


@dataclass
class Image:
    """The contents of a disk. Each row has a record as it was written, and whether it can still be read."""

    records: dict[str, dict[int, tuple[Record, bool]]] = field(default_factory=dict)
    heads: dict[str, bytes] = field(default_factory=dict)
    ledger: bytes | None = None
    stamps: tuple[int, ...] = ()  # of the last two commits
    commits: int = 0
    shelves: dict = field(default_factory=dict)

    def copy(self):
        records = {log: dict(rows) for log, rows in self.records.items()}
        return Image(records, dict(self.heads), self.ledger, self.stamps, self.commits, dict(self.shelves))

    def head(self, log):
        return self.heads.get(log)

    def record(self, log, index):
        row = self.records.get(log, {}).get(index)
        return row[0] if row and row[1] else None

    def apply(self, batch: Batch, stamp: int):
        for change in batch.changes:
            rows = self.records.setdefault(change.log, {})
            if isinstance(change, Put):
                rows[change.record.index] = (change.record, True)
            else:
                self.records[change.log] = {i: row for i, row in rows.items() if i < change.first_index}
        self.heads |= batch.heads
        for log in [log for log, head in batch.heads.items() if not head]:
            del self.heads[log]
        self.shelves = {at: shelves for at, shelves in (self.shelves | batch.shelves).items() if shelves}
        self.ledger = batch.ledger or self.ledger
        self.stamps = (*self.stamps[-1:], stamp)
        self.commits += 1


class FakeDisk:
    def __init__(self, random: Random, witness: bool):
        self.random = random
        self.sync_s = 0.004
        self.full = False
        self.nearly_full = False  # it still takes writes
        self.has_run = False  # as in broker.toml
        self.syncs = 0
        self.ever_synced: set[tuple[str, int, int]] = set()  # log, epoch, index
        self._has_witness = witness
        self._witness = None
        self.swap(Image())

    def swap(self, image: Image):
        """Puts in another disk. The witness, which is in the machine's memory, stays."""
        self.cache, self.platter, self._unsynced = image.copy(), image.copy(), []

    def swap_with_memory(self, image: Image):
        """As when a virtual machine is restored whole: its witness vouches for the old disk."""
        self.swap(image)
        self.witness()

    def open(self) -> Stored:
        current = self._witness in self.cache.stamps
        outdated = (self._witness is not None and not current) or self.has_run > self.cache.commits
        if current:
            self.witness()
        image = self.cache
        if not self._shelved() <= image.heads.keys():  # a test has taken a head away
            image.shelves, self.platter.shelves = {}, {}
        shelved = self._shelved()
        awake = {log: head for log, head in image.heads.items() if log not in shelved}
        return Stored(awake, image.ledger, current, outdated, image.commits, dict(image.shelves))

    def _shelved(self):
        return {log for section in self.cache.shelves.values() for shelf in section for log in shelf.logs()}

    def head(self, log):
        return self.cache.heads[log]

    def write(self, batch: Batch):
        stamp = self.random.getrandbits(64)
        self.cache.apply(batch, stamp)
        self._unsynced.append((batch, stamp))

    def sync(self):
        self.syncs += 1
        self._flush(len(self._unsynced))

    def witness(self):
        if self._has_witness:
            self._witness = self.cache.stamps[-1]

    def lose_power(self, tear=False):
        """Some unsynced commits may have reached the disk. With `tear`, the last has a torn record."""
        landed = self._unsynced[: self.random.randint(tear, max(tear, len(self._unsynced)))]
        self._flush(len(landed))
        self.swap(self.platter)
        self._witness = None
        if tear and landed and (puts := [c for c in landed[-1][0].changes if isinstance(c, Put)]):
            self.damage(puts[-1].log, puts[-1].record.index)

    def damage(self, log, index):
        for image in (self.cache, self.platter):
            if row := image.records.get(log, {}).get(index):
                image.records[log][index] = (row[0], False)

    def damaged(self):
        return [(log, i) for log, rows in self.cache.records.items() for i, r in rows.items() if not r[1]]

    def record(self, log, index):
        return self.cache.record(log, index)

    def as_written(self, log, index):
        """For checkers, who may see through damage."""
        row = self.cache.records.get(log, {}).get(index)
        return row and row[0]

    def find(self, log, kind, from_mark, up_to_index):
        rows = self.cache.records.get(log, {}).items()
        return iter(
            sorted(i for i, (r, _) in rows if r.kind == kind and r.mark >= from_mark and i <= up_to_index)
        )

    def find_last(self, log, kind, up_to_index):
        index = max(self.find(log, kind, -(1 << 63), up_to_index), default=None)
        return index and (index, self.as_written(log, index).mark)

    def _flush(self, count):
        for batch, stamp in self._unsynced[:count]:
            self.platter.apply(batch, stamp)
            puts = (change for change in batch.changes if isinstance(change, Put))
            self.ever_synced.update((put.log, put.record.epoch, put.record.index) for put in puts)
        del self._unsynced[:count]
