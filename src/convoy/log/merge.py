"""Making up for a disk that may be old or empty.

A broker whose disk is not proven current starts a new life. It takes part in a log only once it has
*recovered* for that log's member set, by merging what its peers know of all the logs that ever named it.
The merge copies no records. It raises the promise, and sets a floor below which a vote is not sure.
That is sound while the peers remember. So a majority that has forgotten at the same time counts as a loss.
"""

from collections.abc import Callable

from convoy.log import forks
from convoy.log.messages import Answer, Ask, Inquire, Ready, Summary
from convoy.log.model import DIRECTORY, START, Members, Position
from convoy.log.replica import Replica
from convoy.log.state import LogState

ASK_AGAIN_S = 1.0
ASK_SOON_S = 0.1
LISTEN_S = 3.0  # by then every broker that is up has dialled one that has started
_CALL_S = 2.0  # twice the longest pause between two tries to dial
_NONCE_BITS = 32
_CAME_BACK = " came back with empty or old data, and the others may lag"


def _summary(replica: Replica) -> Summary:
    head, floor = replica.head, max(replica.position, replica.head.floor)
    return Summary(
        replica.log,
        head.promised,
        floor,
        replica.known,
        head.involved,
        replica.members,
        head.length,
        head.waived,
        position=replica.position,
    )


