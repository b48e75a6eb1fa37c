"""Noticing that saved records are gone from every broker, which the protocol alone would paper over.

Whoever finds such a loss notes it in its ledger, and every envelope passes it on. No log then elects or
saves, so no copy is overwritten, until an operator accepts the loss. Merge and follow find some kinds too.
"""

from dataclasses import dataclass

from convoy.log.election import Elections
from convoy.log.messages import NotFound, Search
from convoy.log.model import DIRECTORY, START, Members, Position, era
from convoy.log.replica import Replica
from convoy.log.replication import Replication
from convoy.log.state import LogState

SEARCH_AGAIN_S = 1.0
_PATIENT_TRIES = 3  # by then, a member that held the record would have been elected


@dataclass(slots=True)
class _Search:
    """Who has been asked for one missing record, and who lacks it."""

    position: Position
    serial: int
    awaited: set[str]
    lacking: set[str]
    best: Position = START


class Losses:
    """Compares what is known to have been saved with what the brokers hold."""

    def __init__(self, state: LogState, elections: Elections, replication: Replication) -> None:
        self._state = state
        self._elections = elections
        self._replication = replication
        self._searches: dict[str, _Search] = {}
        self._serial = 0
        self._search_at_s = 0.0

    def was_saved(self, replica: Replica, position: Position) -> None:
        """Takes an outsider's word. The log then either comes to hold this record, or is a loss."""
        if replica.has(position):
            return
        if position < replica.position_at(replica.head.saved):
            self._state.check_kept(replica, position)
        elif position > replica.head.known:
            replica.head.known, replica.head.waived = position, False
            replica.store()
            self._elections.promise(replica, position[0])
            if position > replica.position:
                self._replication.step_down(replica)
            self._elections.review(replica)

    def poll(self) -> None:
        """Asks for saved records that have kept a log from electing a master."""
        state = self._state
        if state.now_s < self._search_at_s:
            return
        self._search_at_s = state.now_s + SEARCH_AGAIN_S
        self._searches.clear()  # old answers say nothing about now
        for replica in state.active.values():
            known = replica.head.known
            if replica.master is None and replica.tries and replica.position < known:
                self._serial += 1
                search = self._searches[replica.log] = _Search(known, self._serial, set(), set())
                self.on_not_found(state.name, self._not_found(replica.log, search.serial))

    def on_search(self, peer: str, search: Search) -> None:
        replica = self._state.replicas.get(search.log)
        if replica is None or replica.position < search.position:
            self._state.outbox.send(peer, self._not_found(search.log, search.serial))
            if replica and self._should_join_rescue(replica, search.position):
                self.was_saved(replica, search.position)
        elif replica.tries >= _PATIENT_TRIES:
            replica.sought = True

    def _should_join_rescue(self, replica: Replica, missing: Position) -> bool:
        """No merge tells a follower of the directory what it lacks, yet its copy may be the best one left.

        Once it knows, it needs a rescue as the members do. It then stands, and wins only by every vote.
        """
        state, involved = self._state, replica.head.involved
        follows = replica.log == DIRECTORY and state.name not in involved
        stuck = replica.tries >= _PATIENT_TRIES and not state.ledger.hears_all
        given_up = state.overridden(Members(involved)) and era(missing[0]) < state.overrides
        return follows and stuck and given_up

    def _not_found(self, log: str, serial: int) -> NotFound:
        """It names those who may hold more: members, former members that are still brokers, and followers."""
        state, replica = self._state, self._state.replicas.get(log)
        if replica is None:
            return NotFound(log, serial, START, [])
        members = replica.head.successors or replica.members
        others = {*(members.everyone if members else ()), *state.peers.names} & {*replica.head.involved}
        if log == DIRECTORY:
            others |= state.peers.alive
        if state.overridden(Members(replica.head.involved)):
            others |= state.all_peers()  # only the written-off may have known where the log went
        return NotFound(log, serial, replica.position_at(replica.head.saved), sorted(others))

    def on_not_found(self, peer: str, answer: NotFound) -> None:
        state, search = self._state, self._searches.get(answer.log)
        if search is None or search.serial != answer.serial:
            return
        search.lacking.add(peer)
        search.awaited.discard(peer)
        search.best = max(search.best, answer.saved)
        for name in state.survivors(tuple(answer.others)):
            if name not in search.lacking | search.awaited:
                search.awaited.add(name)
                state.outbox.send(name, Search(answer.log, search.serial, search.position))
        replica = state.active.get(answer.log)
        if search.awaited or replica is None or replica.head.known != search.position:
            return
        if state.needs_rescue(replica):
            return  # it goes on from the best copy; the search was only to make a holder stand
        if era(replica.position[0]) > era(search.position[0]):
            return  # it has gone on since the search began, by an override that gave this record up
        if replica.head.waived:
            replica.head.known = search.best
            replica.store()
            self._elections.hurry(replica)
        else:
            state.note_missing(answer.log, search.position)

    def accept(self, accepted: int) -> None:
        """Lets every log go on from the best copy that is left, in a new era."""
        state = self._state
        state.ledger.accepted, state.ledger.losses = accepted, ()
        state.outbox.store_ledger(state.ledger)
        self._searches.clear()
        for replica in list(state.replicas.values()):
            self._replication.step_down(replica)
            replica.master = replica.ballot = None
            if state.ledger.unvouched:
                replica.drop_idle_epochs()
            if replica.head.in_doubt:  # it may yet give way, and then nobody must miss those records
                replica.head.known, replica.head.waived = replica.known, True
                replica.store()
            if replica.position < replica.head.known:
                # A former member asks again, or it would refuse all candidates for a log that was lost.
                replica.head.waived, replica.head.successors = True, None
                replica.store()
            self._elections.review(replica)
