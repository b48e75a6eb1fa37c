"""The date and time, by the clocks of all the brokers, so that one wrong clock decides nothing."""

import logging
import statistics

from convoy.broker.base.peers import Peers
from convoy.broker.base.tasks import Tasks
from convoy.broker.directory.state import Directory
from convoy.log.logs import Logs

log = logging.getLogger(__name__)

_TOLERANCE_S = 5.0  # within it, this broker's own clock is the more exact, as beats take time to arrive
_WRONG_S = 600.0  # more than a pause makes a beat late


class Clock:
    """Keeps each broker's clock as an offset from the monotonic one, so it runs on while that one is down."""

    def __init__(self, tasks: Tasks, peers: Peers, directory: Directory, logs: Logs) -> None:
        self._tasks = tasks
        self._peers = peers
        self._directory = directory
        self._logs = logs
        self._offsets_s: dict[str, float] = {}
        self._heard: dict[str, float] = {}  # since the last tick
        self._ticked_s = tasks.now_s
        self._wrong: list[str] = []
        self.offset_s = 0.0  # of the agreed time
        self.was_set = False  # this broker's own clock, just before the last tick

    def hear(self, peer: str, unix_s: float) -> None:
        self._heard[peer] = unix_s

    def tick(self, now_s: float, own_unix_s: float) -> None:
        """Of two middle clocks the later counts, since a stamp that is too early gets things deleted."""
        if now_s - self._ticked_s < _TOLERANCE_S:  # or this broker was paused, and the beats may be old
            self._offsets_s.update((peer, unix_s - now_s) for peer, unix_s in self._heard.items())
        self._heard, self._ticked_s, name = {}, now_s, self._peers.name
        own_s = own_unix_s - now_s
        self.was_set = abs(own_s - self._offsets_s.get(name, own_s)) > _TOLERANCE_S
        self._offsets_s[name] = own_s
        known = {each: self._offsets_s[each] for each in (self._brokers() | {name}) & self._offsets_s.keys()}
        median_s = statistics.median_high(known.values())
        self.offset_s = own_s if abs(median_s - own_s) <= _TOLERANCE_S else median_s
        wrong = sorted(each for each, offset_s in known.items() if abs(offset_s - median_s) > _WRONG_S)
        if wrong and wrong != self._wrong:
            log.warning("the brokers' clocks disagree, which can hold the retention up", extra={"odd": wrong})
        self._wrong = wrong

    def own_unix_s(self) -> float:
        return self._tasks.now_s + self._offsets_s[self._peers.name]

    def unix_s(self) -> float:
        """The agreed time, for stamps."""
        return self._tasks.now_s + self.offset_s

    def passed_unix_s(self) -> float | None:
        """The time that every broker which is up has passed. None unless those are a majority."""
        up = self._up()
        if 2 * len(up) <= len(self._brokers()):
            return None
        return self._tasks.now_s + min(self._offsets_s[each] for each in up)

    def is_lone(self) -> bool:
        """Whether the brokers that are up have one clock between them."""
        return len({self._directory.brokers[each].machine for each in self._up()}) < 2

    def _up(self) -> set[str]:
        return self._brokers() & self._peers.beats.keys() & self._offsets_s.keys()

    def _brokers(self) -> set[str]:
        return self._directory.brokers.keys() - self._logs.written_off()
