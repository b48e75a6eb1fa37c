"""The master's side of a log: sending records, counting copies, and changing members."""

from collections import Counter
from collections.abc import Iterator
from functools import partial

from msgspec import msgpack

from convoy.log.merge import Merge
from convoy.log.messages import Ack, Append, Resign
from convoy.log.model import DIRECTORY, Members, OwnKind, Record
from convoy.log.repair import Repairs
from convoy.log.replica import Lead, Progress, Replica
from convoy.log.state import LogState

PROBE_AGAIN_S = 0.5
HAND_OVER_S = 1.0
APPEND_BYTES = 2 << 20
APPEND_RECORDS = 512
PEER_WINDOW_BYTES = 8 << 20
TOTAL_WINDOW_BYTES = 128 << 20


class Replication:
    """All the logs that this broker leads. A slow peer is sent a window of bytes; the rest waits on disk."""

    def __init__(self, state: LogState, repairs: Repairs, merge: Merge) -> None:
        self._state = state
        self._repairs = repairs
        self._merge = merge
        self._serial = 0
        self._probe_at_s: dict[tuple[Replica, str], float] = {}
        self._flight_bytes: Counter[str] = Counter()
        self._queued: dict[str, dict[Replica, None]] = {}

    def take_over(self, replica: Replica, epoch: int, members: Members) -> None:
        replica.lead, replica.master = Lead(epoch, replica.head.length + 1), self._state.name
        self.append(replica, OwnKind.MEMBERS, 0, msgpack.encode(members))

    def append(self, replica: Replica, kind: int, mark: int, data: bytes) -> int:
        assert replica.lead
        record = Record(replica.head.length + 1, replica.lead.epoch, kind, mark, data)
        replica.append(record)
        index = replica.head.length
        if kind == OwnKind.MEMBERS:
            for peer in list(replica.lead.progress):
                self._release(replica, peer).counts = False
            self._choose_targets(replica, replica.lead)
        self._send_all(replica)
        return index

    def step_down(self, replica: Replica, successor: str | None = None) -> None:
        lead, state = replica.lead, self._state
        if lead is None:
            return
        for peer in lead.progress:
            self._release(replica, peer)
        replica.lead = replica.master = replica.wished_members = None
        if successor:
            replica.yields_until_s = state.now_s + HAND_OVER_S
        state.tell_involved(replica, Resign(replica.log, lead.epoch, successor))
        if lead.announced:
            state.notify(partial(state.events.deposed, replica.log))

    def review(self, replica: Replica) -> None:
        """Acts on a change among the peers."""
        assert replica.lead and replica.members
        if not self._state.majority(replica.members, self._state.present(replica)):
            self.step_down(replica)
            return
        if replica.lead.successor not in self._state.present(replica):
            replica.lead.successor = None
        self._choose_targets(replica, replica.lead)
        self.advance(replica)

    def forget(self, replica: Replica, peer: str) -> None:
        """Voids all that a peer has acknowledged, and asks it again."""
        if replica.lead and peer in replica.lead.progress:
            progress = self._release(replica, peer)
            progress.match, progress.saved, progress.counts = 0, 0, False
            self._send(replica, peer)

    def remind(self, replica: Replica, peer: str) -> None:
        """Shows a peer that doubts it that this broker is still the master."""
        if replica.lead and peer in replica.lead.progress and not replica.lead.progress[peer].awaited:
            self._post(replica, peer, [])

    def on_ack(self, peer: str, replica: Replica, ack: Ack) -> None:
        lead = replica.lead
        if lead is None or ack.epoch != lead.epoch or peer not in lead.progress:
            return
        if not 0 < lead.progress[peer].awaited <= ack.serial:
            return
        progress = self._release(replica, peer)
        progress.counts, progress.saved, progress.next = True, ack.saved, ack.index + 1
        progress.match = ack.index if ack.matched else min(progress.match, ack.index)
        self.advance(replica)

    def advance(self, replica: Replica) -> None:
        """Saves what a majority holds, and takes the next step that this allows."""
        lead, members, state = replica.lead, replica.members, self._state
        assert lead and members
        held = {peer: p.match for peer, p in lead.progress.items() if p.counts} | {
            state.name: replica.written
        }
        index = min(
            sorted((held.get(name, 0) for name in names), reverse=True)[len(names) // 2]
            for names in members.sets
        )
        # A record of an earlier epoch could still be overruled, however many hold it, until one of ours is.
        state.mark_saved(replica, index if index >= lead.opening else 0)
        lead.open |= replica.readable >= lead.opening
        if lead.open and not (lead.announced or state.rests_on_its_keeper(replica)):
            state.notify(partial(self._announce, replica, lead))
        if lead.open and replica.head.members[-1][0] <= replica.head.saved:
            self._next_step(replica, lead, members, held)
        self._send_all(replica)

    def obstacles(self, replica: Replica, wished: tuple[str, ...]) -> set[str]:
        """The brokers for which a change to these members must wait, as it would otherwise stall the log.

        It needs every newcomer, and a majority of each set, to be up and recovered for the new set.
        """
        state, members = self._state, replica.members
        assert members
        unready = self._merge.unready(wished)
        able = state.present(replica) - unready
        joint = Members(wished, members.now)
        needed = {state.name, *joint.newcomers}
        if needed <= able and state.majority(joint, able):
            return set()
        unable = set(joint.everyone) - able
        return unable - state.present(replica) or unable or set(wished)

    def poll(self) -> None:
        """Asks again where an Ack is overdue. Only the question is repeated, so that nothing piles up."""
        state = self._state
        for (replica, peer), at_s in list(self._probe_at_s.items()):
            if state.now_s >= at_s and peer in state.present(replica):
                self._post(replica, peer, [])

    def drain(self) -> Iterator[Replica]:
        """Serves and yields the logs that wait for room in a window, in the order in which they came."""
        for peer, queue in self._queued.items():
            while queue and self._has_room(peer):
                replica = next(iter(queue))
                del queue[replica]
                self._send(replica, peer, from_queue=True)
                yield replica

    def _announce(self, replica: Replica, lead: Lead) -> None:
        if replica.lead is lead and not lead.announced:
            lead.announced = True
            self._state.events.became_master(replica.log, lead.epoch)

    def _next_step(self, replica: Replica, lead: Lead, members: Members, held: dict[str, int]) -> None:
        state, head = self._state, replica.head
        if lead.retired_for != members and (retire := replica.retirement()):
            lead.retired_for = members
            state.tell_involved(replica, retire, but=members.now)
        wished = replica.wished_members if state.now_s < replica.wished_until_s else None
        if members.before:
            self._end_change(replica, members, held, wished or members.now)
        elif state.name not in members.now:
            self.step_down(replica, max(members.now, key=lambda name: held.get(name, 0)))
        elif wished and wished != members.now and not self.obstacles(replica, wished):
            self.append(replica, OwnKind.MEMBERS, 0, msgpack.encode(Members(wished, members.now)))
        elif lead.successor and held.get(lead.successor) == head.length:
            self.step_down(replica, lead.successor)
        elif head.end and head.rest < head.length:
            if all(held.get(name) == head.length for name in members.now):
                self.append(replica, OwnKind.REST, 0, b"")
        elif replica.resting and all(p.saved == head.length for p in lead.progress.values()):
            self.step_down(replica)

    def _end_change(
        self, replica: Replica, members: Members, held: dict[str, int], wished: tuple[str, ...]
    ) -> None:
        """Those that leave keep their copies until every newcomer has one, or is no longer wished for."""
        began = replica.head.members[-1][0]
        lacking = {name for name in members.newcomers if held.get(name, 0) < began}
        if not lacking:
            self.append(replica, OwnKind.MEMBERS, 0, msgpack.encode(Members(members.now)))
        elif not lacking.issubset(wished):
            self.append(replica, OwnKind.MEMBERS, 0, msgpack.encode(Members(members.before)))

    def _choose_targets(self, replica: Replica, lead: Lead) -> None:
        state = self._state
        assert replica.members
        targets = state.peers.names if replica.log == DIRECTORY else replica.members.everyone
        for peer in [peer for peer in lead.progress if peer not in targets]:
            self._release(replica, peer)
            del lead.progress[peer]
        for peer in targets:
            if peer != state.name and peer not in lead.progress:
                lead.progress[peer] = Progress(next=replica.head.length)

    def _send_all(self, replica: Replica) -> None:
        for peer in list(replica.lead.progress) if replica.lead else ():
            self._send(replica, peer)

    def _send(self, replica: Replica, peer: str, from_queue: bool = False) -> None:
        progress, head = replica.lead and replica.lead.progress.get(peer), replica.head
        if not progress or progress.awaited or peer not in self._state.present(replica):
            return
        if progress.next > head.length:
            if not progress.counts or progress.match < head.length or progress.saved < head.saved:
                self._post(replica, peer, [])
        elif not from_queue and (self._queued.get(peer) or not self._has_room(peer)):
            self._queued.setdefault(peer, {})[replica] = None
        elif (records := self._gather(replica, progress.next)) is not None:
            progress.flight_bytes = sum(len(record.data) for record in records)
            self._flight_bytes[peer] += progress.flight_bytes
            if records:
                self._post(replica, peer, records)
            else:
                self._probe_at_s[replica, peer] = self._state.now_s + PROBE_AGAIN_S

    def _gather(self, replica: Replica, first_index: int) -> list[Record] | None:
        """The next records to send, up to any damaged one. None if the damage cost us the mastership."""
        records: list[Record] = []
        size_bytes = 0
        for index in range(first_index, min(first_index + APPEND_RECORDS, replica.head.length + 1)):
            record = self._repairs.read(replica, index)
            if record is None and index > replica.head.saved:
                # Perhaps no peer has it. So give up the tail, as if the disk were old.
                replica.head.floor = max(replica.head.floor, replica.position)
                self._state.ledger.is_refilling = True
                self._state.outbox.store_ledger(self._state.ledger)
                self.step_down(replica)
                replica.cut(index)
                return None
            if record is None or (records and size_bytes + len(record.data) > APPEND_BYTES):
                break
            records.append(record)
            size_bytes += len(record.data)
        return records

    def _post(self, replica: Replica, peer: str, records: list[Record]) -> None:
        lead, members = replica.lead, replica.members
        assert lead and members
        progress = lead.progress[peer]
        self._serial += 1
        progress.awaited = progress.awaited or self._serial
        self._probe_at_s[replica, peer] = self._state.now_s + PROBE_AGAIN_S
        after = replica.position_at(progress.next - 1)
        message = Append(replica.log, lead.epoch, self._serial, members, after, records, replica.head.saved)
        self._state.outbox.send(peer, message)

    def _release(self, replica: Replica, peer: str) -> Progress:
        assert replica.lead
        progress = replica.lead.progress[peer]
        self._flight_bytes[peer] -= progress.flight_bytes
        progress.awaited = progress.flight_bytes = 0
        self._probe_at_s.pop((replica, peer), None)
        return progress

    def _has_room(self, peer: str) -> bool:
        peers = self._state.peers
        if peer not in peers.roomy:
            return True  # only the directory goes to it, and what runs' logs sent before will not be answered
        if self._flight_bytes[peer] >= PEER_WINDOW_BYTES:
            return False
        return self._flight_bytes.total() < TOTAL_WINDOW_BYTES or (
            sum(size for name, size in self._flight_bytes.items() if name in peers.roomy) < TOTAL_WINDOW_BYTES
        )
