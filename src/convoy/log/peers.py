"""Which brokers are alive. It is judged for each peer, never for each log, so an idle log costs nothing."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from enum import Enum, auto

from convoy.log.claims import Claims
from convoy.log.messages import Envelope, Message, payload_bytes
from convoy.log.model import Ledger, Origin

HEARTBEAT_S = 0.15
REST_S = 1.0  # between the heartbeats to a broker that has no unfinished log with us
RESTS_FROM_PEERS = 10  # fewer cost too little for it to matter
_NEEDED_S = 3.0  # after the last reason
LEAST_SILENCE_S, MOST_SILENCE_S = 0.8, 3.0
CLOSED_SILENCE_S = 0.3
ENVELOPE_BYTES = 4 << 20
_PATIENCE = 2.0  # times the longest recent gap
_HALF_LIFE_S = 20.0  # of the memory of a gap
_FIRST_GAP_S = 0.75  # assumed at our start


class Arrival(Enum):
    """How an envelope fits those before it."""

    NEXT = auto()
    LATE = auto()
    AFTER_LOSS = auto()
    AFTER_RESTART = auto()


@dataclass(slots=True)
class _Gaps:
    """The longest that a broker has lately gone without a sign of life, and still been there."""

    _gap_s: float = _FIRST_GAP_S
    _at_s: float = 0.0

    def _longest_s(self, now_s: float) -> float:
        return self._gap_s * math.exp2((self._at_s - now_s) / _HALF_LIFE_S)

    def silence_s(self, now_s: float) -> float:
        return min(max(_PATIENCE * self._longest_s(now_s), LEAST_SILENCE_S), MOST_SILENCE_S)

    def note(self, gap_s: float, now_s: float) -> None:
        """A gap beyond the limit may have been an outage, and not load. So it at most doubles the limit."""
        if self._longest_s(now_s) < gap_s < MOST_SILENCE_S:
            self._gap_s, self._at_s = min(gap_s, self.silence_s(now_s)), now_s


@dataclass(slots=True)
class _Peer:
    """The envelopes exchanged with one peer, and how long it counts as heard."""

    boot: int = 0
    received: int = 0
    sent: int = 0
    heard_at_s: float = 0.0
    heard_until_s: float = 0.0
    gaps: _Gaps = field(default_factory=_Gaps)
    hears_us: bool = False
    full: bool = False
    slow: bool = False
    needed_until_s: float = 0.0
    needs_us: bool = True
    rests: bool = False
    told: tuple[bool, ...] = ()  # that we hear it, are full, need it, and rest
    heartbeat_at_s: float = 0.0
    claimed: tuple[int, int] = (0, 0)  # its newest life, and the most commits that it has claimed in that
    suspected: tuple[str, ...] = ()
    told_commits: int = 0  # the most that we have claimed to it since our start


class Peers:
    """Heartbeats and envelopes. A peer is alive while each of us hears the other.

    How long it may be silent follows the load: brokers that have lately been slow are given longer.
    """

    def __init__(
        self, name: str, boot: int, ledger: Ledger, send: Callable[[str, Envelope], None], commits: int = 0
    ) -> None:
        self.boot = boot
        self._commits = self._claimable = self._commits_at_start = commits
        self.claims = Claims(name, ledger)
        self.stored_life = 0  # our newest that is known to be on disk
        self.alive = {name}
        self.roomy = {name}  # of those, the ones that serve runs' logs as well as the directory
        self.listed = frozenset[str]()  # the cluster's brokers, without those that only speak to us
        self.mute = False  # our disk does not work, so we pass for dead
        self.full = False  # it has room for the directory only, so for all other logs we pass for dead
        self.slow = False  # it has lately been slow
        self.forgetful = True  # until our disk says otherwise, since a restart would find only that
        self.forgotten: tuple[str, ...] = ()  # why we take part in no log, in words for an operator
        self.unfound: tuple[str, ...] = ()  # likewise, the saved records that we have found on no broker
        self._own_gaps = _Gaps()
        self._alone_s = 0.0  # when we last heard none of several peers, which says nothing about any one
        self._name = name
        self._ledger = ledger
        self._send = send
        self._peers: dict[str, _Peer] = {}
        self._stirred: set[str] = set()  # the peers that were heard or needed since the last `post`
        self._posted_as: object = None  # our own state, when that last looked at all peers
        # One that is left out and comes back must go on from its serials, or its envelopes look late.
        self._ever: defaultdict[str, _Peer] = defaultdict(_Peer)

    @property
    def names(self) -> list[str]:
        return list(self._peers)

    def suspected_by(self, name: str) -> tuple[str, ...]:
        return self._peers[name].suspected if name in self.alive and name in self._peers else ()

    def set_names(self, names: Iterable[str]) -> None:
        self.listed = frozenset(names)
        self._peers = {name: self._ever[name] for name in sorted(self.listed) if name != self._name}
        self._posted_as = None

    def note_commit(self, is_claimed: bool) -> None:
        """One that only stored the others' claims is not claimed, or storing claims would never end."""
        self._commits += 1
        if is_claimed:
            self._claimable = self._commits

    def shows_rollback(self, name: str, envelope: Envelope) -> bool:
        """Whether a peer has heard of commits that we know nothing of.

        A machine that is restored with its memory has a witness for its old disk, or does not even restart.
        One that is restored without has begun a new life, so only the claims of its earlier ones show it.
        """
        if self.claims.show_old_disk(envelope.claims):
            return True
        same_life = envelope.lives.get(self._name) == self._ledger.lives[self._name]
        return same_life and envelope.your_commits > max(
            self._ever[name].told_commits, self._commits_at_start
        )

    def heard(self, name: str, envelope: Envelope, now_s: float) -> Arrival:
        peer = self._peers[name] = self._ever[name]
        self._stirred.add(name)
        if envelope.boot != peer.boot:
            arrival = Arrival.AFTER_RESTART
        elif envelope.serial <= peer.received:
            return Arrival.LATE
        else:
            arrival = Arrival.NEXT if envelope.serial == peer.received + 1 else Arrival.AFTER_LOSS
        if arrival is not Arrival.AFTER_RESTART and peer.heard_at_s > self._alone_s and not peer.rests:
            peer.gaps.note(now_s - peer.heard_at_s, now_s)
        peer.boot, peer.received = envelope.boot, envelope.serial
        peer.hears_us, peer.full, peer.slow = envelope.hears, envelope.full, envelope.slow
        peer.suspected, peer.needs_us, peer.rests = envelope.suspected, envelope.needs, envelope.rests
        peer.claimed = max(peer.claimed, (envelope.lives[name], envelope.commits))
        self._prolong(peer, now_s)
        return arrival

    def arriving(self, name: str, now_s: float) -> None:
        if (peer := self._peers.get(name)) and now_s < peer.heard_until_s:
            self._prolong(peer, now_s)

    def _prolong(self, peer: _Peer, now_s: float) -> None:
        peer.heard_at_s = now_s
        rest_s = REST_S if peer.rests and now_s >= peer.needed_until_s else 0.0
        peer.heard_until_s = now_s + self._silence_s(peer, now_s) + rest_s

    def _silence_s(self, peer: _Peer, now_s: float) -> float:
        return max(peer.gaps.silence_s(now_s), self._own_gaps.silence_s(now_s))

    @property
    def may_rest(self) -> bool:
        return len(self._peers) >= RESTS_FROM_PEERS and not self.mute

    def need(self, names: Iterable[str], now_s: float) -> None:
        """Their silence counts from now on. Repeat it every second for as long as that holds."""
        for name in self._peers.keys() & names:
            peer = self._peers[name]
            self._stirred.add(name)
            if peer.rests and now_s >= peer.needed_until_s:
                peer.heard_until_s = min(peer.heard_until_s, now_s + self._silence_s(peer, now_s))
            peer.needed_until_s = now_s + _NEEDED_S

    def ticked(self, gap_s: float, now_s: float) -> None:
        """Load that holds us up is likely to hold up the others. A pause of ours is not."""
        if gap_s < self._own_gaps.silence_s(now_s):
            self._own_gaps.note(gap_s, now_s)
        if len(self._peers) > 1 and all(now_s >= peer.heard_until_s for peer in self._peers.values()):
            self._alone_s = now_s

    def closed(self, name: str, now_s: float) -> None:
        if peer := self._peers.get(name):
            peer.heard_until_s = min(peer.heard_until_s, now_s + CLOSED_SILENCE_S)

    def judge(self, now_s: float) -> bool:
        """Brings `alive` and `roomy` up to date, and says whether they changed."""
        alive = set()
        if not self.mute:
            alive = {name for name, p in self._peers.items() if p.hears_us and now_s < p.heard_until_s}
            alive.add(self._name)
        roomy = set() if self.full else alive.difference(name for name, p in self._peers.items() if p.full)
        changed = (alive, roomy) != (self.alive, self.roomy)
        self.alive, self.roomy = alive, roomy
        return changed

    def can_spare_us(self) -> bool:
        """Whether the others whose disks work well are most of the brokers."""
        able = [name for name in self.names if name in self.roomy and not self._peers[name].slow]
        return 2 * len(able) > len(self.names) + 1

    def post(self, messages: list[tuple[str, Message]], origin: Origin, now_s: float) -> None:
        """Sends the messages in as few envelopes as their size allows, and any heartbeats that are due."""
        ledger, claims = self._ledger, self.claims.to_pass_on(now_s)
        by_peer: dict[str, list[Message]] = {}
        for name, message in messages:
            by_peer.setdefault(name, []).append(message)
        self.need(by_peer, now_s)
        may_rest = self.may_rest
        for name in self._take_changed(now_s):
            peer = self._peers[name]
            hears = not self.mute and now_s < peer.heard_until_s
            needs = not (may_rest and hears) or now_s < peer.needed_until_s
            # A peer that rests although we need it may have missed that envelope.
            rests = may_rest and hears and peer.hears_us and not (peer.needs_us or (needs and peer.rests))
            news = hears, self.full, needs, rests
            due = name in by_peer or now_s >= peer.heartbeat_at_s or news != peer.told
            if not due:
                continue
            peer.heartbeat_at_s, peer.told = now_s + (REST_S if rests else HEARTBEAT_S), news
            # Or new commits could make up for lost ones before this peer has spoken. And those that were
            # read at the start are synced only with the next.
            if hears and self._claimable > self._commits_at_start:
                peer.told_commits = self._claimable
            told = peer.told_commits if self.stored_life == ledger.lives[self._name] else 0
            life, commits = peer.claimed
            for part in _split(by_peer.get(name, [])):
                peer.sent += 1
                envelope = Envelope(
                    self.boot, peer.sent, hears, ledger.lives, part, self.full, self.forgetful, ledger.losses,
                    told, commits if life == ledger.lives.get(name) else 0, self.slow, claims, origin,
                    self.forgotten + self.unfound, needs, rests,
                )  # fmt: skip
                self._send(name, envelope)

    def _take_changed(self, now_s: float) -> Iterable[str]:
        """The peers to which an envelope may have fallen due. Between two ticks, these are few."""
        stirred, self._stirred = self._stirred, set()
        before, self._posted_as = self._posted_as, (now_s, self.mute, self.full)
        return sorted(stirred) if self._posted_as == before else self._peers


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
