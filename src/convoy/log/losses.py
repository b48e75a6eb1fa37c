"""Records that are known to have been saved, and that the brokers may lack.

A log has no master on a broker that lacks such a record. If no other broker has it either, the operator is
told. That ends when a broker turns up that has it. Only a log that has gone on without it is lost for good.
"""

from dataclasses import dataclass

from convoy.log.election import Elections
from convoy.log.messages import NotFound, Search
from convoy.log.model import DIRECTORY, Position
from convoy.log.replica import Replica
from convoy.log.replication import Replication
from convoy.log.state import MOST_LOSSES, LogState, missing

SEARCH_AGAIN_S = 1.0
_PATIENT_TRIES = 3  # by then, a member that held the record would have been elected


@dataclass(slots=True)
class _Search:
    """Who has been asked for one missing record, and who lacks it."""

    position: Position
    serial: int
    awaited: set[str]
    lacking: set[str]


class Losses:
    """Compares what is known to have been saved with what the brokers hold."""

    def __init__(self, state: LogState, elections: Elections, replication: Replication) -> None:
        self._state = state
        self._elections = elections
        self._replication = replication
        self._searches: dict[str, _Search] = {}
        self._unfound: dict[str, Position] = {}  # by log: a record that every broker has said it lacks
        self._serial = 0
        self._search_at_s = 0.0

    def was_saved(self, replica: Replica, position: Position) -> None:
        """Takes an outsider's word. The log then either comes to hold this record, or is a loss."""
        if replica.has(position):
            return
        if position < replica.position_at(replica.head.saved):
            self._state.check_kept(replica, position)
        elif position > replica.head.known:
            replica.head.known = position
            replica.store()
            self._elections.promise(replica, position[0])
            if position > replica.position:
                self._replication.step_down(replica)
            self._elections.review(replica)

    def poll(self) -> None:
        """Asks for saved records that have kept a log from electing a master."""
        state = self._state
        if self._unfound:
            self._report()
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
            if replica and replica.head.successors is None:
                self.was_saved(replica, search.position)  # or those that lack it could elect each other
        elif replica.tries >= _PATIENT_TRIES:
            replica.sought = True

    def _not_found(self, log: str, serial: int) -> NotFound:
        """It names those who may hold more: members, former members that are still brokers, and followers."""
        state, replica = self._state, self._state.replicas.get(log)
        if replica is None:
            return NotFound(log, serial, [])
        members = replica.head.successors or replica.members
        others = {*(members.everyone if members else ()), *state.peers.names} & {*replica.head.involved}
        if log == DIRECTORY:
            others |= state.peers.alive
        return NotFound(log, serial, sorted(others))

    def on_not_found(self, peer: str, answer: NotFound) -> None:
        state, search = self._state, self._searches.get(answer.log)
        if search is None or search.serial != answer.serial:
            return
        search.lacking.add(peer)
        search.awaited.discard(peer)
        for name in answer.others:
            if name not in search.lacking | search.awaited:
                search.awaited.add(name)
                state.outbox.send(name, Search(answer.log, search.serial, search.position))
        replica = state.active.get(answer.log)
        if search.awaited or replica is None or replica.head.known != search.position:
            return
        if replica.position >= search.position:
            return  # it has gone on since the search began
        # The loss of any other run only stalls it, until an operator gives up its brokers.
        members = replica.members.everyone if replica.members else ()
        if answer.log == DIRECTORY or state.shares_directorys_fate(members):
            self._unfound[answer.log] = search.position
            self._report()

    def _report(self) -> None:
        active = self._state.active
        self._unfound = {
            log: at for log, at in self._unfound.items() if log in active and active[log].position < at
        }
        first = sorted(self._unfound.items(), key=lambda each: (each[0] != DIRECTORY, each))[:MOST_LOSSES]
        self._state.peers.unfound = tuple(missing(log, position) for log, position in first)
