"""Proving in one round trip that this broker is still the master of many logs."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

from convoy.log.messages import Confirm, Confirmed
from convoy.log.node import Node
from convoy.log.replica import Lead

CONFIRM_S = 1.0


@dataclass(slots=True)
class _Round:
    done: Callable[[set[str]], None]
    until_s: float
    unproven: dict[str, tuple[Lead, set[str]]]  # with the brokers that have agreed
    proven: set[str]
    awaited: set[str]  # the brokers that have yet to answer


class Confirmations:
    """If a majority has promised no higher epoch after a round began, no newer master had saved anything."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._serial = node.random.getrandbits(48)  # so that an answer to an earlier boot matches nothing
        self._rounds: dict[int, _Round] = {}

    def begin(self, logs: Iterable[str], done: Callable[[set[str]], None]) -> None:
        node = self._node
        self._serial += 1
        round_ = self._rounds[self._serial] = _Round(done, node.now_s + CONFIRM_S, {}, set(), set())
        questions: dict[str, dict[str, int]] = {}
        for log in logs:
            replica = node.replicas.get(log)
            if replica and replica.lead and replica.lead.announced and replica.members:
                round_.unproven[log] = (replica.lead, set())
                for peer in replica.members.everyone:
                    if peer != node.name and peer in node.present(replica):
                        questions.setdefault(peer, {})[log] = replica.lead.epoch
        round_.awaited.update(questions)
        for peer, epochs in questions.items():
            node.outbox.send_now(peer, Confirm(self._serial, epochs))
        self.on_confirmed(node.name, Confirmed(self._serial, list(round_.unproven)))

    def on_confirm(self, peer: str, confirm: Confirm) -> None:
        replicas = self._node.replicas
        logs = [
            log for log, e in confirm.epochs.items() if log in replicas and replicas[log].head.promised == e
        ]
        self._node.outbox.send_now(peer, Confirmed(confirm.serial, logs))

    def on_confirmed(self, peer: str, confirmed: Confirmed) -> None:
        node, round_ = self._node, self._rounds.get(confirmed.serial)
        if round_ is None:
            return
        for log in confirmed.logs:
            replica = node.replicas.get(log)
            if log not in round_.unproven or replica is None or replica.members is None:
                continue
            lead, agreed = round_.unproven[log]
            # A peer that has not acknowledged in its present life may have forgotten a promise.
            if peer == node.name or (peer in lead.progress and lead.progress[peer].counts):
                agreed.add(peer)
            if replica.lead is lead and node.majority(replica.members, agreed):
                del round_.unproven[log]
                round_.proven.add(log)
        round_.awaited.discard(peer)
        if not (round_.unproven and round_.awaited):
            self._finish(confirmed.serial)

    def poll(self) -> None:
        for serial, round_ in list(self._rounds.items()):
            if self._node.now_s >= round_.until_s or round_.awaited.isdisjoint(self._node.peers.alive):
                self._finish(serial)

    def _finish(self, serial: int) -> None:
        round_ = self._rounds.pop(serial)
        self._node.notify(partial(round_.done, round_.proven))
