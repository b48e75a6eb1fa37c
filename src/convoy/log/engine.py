"""The log's inputs and outputs: envelopes, the clock and the disk. It routes each to the part it concerns."""

from collections import deque
from collections.abc import Callable, Iterable
from random import Random
from typing import Any

from msgspec import msgpack

from convoy.log import follow, overridden
from convoy.log import messages as m
from convoy.log.confirm import Confirmations
from convoy.log.election import Elections
from convoy.log.losses import Losses
from convoy.log.merge import Merge
from convoy.log.model import DIRECTORY, Batch, Head, Ledger, Origin, Put, Reader, Stored
from convoy.log.outbox import Outbox
from convoy.log.peers import Arrival, Peers
from convoy.log.repair import Repairs
from convoy.log.replica import Replica
from convoy.log.replication import Replication
from convoy.log.scrub import Scrub
from convoy.log.shelves import Replicas
from convoy.log.state import Events, LogState

TICK_S = 0.05
LONGEST_TICK_S = 0.15  # time in which we did not listen is not held against a peer
HUNG_DISK_S = 10.0
LONE_HUNG_DISK_S = 3.0  # if it was quick until now, and the others' still are
_SLOW_DISK_S, _SLOW_MEMORY_S = 1.0, 60.0
_TIMED_COMMITS = 5
_STORE_CLAIMS_S = 1.0
_NEEDS_S = 0.5
_SHELVE_S = 0.5