class Merge:
    """A broker's lives, and the member sets that the present one has recovered for."""

    def __init__(self, state: LogState, adopt: Callable[[Summary], None]) -> None:
        self._state = state
        self._ledger = state.ledger
        self._adopt = adopt
        self._answers: dict[str, set[frozenset[str]]] = {}  # only those given knowing every life that we know
        self._forgetful: dict[str, list[frozenset[str]]] = {}  # of those peers, with what each remembers
        self._veterans: set[str] = set()  # brokers that held data in an earlier life, as the answers show
        self._sets: set[frozenset[str]] = set()  # of members, as peers that have forgotten nothing show
        self._positions: dict[str, Position] = {}  # by log, the best that those peers show
        self._old_copies: dict[tuple[str, str], Summary] = {}  # by log and forgetful peer
        # Losses that only such a copy shows, by its log and position. Only a later copy clears one.
        self._suspected: set[tuple[str, Position, tuple[str, ...]]] = set()
        self._accepted: set[str] = set()  # brokers whose loss was accepted while this one has been forgetful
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
                if self._state.name in names and not self._recovered_for(frozenset(names)):
                    self._wanted[frozenset(names)] = None
                    return False
                self._recovered.add(names)
        return True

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

    def awaits_later_copies(self) -> bool:
        """Whether a broker that it has yet to hear may have the records that seem lost."""
        return bool(self._suspected) or self.awaits_caller()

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
        """Whether this life has merged from all of these brokers at once.

        What a written-off or halted broker knew may now be known to any other, and so all stand in for it.
        """
        ledger, others = self._ledger, names - {self._state.name}
        if not ledger.hears_all and self._in_a_circle(others):
            return True
        if ledger.hears_all or not others.isdisjoint(ledger.written_off):
            return self._in_a_circle(self._state.all_peers().union(self._state.survivors(tuple(others))))
        return False

    def _in_a_circle(self, peers: frozenset[str] | set[str]) -> bool:
        return not peers or any(peers <= circle for circle in self._ledger.circles)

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

    def anyone_forgetful(self) -> bool:
        """Whether a live broker with an old or empty disk has yet to finish its merge."""
        ledger = self._ledger
        return ledger.forgetful or any(
            ledger.veterans.get(peer) != ledger.lives.get(peer) for peer in self._state.peers.alive
        )

    def poll(self) -> None:
        state, ledger = self._state, self._ledger
        if self._suspected and not self._is_listening():
            for most in sorted({most for _, _, most in self._suspected}):
                self._note_loss(list(most))
            self._suspected.clear()
        if ledger.hears_all and self.covers(set()):
            ledger.hears_all = False
            state.outbox.store_ledger(ledger)
            if not ledger.losses:  # or else the next acceptance decides
                forks.settle(state)
        self._wanted = {names: None for names in self._wanted if not self._recovered_for(names)}
        covered = self.covers(state.peers.alive)
        if self._wanted or not covered:
            self._ask(covered)
        if self._wanted and state.now_s >= self._prune_at_s:
            self._prune_at_s = state.now_s + ASK_AGAIN_S
            current = self._current_sets()
            self._wanted = {names: None for names in self._wanted if names in current}
        if covered and not self._wanted:
            self._newer.clear()
            if ledger.forgetful and (ledger.circles or not state.peers.names) and self._is_informed():
                self._stop_being_forgetful()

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
        unheard = not covered or any(state.overridden(Members(tuple(names))) for names in self._wanted)
        for peer in state.peers.names:
            if peer not in state.peers.alive or state.now_s < self._ask_at_s.get(peer, 0.0):
                continue
            answer = self._answers.get(peer)
            wanted = [names for names in self._wanted if peer in names and names not in (answer or ())]
            if wanted or (answer is None and unheard):
                state.outbox.send(peer, Ask(wanted, answer is not None, self._may_give_way()))
                self._ask_at_s[peer] = state.now_s + ASK_AGAIN_S

    def _may_give_way(self) -> list[str]:
        """Only once a loss has been accepted, and before this broker takes part in any log again."""
        if not self._ledger.hears_all or self._ledger.losses:
            return []
        return [log for log, each in self._state.replicas.items() if each.head.in_doubt]

    def _current_sets(self) -> set[frozenset[str]]:
        """The member sets of the best copies heard of. An earlier one may name brokers that are long gone."""
        current = set()
        for log, replica in self._state.replicas.items():
            newer = self._newer.get(log)
            current.add(newer[1] if newer and newer[0] > replica.position else replica.members)
        return {frozenset(names) for members in current if members for names in members.sets}

    def on_ask(self, peer: str, ask: Ask) -> None:
        recovered_for = [names for names in ask.wanted if self.recovered(Members(tuple(sorted(names))))]
        if ask.again and not recovered_for:
            return
        ledger, replicas = self._ledger, self._state.replicas
        involving = (each for each in replicas.values() if peer in each.head.involved)
        summaries = [_summary(each) for each in involving]
        # Deletions too, or a broker that had forgotten one would help an old disk to revive the log.
        summaries += [
            Summary(log, 0, START, START, involved, None, deleted=True)
            for log, involved in self._state.deleted.items()
            if peer in involved
        ]
        remembered = ledger.circles + ledger.quorums if ledger.forgetful else None
        saved = {
            log: forks.history(self._state, replicas[log]).saved for log in ask.in_doubt if log in replicas
        }
        answer = Answer(
            ledger.lives, recovered_for, summaries, ledger.veterans, remembered,
            self._state.peers.listed, self._state.removed, saved,
        )  # fmt: skip
        self._state.outbox.send(peer, answer)

    def on_answer(self, peer: str, answer: Answer) -> bool:
        """Says whether the answer counts. One from before somebody's new life does not."""
        self._ask_at_s[peer] = self._state.now_s + ASK_SOON_S
        if answer.lives != self._ledger.lives:
            return False
        if self._ledger.forgetful and not self._count_forgetful(peer, answer):
            return False  # as if it were lost, so it is asked for again
        self._state.reported |= answer.brokers
        self._state.removed |= answer.removed
        for log in self._may_give_way():
            forks.give_way(self._state, self._state.replicas[log], answer.saved.get(log, START))
        for summary in answer.summaries:
            if not self.covers({peer, *summary.involved}):
                self._adopt(summary)
            if summary.members and summary.position > self._newer.get(summary.log, (START,))[0]:
                self._newer[summary.log] = (summary.position, summary.members)
        self._answers.setdefault(peer, set()).update(answer.recovered_for)
        circle = frozenset(self._answers)
        if not self._in_a_circle(circle):
            self._ledger.circles = [old for old in self._ledger.circles if not old <= circle] + [circle]
            self._state.outbox.store_ledger(self._ledger)
        for members in dict.fromkeys(summary.members for summary in answer.summaries):
            if members:
                self.recovered(members)  # or else ask for it now, while the peers that can help are alive
        return True

    def note_veteran(self, name: str, life: int) -> None:
        if self._ledger.veterans.get(name) != life:
            self._ledger.veterans = self._ledger.veterans | {name: life}
            self._state.outbox.store_ledger(self._ledger)

    def _count_forgetful(self, peer: str, answer: Answer) -> bool:
        """Notes a loss for each set of members that has mostly forgotten. False if it cannot tell yet.

        A log may have left the members that an old or empty disk names. The brokers of one site hear each
        other first, so their word counts only once the others have had time to show a later copy.
        It then counts even if they have fallen silent.
        """
        lives = self._ledger.lives
        for veterans in (answer.veterans, self._ledger.veterans):
            self._veterans.update(name for name, life in veterans.items() if life != lives.get(name))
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
        last_known = {
            (each.log, each.position, frozenset(names))
            for each in self._old_copies.values()
            if each.members and each.position >= self._positions.get(each.log, START)
            for names in each.members.sets
        }
        old_sets = {names for _, _, names in last_known}
        lost = {names: most for names in self._sets | old_sets if (most := self._forgetful_majority(names))}
        self._suspected = {each for each in self._suspected if each[1] >= self._positions.get(each[0], START)}
        if lost and self._is_listening() and self._sets.isdisjoint(lost):
            self._suspected.update(
                (log, position, tuple(lost[names])) for log, position, names in last_known if names in lost
            )
            return False
        for most in sorted(lost.values()):
            self._note_loss(most)
        return True

    def _forgetful_majority(self, names: frozenset[str]) -> list[str]:
        """Or none. New brokers have empty disks too, so only those that held data before are counted."""
        if self._state.name not in names or self._recovered_for(names):
            return []
        forgetful = {
            name
            for name, remembered in self._forgetful.items()
            if not any(names - {name} <= others for others in remembered)
        }
        lost = sorted(names & (forgetful | {self._state.name}) & self._veterans)
        return lost if 2 * len(lost) > len(names) else []

    def _note_loss(self, forgetful: list[str]) -> None:
        if not self._accepted.issuperset(forgetful):
            self._state.note_loss(" and ".join(forgetful) + _CAME_BACK)

    def excuse_losses(self) -> None:
        """They are being accepted. A merge that waited for a removed broker would find them again.

        It may find those brokers in other member sets, too. One that is emptied anew notes that loss itself.
        """
        for evidence in self._ledger.losses if self._ledger.forgetful else ():
            if evidence.endswith(_CAME_BACK):
                self._accepted.update(evidence.removesuffix(_CAME_BACK).split(" and "))

    def _stop_being_forgetful(self) -> None:
        state, own = self._state, self._state.name
        if own in self._ledger.veterans and any(r.members == Members((own,)) for r in state.active.values()):
            self._note_loss([own])  # no answer shows a log that has no other member
        self._ledger.forgetful = False
        self._suspected = {each for each in self._suspected if not self._accepted.issuperset(each[2])}
        self._accepted.clear()
        state.outbox.store_ledger(self._ledger)

    def _recovered_for(self, names: frozenset[str]) -> bool:
        ledger = self._ledger
        if names in ledger.quorums:
            return True
        if not self.covers(names):
            # So many recovered peers meet every majority that an earlier life of ours was part of.
            recovered = sum(names in self._answers.get(peer, ()) for peer in names)
            if ledger.hears_all or recovered < len(names) - len(names) // 2:
                return False
        elif names.isdisjoint(ledger.written_off):
            return True  # otherwise it is noted, as a broker that is added later would undo the cover
        ledger.quorums.append(names)
        self._state.outbox.store_ledger(self._ledger)
        return True

    def _set_lives(self, newer: dict[str, int]) -> None:
        self._ledger.lives = self._ledger.lives | newer  # a new dict, since queued messages hold the old one
        self._answers.clear()
        self._forgetful.clear()
        self._veterans.clear()
        self._sets.clear()
        self._positions.clear()
        self._old_copies.clear()
        self._newer.clear()
        self._ready = {(peer, names) for peer, names in self._ready if peer not in newer}
        self._state.outbox.store_ledger(self._ledger)
