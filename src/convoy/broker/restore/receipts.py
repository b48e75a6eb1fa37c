"""Giving hosts and clients receipts for what is saved, and checking those that they show."""

import hmac
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import Protocol

import msgspec
import xxhash

from convoy.broker.cluster.context import Cluster
from convoy.log.model import DIRECTORY, Position
from convoy.wire.messages.hosting import Message
from convoy.wire.messages.receipts import Receipt, Receipts, Saved
from convoy.wire.trust.identity import Credentials

_PURPOSE = b"convoy receipt\n"
_FOUNDING = "first record"  # in a log's place: the position of the directory's first record
_RUNS = 32  # on a receipt. A disk that is old lacks the newest records, so those are evidence enough.
_OTHER_RUNS = 4  # whichever suppliers they have, since theirs may be away when the brokers are restored
_UNMASKED_RUNS = 10_000

Withholds = Callable[[str], bool]  # whether this host must get no receipt just now


class Notary(Protocol):
    """Signs and sends receipts, and checks their signatures."""

    @property
    def to_host(self) -> Callable[[str, Message], None]: ...

    def sign(self, series: int, saved: bytes) -> Receipt: ...

    def is_genuine(self, receipt: Receipt) -> bool: ...


class ReceiptBook:
    """The newest saved positions. A supplier's receipts name the directory and its own runs only."""

    def __init__(
        self,
        cluster: Cluster,
        notary: Notary,
        hosts: Mapping[str, str],
        series: int,
        withholds: Withholds,
    ) -> None:
        """`hosts` stays up to date with those that have a link, and their suppliers."""
        self._cluster = cluster
        self._logs = cluster.logs
        self._notary = notary
        self._hosts = hosts
        self._series = series
        self._withholds = withholds
        self._directory: dict[str, Position] = {}
        self._digest = b""  # of that record
        self._digests: dict[Position, bytes] = {}  # of the directory's records that were just shown
        self._runs: defaultdict[str, dict[str, Position]] = defaultdict(dict)  # by supplier, the newest last
        self._newest: dict[str, Position] = {}  # of all runs, by `_mask`
        self._unmasked: dict[str, str] = {}  # the logs here, while receipts are being shown
        self._masks: dict[str, str] = {}  # kept, as 100,000 take half a second
        self._signed: dict[str | None, Receipt] = {}  # by supplier, while it is up to date. None: for clients
        self._sent: dict[str, Receipt] = {}  # by host
        self._believed: set[bytes] = set()  # just now; a supplier's hosts all show the same

    def note_run(self, run: str, suppliers: Iterable[str]) -> None:
        position = self._logs.saved_position(run)
        for supplier in suppliers:
            _keep_newest(self._runs[supplier], run, position, _RUNS)
        _keep_newest(self._newest, self._mask(run), position, _OTHER_RUNS)
        self._signed = {None: self._signed[None]} if None in self._signed else {}

    def note_directory(self) -> None:
        position = self._logs.saved_position(DIRECTORY)
        self._directory, self._digest = {DIRECTORY: position}, self._digest_of(position)
        self._signed.clear()

    def _digest_of(self, position: Position) -> bytes:
        """Empty if that record of the directory cannot be read here."""
        record = self._logs.saved_record(DIRECTORY, position)
        return xxhash.xxh3_64_digest(record.data) if record else b""

    def for_clients(self) -> Receipt | None:
        return self._receipt(None)

    def _receipt(self, supplier: str | None) -> Receipt | None:
        if supplier not in self._signed:
            positions = self._directory | (self._runs[supplier] | self._newest if supplier else {})
            if positions:
                founding = {_FOUNDING: (self._logs.origin.founding, 1)}
                saved = Saved(self._logs.past.overrides, positions | founding, self._digest)
                self._signed[supplier] = self._notary.sign(self._series, msgspec.msgpack.encode(saved))
        return self._signed.get(supplier)

    def send(self) -> None:
        """To each host that has not had its supplier's newest receipt."""
        sent, self._sent = self._sent, {}
        self._believed.clear()
        self._digests.clear()
        self._unmasked.clear()
        for host, supplier in self._hosts.items():
            if not self._withholds(host) and (receipt := self._receipt(supplier)):
                self._sent[host] = receipt
                if sent.get(host) is not receipt:
                    self._notary.to_host(host, receipt)

    def check(self, shown: Receipts, host: str = "") -> None:
        """A signature is checked only where a receipt has news, since every host shows many at once."""
        self._sent.pop(host, None)
        for receipt in (each for each in shown.kept if each.saved not in self._believed):
            with suppress(msgspec.DecodeError):
                saved = msgspec.msgpack.decode(receipt.saved, type=Saved)
                if not self._binds(saved):
                    continue
                shown_logs = [(self._unmask(name), at) for name, at in saved.positions.items()]
                news = {log: at for log, at in shown_logs if self._logs.lacks(log, at)}
                replaced = self._is_replaced(saved)
                if (news or replaced) and self._notary.is_genuine(receipt):
                    self._believed.add(receipt.saved)
                    for log, position in news.items():
                        self._logs.was_saved(log, position)
                    if replaced:
                        self._logs.was_replaced(DIRECTORY, saved.positions[DIRECTORY])

    def _binds(self, saved: Saved) -> bool:
        """Not if it is from before an earlier release's override, or from founders that began afresh.

        Such founders know no other brokers, so a cluster that has had others is the first.
        """
        directory, founding = self._cluster.directory, self._logs.origin.founding
        has_grown = bool(directory.removed or directory.brokers.keys() - directory.founders.keys())
        is_foreign = saved.positions.get(_FOUNDING, (founding,))[0] != founding
        return saved.overrides >= self._logs.past.overrides and not (is_foreign and has_grown)

    def _mask(self, run: str) -> str:
        """Stands for a run's id, and says nothing to a supplier, even one that can guess the id."""
        batch = self._cluster.directory.batches.get(run.rpartition("-")[0])
        key = (batch.secret or batch.key.encode() + batch.digest) if batch else b""  # none before 0.5.0
        return f"#{hmac.digest(key, run.encode(), 'sha256')[:8].hex()}"

    def _unmask(self, name: str) -> str:
        if name.startswith("#") and not self._unmasked:
            known, self._masks = self._masks, {}
            newest = self._newest_batches()
            for log in self._logs.names(lambda shelf: shelf.family in newest):
                if log in known or self._cluster.directory.fate(log) == "committed":
                    self._masks[log] = known.get(log) or self._mask(log)
                self._unmasked[self._masks.get(log) or self._mask(log)] = log
        return self._unmasked.get(name, name)

    def _newest_batches(self) -> set[str]:
        """Of ended runs, only theirs are unmasked. A restore loses records of runs that were under way."""
        found, runs = set(), 0
        for batch in reversed(self._cluster.directory.batches.values()):
            if (runs := runs + batch.runs) > _UNMASKED_RUNS:
                break
            found.add(batch.id)
        return found

    def _is_replaced(self, saved: Saved) -> bool:
        """Whether the directory has saved another record under the same epoch and index."""
        if not (saved.digest and (position := saved.positions.get(DIRECTORY))):
            return False
        if position not in self._digests:
            self._digests[position] = self._digest_of(position)
        return self._digests[position] not in (b"", saved.digest)


def _keep_newest(positions: dict[str, Position], log: str, position: Position, most: int) -> None:
    positions.pop(log, None)
    positions[log] = position
    if len(positions) > most:
        del positions[next(iter(positions))]


def sign(credentials: Credentials, series: int, saved: bytes) -> Receipt:
    return Receipt(series, saved, credentials.certificate.der, credentials.sign(_PURPOSE + saved))


def is_genuine(credentials: Credentials, receipt: Receipt) -> bool:
    """Whether a broker of the cluster of these credentials signed it."""
    return bool(credentials.signing_broker(receipt.certificate, receipt.signature, _PURPOSE + receipt.saved))
