"""Making up for a disk that may be old or empty.

A broker whose disk is not proven current starts a new life. It takes part in a log only once it has
*recovered* for that log's member set, by merging what its peers know of all the logs that ever named it.
The merge copies no records. It raises the promise, and sets a floor below which a vote is not sure.
That is sound while the peers remember. So brokers that are a forgetful majority of some log count no
answer, and take part in no log. That ends by itself if their real disks come back, or if a peer shows that
the log had left them.
"""

from collections.abc import Callable

from convoy.log.answers import Answers
from convoy.log.messages import Answer, Ask, Inquire, Page, Ready, Summary
from convoy.log.model import DIRECTORY, START, Members, Position
from convoy.log.state import LogState

ASK_AGAIN_S = 1.0
ASK_SOON_S = 0.1
LISTEN_S = 3.0  # by then every broker that is up has dialled one that has started
_CALL_S = 2.0  # twice the longest pause between two tries to dial
_NONCE_BITS = 32


class Merge:
    """A broker's lives, and the member sets that the present one has recovered for."""

    def __init__(self, state: LogState, adopt: Callable[[Summary], None]) -> None:
        # Its commits count only from when it may vote or acknowledge. Until then a better disk can take the
        # place of this one, and must not look old.
        self.has_voice = False
        self._state = state
        self._ledger = state.ledger
        self._adopt = adopt
        self._paging = Answers(state)
        self._answers: dict[str, set[frozenset[str]]] = {}  # only those given knowing every life that we know
        self._forgetful: dict[str, list[frozenset[str]]] = {}  # of those peers, with what each remembers
        self._veterans: set[str] = set()  # brokers that held data in an earlier life, as the answers show
        self._sets: set[frozenset[str]] = set()  # of members, as peers that have forgotten nothing show
        self._positions: dict[str, Position] = {}  # by log, the best that those peers show
        self._old_copies: dict[tuple[str, str], Summary] = {}  # by log and forgetful peer
        self._lost: list[tuple[str, ...]] = []  # the forgetful majorities that it is part of
        self._reborn: set[str] = set()  # those that have started on some disk since that was found
        self._wanted: dict[frozenset[str], None] = {}
        self._recovered: set[tuple[str, ...]] = set()
        self._ask_at_s: dict[str, float] = {}
        self._newer: dict[str, tuple[Position, Members]] = {}  # where a peer's copy of a log is ahead of ours
        self._prune_at_s = 0.0
        self._listens_until_s: float | None = None
        self._call_due_s = 0.0
        self._ready: set[tuple[str, frozenset[str]]] = set()  # peers that have recovered for a member set
        self._inquire_at_s: dict[tuple[str, frozenset[str]], float] = {}

    def begin_life(self, above: int) -> None:
        """The nonce tells this life from an earlier one that chose the same count and was forgotten."""
        count = (above >> _NONCE_BITS) + 1
        life = count << _NONCE_BITS | self._state.random.getrandbits(_NONCE_BITS)
        self._state.peers.claims.begin(life)
        self._ledger.circles, self._ledger.quorums = [], []
        self._recovered.clear()
        self._state.reported = frozenset()
        self._listens_until_s = self._state.now_s + LISTEN_S
        self._state.outbox.drop_messages()
        self._set_lives({self._state.name: life})

    def learn(self, lives: dict[str, int]) -> list[str]:
        """Registers newer lives, and returns whose they are. A newer one of our own ends this life."""
        newer = {name: life for name, life in lives.items() if life > self._ledger.lives.get(name, 0)}
        if newer:
            self._set_lives(newer)
        if self._state.name in newer:
            self.begin_life(newer[self._state.name])
        return list(newer)

    def recovered(self, members: Members) -> bool:
        """Whether this broker may vote and acknowledge among these members."""
        for names in members.sets:
            if names not in self._recovered:
                if self._state.name in names:
                    if self._holds_back(names) or not self._recovered_for(frozenset(names)):
                        self._wanted[frozenset(names)] = None
                        return False
                    self._take_voice()
                self._recovered.add(names)
        return True

    def _take_voice(self) -> None:
        if not self.has_voice:
            self.has_voice = True
            self._state.outbox.store_ledger(self._ledger)  # so its first word waits for a commit that counts

    def _holds_back(self, names: tuple[str, ...]) -> bool:
        """A broker that has forgotten waits until it knows whether most members of any log have."""
        if not (self._ledger.forgetful and self._state.name in {*self._veterans, *self._ledger.veterans}):
            return False
        is_early = self._is_listening() and not self.covers(self._state.all_peers())
        return bool(self._lost) or is_early or len(names) == 1

    @property
    def is_provisional(self) -> bool:
        """Whether it has an empty or old disk, and has not voted or acknowledged since it started."""
        return self._ledger.forgetful and not self.has_voice

    def vouch(self) -> None:
        """An operator says that this disk is current. That cannot hold for one that is proven not to be."""
        state, ledger = self._state, self._ledger
        if ledger.forgetful:
            return
        ledger.circles = [frozenset({*ledger.lives, *state.all_peers()})]
        state.outbox.store_ledger(ledger)
        for replica in () if ledger.is_refilling else state.active.values():
            if replica.head.floor > replica.position:  # it has acknowledged no more than it holds
                replica.head.floor = START
                replica.store()

    def has_listened(self) -> bool:
        """Whether this life has merged from every broker that is up.

        Until then it does not stand. Old disks that make a majority would elect one of themselves, and its
        epoch would outrank a better copy on a broker that they do not count as a member.
        """
        state, until_s = self._state, self._listens_until_s
        if until_s is not None and self.covers(
            state.all_peers() if state.now_s < until_s else state.peers.alive
        ):
            self._listens_until_s = None
        return self._listens_until_s is None and not self.awaits_caller()

    def awaits_caller(self) -> bool:
        """An old disk does not name the brokers that were added later, so no merge waits for those."""
        return self._ledger.unvouched and self._state.now_s < self._call_due_s

    def await_caller(self) -> None:
        self._call_due_s = self._state.now_s + _CALL_S
        if self._is_listening():
            self._listens_until_s = self._state.now_s + LISTEN_S

    def _is_listening(self) -> bool:
        return self._listens_until_s is not None and self._state.now_s < self._listens_until_s

    def covers(self, names: frozenset[str] | set[str]) -> bool:
        """Whether this life has merged from all of these brokers at once."""
        others = names - {self._state.name}
        return not others or any(others <= circle for circle in self._ledger.circles)

    def unready(self, names: tuple[str, ...]) -> set[str]:
        """Those of the brokers that are not known to have recovered for this member set. It asks them."""
        state, key = self._state, frozenset(names)
        unready = {name for name in names if name != state.name and (name, key) not in self._ready}
        for peer in sorted(unready & state.peers.alive):
            if state.now_s >= self._inquire_at_s.get((peer, key), 0.0):
                self._inquire_at_s[peer, key] = state.now_s + ASK_SOON_S
                state.outbox.send(peer, Inquire(key))
        return unready if self.recovered(Members(names)) else unready | {state.name}

    def on_inquire(self, peer: str, inquire: Inquire) -> None:
        if self.recovered(Members(tuple(sorted(inquire.names)))):
            self._state.outbox.send(peer, Ready(inquire.names))

    def on_ready(self, peer: str, ready: Ready) -> None:
        self._ready.add((peer, ready.names))

    def poll(self) -> None:
        state, ledger = self._state, self._ledger
        self._paging.poll()
        if ledger.forgetful and state.name in ledger.veterans and not self._lost:
            # No answer shows a log that has no other member.
            own = (each for each in state.active.values() if each.members == Members((state.name,)))
            is_alone = any(not state.was_rebuilt(each) for each in own)
            self._lost = [(state.name,)] if is_alone else []
        # The brokers of one site hear each other first, and those of another may show a later copy.
        state.peers.forgotten = tuple(
            f"{' and '.join(most)} came back with empty or old data, and the others may lag"
            for most in (() if self._is_listening() else self._lost)
        )
        self._wanted = {names: None for names in self._wanted if not self._recovered_for(names)}
        covered = self.covers(state.peers.alive)
        if self._wanted or not covered:
            self._ask(covered)
        if self._wanted and state.now_s >= self._prune_at_s:
            self._prune_at_s = state.now_s + ASK_AGAIN_S
            current = self._current_sets()
            self._wanted = {names: None for names in self._wanted if names in current}
        if covered and not (self._wanted or self._lost):
            self._newer.clear()
            if not (self.has_voice or ledger.forgetful) and self.has_listened():
                self._take_voice()  # it may be a member of no log
            if ledger.forgetful and (ledger.circles or not state.peers.names) and self._is_informed():
                ledger.forgetful, ledger.is_refilling = False, True
                state.outbox.store_ledger(ledger)
        if ledger.is_refilling and not any(replica.behind for replica in state.active.values()):
            ledger.is_refilling = False
            state.outbox.store_ledger(ledger)

    def _is_informed(self) -> bool:
        """Whether it could have learnt of its logs. Brokers with empty disks tell each other of none."""
        state, ledger = self._state, self._ledger
        directory = state.replicas.get(DIRECTORY)
        is_member = not (directory and directory.members) or state.name in directory.members.everyone
        others = state.peers.alive - {state.name}
        remembering = any(ledger.veterans.get(peer) == ledger.lives.get(peer) for peer in others)
        return (is_member or remembering or self.covers(state.all_peers())) and self.has_listened()

    def _ask(self, covered: bool) -> None:
        state = self._state
        for peer in state.peers.names:
            if peer not in state.peers.alive or state.now_s < self._ask_at_s.get(peer, 0.0):
                continue
            answer = self._answers.get(peer)
            wanted = [names for names in self._wanted if peer in names and names not in (answer or ())]
            if wanted or (answer is None and not covered):
                state.outbox.send(peer, Ask(wanted, answer is not None, self._digests(peer)))
                self._ask_at_s[peer] = state.now_s + ASK_AGAIN_S

    def _digests(self, peer: str) -> frozenset[int]:
        """None after forgetting, as it must then see of each log whether most members have forgotten."""
        shelves = () if self._ledger.forgetful else self._state.replicas.shelves()
        return frozenset(shelf.digest for shelf in shelves if peer in shelf.involved)

    def _current_sets(self) -> set[frozenset[str]]:
        """The member sets of the best copies heard of. An earlier one may name brokers that are long gone."""
        replicas, current = self._state.replicas, set[Members | None]()
        for shelf in replicas.shelves():
            members = Members(shelf.members)
            if shelf.members and members not in current and not all(map(self._is_behind, shelf.logs())):
                current.add(members)
        current.update(each.members for log, each in replicas.awake.items() if not self._is_behind(log))
        current.update(members for log, (_, members) in self._newer.items() if self._is_behind(log))
        return {frozenset(names) for members in current if members for names in members.sets}

    def _is_behind(self, log: str) -> bool:
        """Whether this broker has a copy of the log, and a peer has shown a later one."""
        replica = self._state.replicas.get(log) if log in self._newer else None
        return replica is not None and self._newer[log][0] > replica.position

    def on_ask(self, peer: str, ask: Ask) -> None:
        recovered_for = [names for names in ask.wanted if self.recovered(Members(tuple(sorted(names))))]
        if ask.again and not recovered_for:
            return
        ledger = self._ledger
        remembered = ledger.circles + ledger.quorums if ledger.forgetful else None
        answer = Answer(
            ledger.lives, recovered_for, [], ledger.veterans, remembered,
            self._state.peers.listed, self._state.removed,
        )  # fmt: skip
        self._paging.begin(peer, answer, ask.digests)

    def on_page(self, peer: str, page: Page) -> None:
        self._ask_at_s[peer] = self._state.now_s + ASK_AGAIN_S
        self._paging.on_page(peer, page)

    def on_answer(self, peer: str, last_part: Answer) -> bool:
        """Says whether the answer counts. One from before somebody's new life does not."""
        self._ask_at_s[peer] = self._state.now_s + ASK_SOON_S
        answer = self._paging.completed(peer, last_part)
        if answer is None or answer.lives != self._ledger.lives:
            return False
        if self._ledger.forgetful:
            self._count_forgetful(peer, answer)
        if self._lost:
            self._ask_at_s[peer] = self._state.now_s + (ASK_SOON_S if self._is_listening() else ASK_AGAIN_S)
            return False  # as if it had not come, so it is asked for again
        self._state.reported |= answer.brokers
        self._state.removed |= answer.removed
        for summary in answer.summaries:
            if not self.covers({peer, *summary.involved}):
                self._adopt(summary)
            if summary.members and summary.position > self._newer.get(summary.log, (START,))[0]:
                self._newer[summary.log] = (summary.position, summary.members)
                if self._state.replicas.shelf_of(summary.log) and not self._is_behind(summary.log):
                    del self._newer[summary.log]
        self._answers.setdefault(peer, set()).update(answer.recovered_for)
        circle = frozenset(self._answers)
        if not self.covers(circle):
            self._ledger.circles = [old for old in self._ledger.circles if not old <= circle] + [circle]
            self._state.outbox.store_ledger(self._ledger)
        shelves = (each for each in self._state.replicas.shelves() if each.members and peer in each.involved)
        left_out = [] if self._ledger.forgetful else [Members(shelf.members) for shelf in shelves]
        for members in dict.fromkeys([*(summary.members for summary in answer.summaries), *left_out]):
            if members:
                self.recovered(members)  # or else ask for it now, while the peers that can help are alive
        return True

    def note_veteran(self, name: str, life: int) -> None:
        if self._ledger.veterans.get(name) != life:
            self._ledger.veterans = self._ledger.veterans | {name: life}
            self._state.outbox.store_ledger(self._ledger)

    def _count_forgetful(self, peer: str, answer: Answer) -> None:
        """Finds each set of members that has mostly forgotten.

        A log may have left the members that an old or empty disk names. So those count only until a peer
        shows a later copy.
        """
        lives = self._ledger.lives
        for veterans in (answer.veterans, self._ledger.veterans):
            self._veterans.update(name for name, life in veterans.items() if life != lives.get(name))
        if peer in self._reborn:
            self._reborn.remove(peer)
            self._forgetful.pop(peer, None)
        if answer.remembered is not None:
            self._forgetful.setdefault(peer, answer.remembered)
        # Without records, a log's members are only its founders, and it may have moved on.
        for each in answer.summaries:
            if each.members and (each.length or each.log == DIRECTORY):
                if has_merged := answer.remembered is None and each.length:
                    self._positions[each.log] = max(each.position, self._positions.get(each.log, START))
                if has_merged and each.position >= each.floor:  # a merge leaves an old copy as old as it was
                    self._sets.update(map(frozenset, each.members.sets))
                else:
                    self._old_copies[each.log, peer] = each
        old_sets = {
            frozenset(names)
            for each in self._old_copies.values()
            if each.members and each.position >= self._positions.get(each.log, START)
            for names in each.members.sets
        }
        self._lost = sorted({*map(self._forgetful_majority, self._sets | old_sets)} - {()})

    def _forgetful_majority(self, names: frozenset[str]) -> tuple[str, ...]:
        """Or none. New brokers have empty disks too, so only those that held data before are counted."""
        if self._state.name not in names or self._recovered_for(names):
            return ()
        forgetful = {
            name
            for name, remembered in self._forgetful.items()
            if not any(names - {name} <= others for others in remembered)
        }
        lost = sorted(names & (forgetful | {self._state.name}) & self._veterans)
        return tuple(lost) if 2 * len(lost) > len(names) else ()

    def _recovered_for(self, names: frozenset[str]) -> bool:
        ledger = self._ledger
        if names in ledger.quorums or self.covers(names):
            return True
        # So many recovered peers meet every majority that an earlier life of ours was part of.
        if sum(names in self._answers.get(peer, ()) for peer in names) < len(names) - len(names) // 2:
            return False
        ledger.quorums.append(names)
        self._state.outbox.store_ledger(self._ledger)
        return True

    def _set_lives(self, newer: dict[str, int]) -> None:
        self._ledger.lives = self._ledger.lives | newer  # a new dict, since queued messages hold the old one
        self._answers.clear()
        if (
            self._lost
        ):  # those brokers may fall silent, so what they have shown stands until they say otherwise
            self._reborn.update(newer)
        else:
            for shown in self._forgetful, self._veterans, self._sets, self._positions, self._old_copies:
                shown.clear()
        self._newer.clear()
        self._ready = {(peer, names) for peer, names in self._ready if peer not in newer}
        self._state.outbox.store_ledger(self._ledger)
