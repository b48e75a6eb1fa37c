"""Choosing a master. A log holds an election only when it has reason to think that it has none."""

from hashlib import blake2b
from heapq import nsmallest

from convoy.log.merge import Merge
from convoy.log.messages import Canvass, Resign, Seek, Trust, Vote
from convoy.log.model import DIRECTORY, START, Members
from convoy.log.replica import Ballot, Replica
from convoy.log.replication import HAND_OVER_S, Replication
from convoy.log.state import LogState

HEAD_START_S = 0.6  # that each member has over the next in standing for election
FIRST_RETRY_S = 0.2
BALLOT_S = 1.0
LONGEST_RETRY_S = 3.0
CHORES_A_TICK = 25
_HOPEFUL_TRIES = 3
LONGEST_STRIDE = 1 << 14
_FIRST_STRIDE = 1 << 30  # of the directory, whose first epoch tells one founding from another


class Elections:
    """The candidate's and the voter's side, for all the logs of a broker."""

    def __init__(self, state: LogState, merge: Merge, replication: Replication) -> None:
        self._state = state
        self._merge = merge
        self._replication = replication
        self._due_s: dict[Replica, float] = {}

    def review(self, replica: Replica) -> None:
        """Sets or clears the timer, after anything that may have changed who the master is."""
        state = self._state
        if replica.master is not None:
            replica.wanted, replica.sought, replica.tries = False, False, 0
            if not replica.lead:
                replica.wished_members = None
        if replica.head.deleted or (replica.resting and not replica.wanted and not replica.lead):
            replica.master = replica.ballot = None
            state.active.pop(replica.log, None)
            self._due_s.pop(replica, None)
            state.replicas.note_resting(replica)
            return
        state.active[replica.log] = replica
        if replica.master is not None:
            replica.ballot = None
            self._due_s.pop(replica, None)
        elif replica not in self._due_s:
            self._due_s[replica] = self._stand_at_s(replica)

    def hurry(self, replica: Replica) -> None:
        """Starts the timer afresh, because an election that failed might now succeed."""
        replica.tries = 0
        if replica in self._due_s and (replica.ballot is None or replica.ballot.trial):
            self._due_s[replica] = min(self._due_s[replica], self._stand_at_s(replica))

    def doubt(self, replica: Replica) -> None:
        """Asks the master whether it still is one, since its resignation may have been lost."""
        assert replica.master
        self._state.outbox.send(replica.master, Seek(replica.log))
        replica.master = None
        self._due_s[replica] = self._stand_at_s(replica) + HEAD_START_S

    def mourn(self, replica: Replica) -> None:
        """Gives up a dead master. A member that noticed sooner was refused, and should ask again."""
        replica.master = None
        if self._rank(replica):
            self._state.tell_involved(replica, Seek(replica.log))

    def poll(self) -> None:
        """Begins the elections that are due. Those that only refill a replica must not swamp the rest."""
        now_s, urgent, chores = self._state.now_s, list[Replica](), list[Replica]()
        for replica, at_s in self._due_s.items():
            if at_s <= now_s:
                head = replica.head
                (chores if head.end or (not head.length and head.floor > START) else urgent).append(replica)
        for replica in urgent + nsmallest(CHORES_A_TICK, chores, key=self._due_s.__getitem__):
            self._campaign(replica)
            self.review(replica)

    def found(self, replica: Replica) -> None:
        """A new run's preferred master stands at once, and without a trial: there is no master to disturb."""
        state, members = self._state, replica.members
        is_new = not replica.head.promised and replica.log != DIRECTORY
        is_able = not (state.peers.mute or state.is_halted)
        if (
            is_new
            and is_able
            and members
            and members.now[0] == state.name
            and self._may_stand(replica, members)
        ):
            self._stand(replica, members, self._next_epoch(replica))
        self.review(replica)

    def is_hopeful(self, replica: Replica) -> bool:
        """Whether an election has only just begun, and lacks nobody as far as this broker can tell."""
        members = replica.members
        young = replica.tries <= _HOPEFUL_TRIES and not replica.behind
        return young and members is not None and self._may_stand(replica, members)

    def promise(self, replica: Replica, epoch: int) -> None:
        """Fences off all lower epochs."""
        if epoch > replica.head.promised:
            self._replication.step_down(replica)
            replica.head.promised, replica.master, replica.ballot = epoch, None, None
            replica.store()

    def on_seek(self, peer: str, replica: Replica) -> None:
        ballot, members = replica.ballot, replica.members
        if ballot and ballot.trial and members and peer in members.everyone and peer not in ballot.votes:
            self._state.outbox.send(peer, Canvass(replica.log, ballot.epoch, True, replica.position, members))
        self._guide(peer, replica)

    def _guide(self, peer: str, replica: Replica) -> None:
        retire = replica.retirement()
        if retire and peer not in retire.members.now:
            self._state.outbox.send(peer, retire)
        elif replica.lead:
            self._replication.remind(replica, peer)
        elif replica.head.successors is None:
            replica.wanted = True

    def on_canvass(self, peer: str, replica: Replica, canvass: Canvass) -> None:
        if canvass.position == START and self._state.name in canvass.members.everyone:
            replica.found(canvass.members)
        trust = replica.trust(canvass.position) if canvass.epoch > replica.head.promised else Trust.REFUSED
        if canvass.trial:
            if replica.master == peer:
                replica.master = None
            if replica.master is not None:
                trust = Trust.REFUSED
            elif canvass.position < replica.position and replica.ballot is None:
                self._due_s[replica] = self._state.now_s
            elif trust:
                self._give_way(peer, replica, canvass)
            self._guide(peer, replica)
        else:
            self.promise(replica, canvass.epoch)
            if trust:
                self._wait(replica, BALLOT_S)
        head = replica.head
        vote = Vote(replica.log, canvass.epoch, canvass.trial, trust, head.promised, head.involved)
        self._state.outbox.send(peer, vote)

    def _give_way(self, peer: str, replica: Replica, canvass: Canvass) -> None:
        """Two that passed each other's trials would each vote for itself. So one of them stands back."""
        ballot, state = replica.ballot, self._state
        if ballot and ballot.trial and (canvass.position > replica.position or peer < state.name):
            replica.ballot = None
        if replica in self._due_s:
            self._due_s[replica] = max(self._due_s[replica], state.now_s + HEAD_START_S)

    def on_vote(self, peer: str, replica: Replica, vote: Vote) -> None:
        ballot = replica.ballot
        if ballot is None or (ballot.epoch, ballot.trial) != (vote.epoch, vote.trial):
            return
        if vote.trust:
            replica.involve(vote.involved)
            ballot.votes[peer] = vote.trust
            self._count(replica, ballot)
        else:
            self.promise(replica, vote.promised)

    def on_resign(self, peer: str, replica: Replica, resign: Resign) -> None:
        if replica.master == peer and resign.epoch == replica.head.promised:
            replica.master = None
            if resign.successor == self._state.name:
                self._campaign(replica)
            elif resign.successor:
                replica.yields_until_s = self._state.now_s + HAND_OVER_S

    def _campaign(self, replica: Replica) -> None:
        state, members = self._state, replica.members
        self._wait(replica, FIRST_RETRY_S)
        replica.ballot = None
        if members and self._may_stand(replica, members):
            if replica.log != DIRECTORY:
                state.tell_involved(replica, Seek(replica.log), but=members.everyone)
            self._canvass(replica, members, self._next_epoch(replica), trial=True)
        else:
            state.tell_involved(replica, Seek(replica.log))

    def _next_epoch(self, replica: Replica) -> int:
        """The stride changes with every new life, so brokers that have forgotten an epoch do not reuse it.

        A position then names one record, even across a restore of every disk.
        """
        state, above = self._state, replica.head.promised
        stride = LONGEST_STRIDE if above or replica.log != DIRECTORY else _FIRST_STRIDE
        return above + 1 + sum(state.ledger.lives.values()) % stride

    def _may_stand(self, replica: Replica, members: Members) -> bool:
        state, head = self._state, replica.head
        # Until its removal is saved, a broker may have the only log that can win.
        being_removed = replica.members and head.members[-1][0] > head.saved and state.name in head.involved
        if not (state.name in members.everyone or being_removed or replica.sought):
            return False
        if not (self._merge.recovered(members) and self._merge.has_listened()):
            return False
        # The directory's first members may all be in a site that was rebuilt, long after it has left them.
        if replica.log == DIRECTORY and not head.length and not self._merge.covers(state.all_peers()):
            return False
        return replica.position >= head.known and state.majority(members, state.present(replica))

    def _stand(self, replica: Replica, members: Members, epoch: int) -> None:
        self.promise(replica, epoch)
        self._wait(replica, BALLOT_S)
        self._canvass(replica, members, epoch, trial=False)

    def _canvass(self, replica: Replica, members: Members, epoch: int, trial: bool) -> None:
        state = self._state
        replica.ballot = Ballot(epoch, trial, members, {state.name: replica.trust(replica.position)})
        for peer in members.everyone:
            if peer != state.name and peer in state.present(replica):
                state.outbox.send(peer, Canvass(replica.log, epoch, trial, replica.position, members))
        self._count(replica, replica.ballot)

    def _won(self, members: Members, votes: dict[str, Trust]) -> bool:
        """Doubts are set aside only when everybody who could hold a better log has said that it does not."""

        def carried(names: tuple[str, ...]) -> bool:
            trusts = [votes.get(name, Trust.REFUSED) for name in names]
            return trusts.count(Trust.SURE) > len(names) // 2 or min(trusts) >= Trust.UNSURE

        return all(carried(names) for names in members.sets)

    def _count(self, replica: Replica, ballot: Ballot) -> None:
        state, members = self._state, ballot.members
        if not self._won(members, ballot.votes):
            return
        if ballot.trial:
            self._stand(replica, members, ballot.epoch)
        else:
            replica.ballot = None
            replica.involve([state.name])
            self._replication.take_over(replica, ballot.epoch, members)

    def _wait(self, replica: Replica, least_s: float) -> None:
        wait_s = max(least_s, min(FIRST_RETRY_S * 2 ** min(replica.tries, 8), LONGEST_RETRY_S))
        replica.tries += 1
        self._due_s[replica] = self._state.now_s + wait_s * (1 + self._state.random.random() / 2)

    def _stand_at_s(self, replica: Replica) -> float:
        return max(self._state.now_s, replica.yields_until_s) + HEAD_START_S * self._rank(replica)

    def _rank(self, replica: Replica) -> int:
        """The preferred member goes first. The rest go by a hash, which spreads a dead master's logs.

        During a change of members, those that stay go before those that come or leave. No two share a rank:
        each may need the other's vote, and they would split it again and again.
        """
        state, members = self._state, replica.members
        if members is None or state.name not in members.everyone:
            return 1

        def order(name: str) -> tuple[bool, bool, bytes]:
            stays = all(name in names for names in members.sets)
            lot = blake2b(f"{replica.log} {name}".encode(), digest_size=8).digest()
            return not stays, name != members.now[0], lot

        own = order(state.name)
        return sum(name in state.present(replica) and order(name) < own for name in members.everyone)
