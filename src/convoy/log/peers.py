"""Which brokers are alive. It is judged for each peer, never for each log, so an idle log costs nothing."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from enum import Enum, auto

from convoy.log.messages import Envelope, Message, payload_bytes
from convoy.log.model import Ledger

HEARTBEAT_S = 0.25
SILENCE_S = 1.5
CLOSED_SILENCE_S = 0.3
ENVELOPE_BYTES = 4 << 20


class Arrival(Enum):
    """How an envelope fits those before it."""

    NEXT = auto()
    LATE = auto()
    AFTER_LOSS = auto()
    AFTER_RESTART = auto()


@dataclass(slots=True)
class _Peer:
    boot: int = 0
    received: int = 0
    sent: int = 0
    heard_until_s: float = 0.0
    hears_us: bool = False
    told_hears: bool = False
    heartbeat_at_s: float = 0.0


class Peers:
    """Heartbeats and envelopes. A peer is alive while each of us hears the other."""

    def __init__(self, name: str, boot: int, ledger: Ledger, send: Callable[[str, Envelope], None]) -> None:
        self.alive = {name}
        self.mute = False  # our disk does not work, so we pass for dead
        self._name = name
        self._boot = boot
        self._ledger = ledger
        self._send = send
        self._peers: dict[str, _Peer] = {}
        # One that is left out and comes back must go on from its serials, or its envelopes look late.
        self._ever: defaultdict[str, _Peer] = defaultdict(_Peer)

    @property
    def names(self) -> list[str]:
        return [name for name in self._peers if name not in self._ledger.written_off]

    def set_names(self, names: Iterable[str]) -> None:
        self._peers = {name: self._ever[name] for name in sorted(names) if name != self._name}

    def heard(self, name: str, envelope: Envelope, now_s: float) -> Arrival:
        peer = self._peers[name] = self._ever[name]
        if envelope.boot != peer.boot:
            arrival = Arrival.AFTER_RESTART
        elif envelope.serial <= peer.received:
            return Arrival.LATE
        else:
            arrival = Arrival.NEXT if envelope.serial == peer.received + 1 else Arrival.AFTER_LOSS
        peer.boot, peer.received, peer.hears_us = envelope.boot, envelope.serial, envelope.hears
        peer.heard_until_s = now_s + SILENCE_S
        return arrival

    def closed(self, name: str, now_s: float) -> None:
        if peer := self._peers.get(name):
            peer.heard_until_s = min(peer.heard_until_s, now_s + CLOSED_SILENCE_S)

    def judge(self, now_s: float) -> bool:
        """Brings `alive` up to date, and says whether it changed."""
        alive = set()
        if not self.mute:
            alive = {name for name, p in self._peers.items() if p.hears_us and now_s < p.heard_until_s}
            alive.difference_update(self._ledger.written_off)
            alive.add(self._name)
        changed, self.alive = alive != self.alive, alive
        return changed

    def post(self, messages: list[tuple[str, Message]], now_s: float) -> None:
        """Sends the messages in as few envelopes as their size allows, and any heartbeats that are due."""
        by_peer: dict[str, list[Message]] = {}
        for name, message in messages:
            by_peer.setdefault(name, []).append(message)
        for name, peer in self._peers.items():
            hears = not self.mute and now_s < peer.heard_until_s
            due = name in by_peer or now_s >= peer.heartbeat_at_s or hears != peer.told_hears
            if not due or name in self._ledger.written_off:
                continue
            peer.heartbeat_at_s, peer.told_hears = now_s + HEARTBEAT_S, hears
            for part in _split(by_peer.get(name, [])):
                peer.sent += 1
                lives, written_off = self._ledger.lives, self._ledger.written_off
                self._send(name, Envelope(self._boot, peer.sent, hears, lives, written_off, part))


def _split(messages: list[Message]) -> list[list[Message]]:
    parts: list[list[Message]] = [[]]
    size_bytes = 0
    for message in messages:
        more_bytes = payload_bytes(message)
        if size_bytes and size_bytes + more_bytes > ENVELOPE_BYTES:
            parts.append([])
            size_bytes = 0
        parts[-1].append(message)
        size_bytes += more_bytes
    return parts
