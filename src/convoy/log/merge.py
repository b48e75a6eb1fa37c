"""Making up for a disk that may be old or empty.

A broker whose disk is not proven current starts a new life. It takes part in a log only once it has
*recovered* for that log's member set, by merging what its peers know of all the logs that ever named it.
The merge copies no records. It raises the promise, and sets a floor below which a vote is not sure.
"""

from collections.abc import Callable

from convoy.log.messages import Answer, Ask, Summary
from convoy.log.model import START, Members
from convoy.log.node import Node

ASK_AGAIN_S = 1.0
ASK_SOON_S = 0.1
_NONCE_BITS = 32


class Merge:
    """A broker's lives, and the member sets that the present one has recovered for."""

    def __init__(self, node: Node, adopt: Callable[[Summary], None]) -> None:
        self._node = node
        self._ledger = node.ledger
        self._adopt = adopt
        self._answers: dict[str, set[frozenset[str]]] = {}  # only those given knowing every life that we know
        self._wanted: dict[frozenset[str], None] = {}
        self._recovered: set[tuple[str, ...]] = set()
        self._ask_at_s: dict[str, float] = {}

    def begin_life(self, above: int) -> None:
        """The nonce tells this life from an earlier one that chose the same count and was forgotten."""
        life = ((above >> _NONCE_BITS) + 1) << _NONCE_BITS | self._node.random.getrandbits(_NONCE_BITS)
        self._ledger.circles, self._ledger.quorums = [], []
        self._recovered.clear()
        self._node.outbox.drop_messages()
        self._set_lives({self._node.name: life})

    def learn(self, lives: dict[str, int]) -> list[str]:
        """Registers newer lives, and returns whose they are. A newer one of our own ends this life."""
        newer = {name: life for name, life in lives.items() if life > self._ledger.lives.get(name, 0)}
        if newer:
            self._set_lives(newer)
        if self._node.name in newer:
            self.begin_life(newer[self._node.name])
        return list(newer)

    def recovered(self, members: Members) -> bool:
        """Whether this broker may vote and acknowledge among these members."""
        for names in members.sets:
            if names not in self._recovered:
                if self._node.name in names and not self._recovered_for(frozenset(names)):
                    self._wanted[frozenset(names)] = None
                    return False
                self._recovered.add(names)
        return True

    def covers(self, names: frozenset[str] | set[str]) -> bool:
        """Whether this life has merged from all of these brokers at once."""
        others = names.difference(self._ledger.written_off, [self._node.name])
        return not others or any(others <= circle for circle in self._ledger.circles)

    def poll(self) -> None:
        node = self._node
        self._wanted = {names: None for names in self._wanted if not self._recovered_for(names)}
        covered = self.covers(node.peers.alive)
        if covered and not self._wanted:
            return
        for peer in node.peers.names:
            if peer not in node.peers.alive or node.now_s < self._ask_at_s.get(peer, 0.0):
                continue
            answer = self._answers.get(peer)
            wanted = [names for names in self._wanted if peer in names and names not in (answer or ())]
            if wanted or (answer is None and not covered):
                node.outbox.send(peer, Ask(wanted, again=answer is not None))
                self._ask_at_s[peer] = node.now_s + ASK_AGAIN_S

    def on_ask(self, peer: str, ask: Ask) -> None:
        recovered_for = [names for names in ask.wanted if self.recovered(Members(tuple(sorted(names))))]
        if ask.again and not recovered_for:
            return
        summaries = [
            Summary(log, r.head.promised, max(r.position, r.head.floor), r.known, r.head.involved, r.members)
            for log, r in self._node.replicas.items()
            if peer in r.head.involved
        ]
        # Deletions too, or a broker that had forgotten one would help an old disk to revive the log.
        summaries += [
            Summary(log, 0, START, START, involved, None, deleted=True)
            for log, involved in self._node.deleted.items()
            if peer in involved
        ]
        self._node.outbox.send(peer, Answer(self._ledger.lives, recovered_for, summaries))

    def on_answer(self, peer: str, answer: Answer) -> bool:
        """Says whether the answer counts. One from before somebody's new life does not."""
        self._ask_at_s[peer] = self._node.now_s + ASK_SOON_S
        if answer.lives != self._ledger.lives:
            return False
        for summary in answer.summaries:
            if not self.covers(frozenset(summary.involved)):
                self._adopt(summary)
        self._answers.setdefault(peer, set()).update(answer.recovered_for)
        circle = frozenset(self._answers)
        if not self.covers(circle):
            self._ledger.circles = [old for old in self._ledger.circles if not old <= circle] + [circle]
            self._node.outbox.store_ledger(self._ledger)
        for members in dict.fromkeys(summary.members for summary in answer.summaries):
            if members:
                self.recovered(members)  # or else ask for it now, while the peers that can help are alive
        return True

    def _recovered_for(self, names: frozenset[str]) -> bool:
        if names in self._ledger.quorums or self.covers(names):
            return True
        # So many recovered peers meet every majority that an earlier life of ours was part of.
        if sum(names in self._answers.get(peer, ()) for peer in names) < len(names) - len(names) // 2:
            return False
        self._ledger.quorums.append(names)
        self._node.outbox.store_ledger(self._ledger)
        return True

    def _set_lives(self, newer: dict[str, int]) -> None:
        self._ledger.lives = self._ledger.lives | newer  # a new dict, since queued messages hold the old one
        self._answers.clear()
        self._node.outbox.store_ledger(self._ledger)
