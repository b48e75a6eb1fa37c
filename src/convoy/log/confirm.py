"""Proving in one round trip that this broker is still the master of many logs."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

from convoy.log.messages import Confirm, Confirmed
from convoy.log.replica import Lead
from convoy.log.state import LogState

CONFIRM_S = 1.0


@dataclass(slots=True)
class _Round:
    """One question to the peers, and the answers so far."""

    done: Callable[[set[str]], None]
    until_s: float
    unproven: dict[str, tuple[Lead, set[str]]]  # with the brokers that have agreed
    proven: set[str]
    awaited: set[str]  # the brokers that have yet to answer


class Confirmations:
    """If a majority has promised no higher epoch after a round began, no newer master had saved anything."""

    def __init__(self, state: LogState) -> None:
        self._state = state
        self._serial = state.random.getrandbits(48)  # so that an answer to an earlier boot matches nothing
        self._rounds: dict[int, _Round] = {}

    def begin(self, logs: Iterable[str], done: Callable[[set[str]], None]) -> None:
        state = self._state
        self._serial += 1
        round_ = self._rounds[self._serial] = _Round(done, state.now_s + CONFIRM_S, {}, set(), set())
        questions: dict[str, dict[str, int]] = {}
        for log in logs:
            replica = state.replicas.get(log)
            if replica and replica.lead and replica.lead.announced and replica.members:
                round_.unproven[log] = (replica.lead, set())
                for peer in replica.members.everyone:
                    if peer != state.name and peer in state.present(replica):
                        questions.setdefault(peer, {})[log] = replica.lead.epoch
        round_.awaited.update(questions)
        for peer, epochs in questions.items():
            state.outbox.send_now(peer, Confirm(self._serial, epochs))
        self.on_confirmed(state.name, Confirmed(self._serial, list(round_.unproven)))

    def on_confirm(self, peer: str, confirm: Confirm) -> None:
        replicas = self._state.replicas
        held = filter(None, map(replicas.get, confirm.epochs))
        logs = [replica.log for replica in held if replica.head.promised == confirm.epochs[replica.log]]
        self._state.outbox.send_now(peer, Confirmed(confirm.serial, logs))

    def on_confirmed(self, peer: str, confirmed: Confirmed) -> None:
        state, round_ = self._state, self._rounds.get(confirmed.serial)
        if round_ is None:
            return
        for log in confirmed.logs:
            replica = state.replicas.get(log)
            if log not in round_.unproven or replica is None or replica.members is None:
                continue
            lead, agreed = round_.unproven[log]
            # A peer that has not acknowledged in its present life may have forgotten a promise.
            if peer == state.name or (peer in lead.progress and lead.progress[peer].counts):
                agreed.add(peer)
            if replica.lead is lead and state.majority(replica.members, agreed):
                del round_.unproven[log]
                round_.proven.add(log)
        round_.awaited.discard(peer)
        if not (round_.unproven and round_.awaited):
            self._finish(confirmed.serial)

    def poll(self) -> None:
        for serial, round_ in list(self._rounds.items()):
            if self._state.now_s >= round_.until_s or round_.awaited.isdisjoint(self._state.peers.alive):
                self._finish(serial)

    def _finish(self, serial: int) -> None:
        round_ = self._rounds.pop(serial)
        self._state.notify(partial(round_.done, round_.proven))
