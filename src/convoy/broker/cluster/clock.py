"""The date, by the clocks of all the brokers' machines, and the time for which this broker has run."""

import logging
import statistics

from convoy.broker.base.tasks import Tasks
from convoy.broker.directory.state import Directory
from convoy.wire.messages.peers import Stopwatch

log = logging.getLogger(__name__)

_TOLERANCE_S = 5.0  # within it, this broker's own clock is the more exact, as beats take time to arrive
_PAUSE_S = 5.0  # a longer gap between ticks is a pause, or a jump of the monotonic clock
_WRONG_S = 600.0  # more than a pause makes a beat late


class Clock:
    """Keeps each broker's clock as an offset from the monotonic one, so it runs on while that one is down."""

    def __init__(self, name: str, tasks: Tasks, directory: Directory, start: int) -> None:
        """`start` is random, and tells this start's stopwatch from the last."""
        self._name = name
        self._tasks = tasks
        self._directory = directory
        self._offsets_s: dict[str, float] = {}
        self._heard: dict[str, float] = {}  # since the last tick
        self._ticked_s = tasks.now_s
        self._wrong: list[str] = []
        self._start, self._running_s = start, 0.0
        self.offset_s = 0.0  # of the agreed time
        self.was_set = False  # this broker's own clock, just before the last tick

    def hear(self, peer: str, unix_s: float) -> None:
        self._heard[peer] = unix_s

    def tick(self, now_s: float, own_unix_s: float) -> None:
        """Each machine has one vote, by the broker that was last heard from it."""
        own_s, heard = own_unix_s - now_s, {self._name: own_unix_s}
        self.was_set = abs(own_s - self._offsets_s.get(self._name, own_s)) > _TOLERANCE_S
        if now_s - self._ticked_s < _PAUSE_S:  # or else the beats may be old, and the time is unknown
            heard = self._heard | heard
            self._running_s += now_s - self._ticked_s
        self._heard, self._ticked_s = {}, now_s
        for name, unix_s in heard.items():
            self._offsets_s.pop(name, None)
            self._offsets_s[name] = unix_s - now_s
        machines = self.machines()
        votes = {machines[name]: offset_s for name, offset_s in self._offsets_s.items() if name in machines}
        median_s = statistics.median_high(votes.values() or [own_s])
        self.offset_s = own_s if abs(median_s - own_s) <= _TOLERANCE_S else median_s
        wrong = sorted(each for each, offset_s in votes.items() if abs(offset_s - median_s) > _WRONG_S)
        if wrong and wrong != self._wrong:
            log.warning("the brokers' clocks disagree", extra={"odd": wrong})
        self._wrong = wrong

    def stopwatch(self) -> Stopwatch:
        since_tick_s = self._tasks.now_s - self._ticked_s
        return Stopwatch(self._start, self._running_s + (since_tick_s if since_tick_s < _PAUSE_S else 0.0))

    def own_unix_s(self) -> float:
        return self._tasks.now_s + self._offsets_s[self._name]

    def unix_s(self) -> float:
        """The agreed time, for stamps and invitations."""
        return self._tasks.now_s + self.offset_s

    def machines(self) -> dict[str, str]:
        """The machine of each broker whose clocks count."""
        return {
            name: at.machine
            for name, at in self._directory.brokers.items()
            if name not in self._directory.lost
        }