class Engine:
    """One broker's share of every log. It does no I/O and reads no clock.

    Its shell calls `tick` every TICK_S. Soon after `wake` is called, the shell calls `flush` and then
    `take_batch`. It makes any batch durable, at its leisure, and then calls `written`.
    `seed` must differ at every start.
    """

    def __init__(
        self,
        name: str,
        stored: Stored,
        reader: Reader,
        send: Callable[[str, m.Envelope], None],
        events: Events,
        wake: Callable[[], None],
        seed: int,
    ) -> None:
        random = Random(seed)
        ledger = msgpack.decode(stored.ledger, type=Ledger) if stored.ledger else Ledger()
        if stored.ledger:
            ledger.past = max(ledger.past, overridden.past_of(stored.ledger))
        peers = Peers(name, random.getrandbits(62) + 1, ledger, send, stored.commits)
        outbox = Outbox(wake)
        replicas = Replicas(dict(stored.shelves), reader, outbox)
        self._state = state = LogState(name, ledger, reader, outbox, peers, events, random, replicas)
        self._merge = Merge(state, self._adopt)
        self._repairs = Repairs(state)
        self._replication = Replication(state, self._repairs, self._merge)
        self._elections = Elections(state, self._merge, self._replication)
        self._confirmations = Confirmations(state)
        self._losses = Losses(state, self._elections, self._replication)
        self._scrub = Scrub(state, self._repairs)
        self._halted = False
        self._ticked_at_s: float | None = None
        self._writing_since_s = self._store_claims_at_s = self._needs_at_s = self._shelve_at_s = 0.0
        self._slow_at_s = float("-inf")  # when a write was last seen to be slow
        self._was_slow = False  # as the present write began
        self._commits_s = deque([0.0] * _TIMED_COMMITS, _TIMED_COMMITS)
        if not (stored.current and name in ledger.lives):  # it may not be the disk that it last wrote
            ledger.unvouched = True
            ledger.forgetful |= stored.outdated or name not in ledger.lives
            if stored.outdated:
                self._merge.note_veteran(name, 0)
            peers.claims.doubt_disk(stored.commits)
            self._merge.begin_life(ledger.lives.get(name, 0))
        else:
            self._merge.has_voice = not ledger.forgetful
        if ledger.forgetful:
            peers.claims.settle()
        # What we read may never have been synced. This write makes sure of it before anything is said.
        state.outbox.store_ledger(ledger)
        decoder = msgpack.Decoder(Head)
        shared: dict[Any, Any] = {}  # many logs have the same members, and need only one copy of their names
        for log, data in stored.heads.items():
            head = decoder.decode(data)
            head.involved = shared.setdefault(head.involved, head.involved)
            head.members = shared.setdefault(head.members, head.members)
            if head.deleted:
                state.deleted[log] = head.involved
            else:
                self._elections.review(replicas.add(log, head))

    def set_peers(self, names: Iterable[str], removed: Iterable[str] = ()) -> None:
        """Names the cluster's brokers. One that is left out but speaks to us is added again."""
        self._state.peers.set_names(names)
        self._state.removed = self._state.removed.union(removed)
        self._review_all()

    @property
    def origin(self) -> Origin:
        directory = self._state.replicas.get(DIRECTORY)
        founding = directory.position_at(min(directory.head.saved, 1))[0] if directory else 0
        return Origin(founding, self._state.ledger.past)

    def await_caller(self) -> None:
        """A broker that this one does not know may be about to dial, and hold later copies."""
        self._merge.await_caller()

    def awaits_caller(self) -> bool:
        """Meanwhile this broker neither stands for election nor searches for lost records."""
        return self._merge.awaits_caller()

    def peer_closed(self, peer: str) -> None:
        """A hint that the peer has died, which shortens the wait for its next heartbeat."""
        self._state.peers.closed(peer, self._state.now_s)

    def peer_needed(self, peer: str) -> None:
        """For the next seconds, its silence is noticed as soon as on a link that never rests."""
        self._state.peers.need([peer], self._state.now_s)

    def peer_arriving(self, peer: str) -> None:
        """Part of a large envelope has come, and the peer's heartbeats wait behind the rest."""
        self._state.peers.arriving(peer, self._state.now_s)

    def set_full(self, full: bool) -> None:
        """A broker whose disk is nearly full serves the directory only, so that runs can still be deleted."""
        if full != self._state.peers.full:
            self._state.peers.full = full
            self._review_all()

    def receive(self, peer: str, envelope: m.Envelope) -> None:
        state, ledger = self._state, self._state.ledger
        if peer == state.name or state.peers.mute or self.origin.is_foreign(envelope.origin):
            return
        if envelope.origin.past > ledger.past:  # its disk is new to a cluster that was overridden
            ledger.past = envelope.origin.past
            state.outbox.store_ledger(ledger)
        if envelope.lives != ledger.lives:
            for name in self._merge.learn(envelope.lives):
                self._void(name)
            if envelope.lives.get(peer) != ledger.lives.get(peer):
                return
        if state.peers.shows_rollback(peer, envelope):
            state.peers.claims.settle()
            ledger.forgetful = True
            self._merge.note_veteran(state.name, 0)
            self._merge.begin_life(ledger.lives[state.name])
            self._void(state.name)
        arrival = state.peers.heard(peer, envelope, state.now_s)
        state.peers.claims.learn(peer, envelope.claims)
        state.peers.claims.note(peer, envelope.lives[peer], envelope.commits)
        if arrival is Arrival.LATE:
            return
        if not envelope.forgetful:
            self._merge.note_veteran(peer, ledger.lives[peer])
        for evidence in envelope.losses:
            state.note_loss(evidence)
        if arrival is not Arrival.NEXT:
            self._doubt(peer, restarted=arrival is Arrival.AFTER_RESTART)
        roomy = envelope.hears and not (envelope.full or state.peers.full)
        if (envelope.hears, roomy) != (peer in state.peers.alive, peer in state.peers.roomy):
            self._review_all()
        if envelope.messages:
            state.peers.need([peer], state.now_s)
        for message in envelope.messages:
            self._handle(peer, message)

    def tick(self, now_s: float) -> None:
        state = self._state
        if self._ticked_at_s is not None:
            state.now_s += min(now_s - self._ticked_at_s, LONGEST_TICK_S)
            state.peers.ticked(now_s - self._ticked_at_s, state.now_s)
        self._ticked_at_s = now_s
        self._judge_disk()
        self._note_needed_peers()
        if state.peers.judge(state.now_s):
            self._review_all()
        self._confirmations.poll()
        if not state.peers.mute:
            self._store_claims()
            self._shelve()
            self._merge.poll()
            for part in (self._elections, self._replication, self._repairs, self._losses, self._scrub):
                if not (state.is_halted or (part is self._losses and not self._can_tell_losses())):
                    part.poll()
        state.outbox.wake()

    def _can_tell_losses(self) -> bool:
        """Not while this broker's real disk may come back, or one that it does not know may dial."""
        return not (self._merge.is_provisional or self._merge.awaits_caller())

    def _note_needed_peers(self) -> None:
        state = self._state
        if state.peers.may_rest and state.now_s >= self._needs_at_s:
            self._needs_at_s = state.now_s + _NEEDS_S
            # One that only follows the directory needs its master while it waits for an answer, and no more.
            groups = {
                replica.head.involved
                for replica in state.active.values()
                if replica.log != DIRECTORY or replica.master is None or state.name in replica.head.involved
            }
            state.peers.need({name for group in groups for name in group}, state.now_s)

    def _store_claims(self) -> None:
        state = self._state
        if state.peers.claims.has_news and state.now_s >= self._store_claims_at_s:
            state.peers.claims.has_news, self._store_claims_at_s = False, state.now_s + _STORE_CLAIMS_S
            state.outbox.store_claims(state.ledger)

    def _shelve(self) -> None:
        state = self._state
        if state.now_s >= self._shelve_at_s:
            self._shelve_at_s = state.now_s + _SHELVE_S
            state.replicas.shelve(state.active.__contains__)

    def commit_times_s(self) -> list[float]:
        """How long the latest commits took, to within a tick, and how long the present one has taken."""
        state = self._state
        return [*self._commits_s, *[state.now_s - self._writing_since_s] * bool(state.outbox.writing)]

    def _judge_disk(self) -> None:
        """A disk that is always slow gets the longer limit, as a log may be unable to do without it."""
        state, peers = self._state, self._state.peers
        writing_s = state.now_s - self._writing_since_s if state.outbox.writing else 0.0
        if writing_s > _SLOW_DISK_S:
            self._slow_at_s = state.now_s
        peers.slow = state.now_s < self._slow_at_s + _SLOW_MEMORY_S
        alone = writing_s > LONE_HUNG_DISK_S and not self._was_slow and peers.can_spare_us()
        if alone or writing_s > HUNG_DISK_S:
            peers.mute = True

    def flush(self) -> None:
        """Fires the events that are due, and sends what may be sent."""
        state = self._state
        if self._halted != state.is_halted:
            self._halted = not self._halted
            self._review_all()
        for replica in self._replication.drain():
            self._elections.review(replica)
        while state.notices:
            state.notices.popleft()()
        if state.outbox.ledger_is_on_disk:
            state.peers.forgetful = state.ledger.forgetful
            state.peers.stored_life = state.ledger.lives[state.name]
        state.peers.post(state.outbox.take_messages(), self.origin, state.now_s)

    def take_batch(self) -> Batch | None:
        """All changes since the last batch, unless that is still being written.

        Rows alone get one commit a tick, as a busy broker would otherwise make one for each record.
        """
        if self._state.outbox.can_wait and self._writing_since_s == self._state.now_s:
            return None
        # On a slow disk, a commit for claims would hold up the next vote until its election is over.
        batch = self._state.outbox.take_batch(not self._state.peers.slow, not self._merge.has_voice)
        if batch is not None:
            self._writing_since_s, self._was_slow = self._state.now_s, self._state.peers.slow
        return batch

    def write_failed(self) -> None:
        """The shell will try the batch again. Until it is written, this broker passes for dead."""
        self._state.peers.mute = True
        # If the write was the shell's own, a batch is due.
        self._state.outbox.store_ledger(self._state.ledger)
        self._review_all()

    def own_batch(self) -> Batch:
        """An empty one, for a commit that the shell makes for itself. Call `note_own_commit` afterwards."""
        return Batch([], {}, None, is_provisional=not self._merge.has_voice)

    def note_own_commit(self) -> None:
        """The shell has made one for itself. Were it not claimed, the loss of as many would not show."""
        self._state.peers.note_commit(is_claimed=self._merge.has_voice)

    def written(self) -> None:
        state = self._state
        batch = state.outbox.written()
        self._commits_s.append(state.now_s - self._writing_since_s)
        state.peers.note_commit(is_claimed=not (state.outbox.writes_only_claims or batch.is_provisional))
        for change in batch.changes:
            replica = state.replicas.get(change.log)
            if replica and isinstance(change, Put):
                replica.wrote(change.record)
        for log in batch.heads:
            if replica := state.replicas.get(log):
                state.mark_saved(replica, 0)
                self._advance(replica)
        if state.peers.mute:
            state.peers.mute = False
            self._review_all()

    def delete(self, log: str) -> None:
        """Removes a log from this broker for good. Peers that still speak of it are told to do the same."""
        if self._state.replicas.get(log) or not self._state.is_deleted(log):
            replica = self._state.replica(log)
            self._replication.step_down(replica)
            replica.head = Head(involved=replica.head.involved, deleted=True)
            replica.give_up(1)
            self._elections.review(replica)
            del self._state.replicas.awake[log]
            self._state.deleted[log] = replica.head.involved

    def _handle(self, peer: str, message: m.Message) -> None:
        match message:
            case m.Ask():
                self._merge.on_ask(peer, message)
            case m.Answer():
                if self._merge.on_answer(peer, message):
                    self._review_all()
            case m.Page():
                self._merge.on_page(peer, message)
            case m.Inquire():
                self._merge.on_inquire(peer, message)
            case m.Ready():
                self._merge.on_ready(peer, message)
                for wishing in [each for each in self._state.active.values() if each.wished_members]:
                    self._advance(wishing)
            case m.Confirm():
                self._confirmations.on_confirm(peer, message)
            case m.Confirmed():
                self._confirmations.on_confirmed(peer, message)
            case m.Gone():
                self.delete(message.log)
            case _ if self._state.is_deleted(message.log):
                self._state.outbox.send(peer, m.Gone(message.log))
            case m.Search() if self._merge.is_provisional:
                pass  # its real disk may have the record
            case m.Search():
                self._losses.on_search(peer, message)
            case m.NotFound():
                self._losses.on_not_found(peer, message)
            case _ if self._state.is_halted or (self._state.peers.full and message.log != DIRECTORY):
                pass
            case _:
                if isinstance(message, m.Append | m.Canvass):
                    if not self._merge.recovered(message.members):
                        return
                    self._state.replica(message.log).involve(message.members.everyone)
                if replica := self._state.replicas.get(message.log):
                    self._handle_for(peer, replica, message)
                    self._elections.review(replica)

    def _handle_for(self, peer: str, replica: Replica, message: m.AboutLog) -> None:
        match message:
            case m.Append():
                follow.on_append(self._state, self._elections, peer, replica, message)
            case m.Ack():
                self._elections.promise(replica, message.epoch)
                self._replication.on_ack(peer, replica, message)
            case m.Canvass():
                self._elections.on_canvass(peer, replica, message)
            case m.Vote():
                self._elections.on_vote(peer, replica, message)
            case m.Resign():
                self._elections.on_resign(peer, replica, message)
            case m.Seek():
                self._elections.on_seek(peer, replica)
            case m.Retire():
                follow.on_retire(replica, message)
            case m.Fetch():
                self._repairs.on_fetch(peer, replica, message)
            case m.Mend():
                self._repairs.on_mend(replica, message)

    def _advance(self, replica: Replica) -> None:
        if replica.lead:
            self._replication.advance(replica)
            self._elections.review(replica)

    def _adopt(self, summary: m.Summary) -> None:
        if not self._state.is_deleted(summary.log):
            follow.adopt(self._elections, self._state.replica(summary.log), summary)
            if summary.deleted:
                self.delete(summary.log)

    def _void(self, name: str) -> None:
        """Nothing that a broker said in an earlier life counts any longer."""
        if name == self._state.name:  # our envelopes' serials may have been rolled back too
            self._state.peers.boot = self._state.ledger.lives[name]
        for replica in list(self._state.active.values()):
            if name == self._state.name:
                self._replication.step_down(replica)
                replica.ballot = None
            elif replica.master == name:
                replica.master = None
            elif replica.ballot:
                replica.ballot.votes.pop(name, None)
            else:
                self._replication.forget(replica, name)
            self._elections.review(replica)

    def _doubt(self, peer: str, restarted: bool) -> None:
        for replica in list(self._state.active.values()):
            if replica.master != peer:
                if restarted:
                    self._replication.remind(replica, peer)
            elif restarted:
                replica.master = None
                self._elections.review(replica)
            else:
                self._elections.doubt(replica)

    def _review_all(self) -> None:
        state = self._state
        state.peers.judge(state.now_s)
        for replica in list(state.active.values()):
            if replica.lead:
                self._replication.review(replica)
            elif replica.master is not None and replica.master not in state.present(replica):
                self._elections.mourn(replica)
            self._elections.review(replica)
            self._elections.hurry(replica)
        state.outbox.wake()
