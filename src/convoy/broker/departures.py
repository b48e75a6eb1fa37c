"""Meters the frames that take steps to hosts: on each link, at most one in the time that its loops can spare.

A frame leaves at once if its link has been quiet, so a lone run never waits. Under load, frames fill up.

Loops whose hosts are all equally far have no time to spare. Their inputs leave in *waves* instead: the next
once the last has been answered. So they step together, and one frame a step serves them all.
"""

import asyncio
import time
from collections.abc import Callable

from convoy.master._native import Wave
from convoy.master.switchboard import Switchboard
from convoy.wire.messages.stepping import Inputs

_FINEST_S = 0.001  # of the event loop's timers
# Once half of a wave has answered, the rest get as long again, within these bounds. Later ones miss a wave.
_LEAST_GRACE_S, _LONGEST_GRACE_S = 0.002, 0.015
_LONGEST_WAVE_S = 0.2
_RIDE_S = 0.1  # a second copy's block waits so long for a frame to ride in


class Departures:
    """Empties a switchboard's outboxes."""

    def __init__(self, switchboard: Switchboard, send_all: Callable[[str, list[Inputs]], None]) -> None:
        self._switchboard = switchboard
        self._send_all = send_all
        self._loop = asyncio.get_running_loop()
        self._left_s: dict[str, float] = {}  # by host: when its last frame did
        self._scheduled: set[str] = set()  # the hosts whose outboxes wait for a timer
        self._riders: dict[str, list[Inputs]] = {}  # by host, each while it has a timer
        self._will_dispatch = False
        self._deadlines: dict[Wave, tuple[asyncio.TimerHandle, bool]] = {}  # and whether it ends a grace
        switchboard.on_news = self._note_news

    def join(self, host: str, inputs: Inputs) -> bool:
        """Lets a small block, for which no loop waits, go with the next frame. False if no loop is lent."""
        if not self._switchboard.routes:
            return False
        if host not in self._riders:
            self._riders[host] = []
            wait_s = self._left_s.get(host, 0.0) + _RIDE_S - time.monotonic()
            self._loop.call_later(max(wait_s, 0.0), self._send_riders, host)
        self._riders[host].append(inputs)
        return True

    def send_now(self, host: str) -> None:
        frame = self._switchboard.outboxes.pop(host, [])
        if riders := self._riders.get(host):
            frame += riders
            riders.clear()
        if frame:
            self._left_s[host] = time.monotonic()
            self._send_all(host, frame)

    def forget(self, host: str) -> None:
        self._left_s.pop(host, None)
        self._switchboard.forget(host)

    def _note_news(self) -> None:
        board = self._switchboard
        while board.stirred:
            self._watch(board.stirred.popitem()[0])
        if board.opened and not self._will_dispatch:  # once all the frames that have come by now are read
            self._will_dispatch = True
            self._loop.call_soon(self._dispatch)

    def _watch(self, wave: Wave) -> None:
        if not wave.awaited:
            self._launch(wave)
            return
        is_half_back, (timer, was_half_back) = (
            2 * wave.awaited <= wave.size,
            self._deadlines.get(wave, (None, None)),
        )
        if is_half_back != was_half_back:
            if timer:
                timer.cancel()
            grace_s = min(max(time.monotonic() - wave.left_s, _LEAST_GRACE_S), _LONGEST_GRACE_S)
            timer = self._loop.call_later(grace_s if is_half_back else _LONGEST_WAVE_S, self._launch, wave)
            self._deadlines[wave] = timer, is_half_back

    def _launch(self, wave: Wave) -> None:
        if deadline := self._deadlines.pop(wave, None):
            deadline[0].cancel()
        for host in wave.leave(time.monotonic()):
            self.send_now(host)

    def _dispatch(self) -> None:
        self._will_dispatch, board, now_s = False, self._switchboard, time.monotonic()
        hosts, board.opened = board.opened, {}
        for host in hosts:
            if host in self._scheduled:
                continue
            wait_s = self._left_s.get(host, 0.0) + board.patience_s(host, now_s) - now_s
            if wait_s < _FINEST_S / 2:
                self.send_now(host)
            else:
                self._scheduled.add(host)
                self._loop.call_later(wait_s, self._depart, host)

    def _depart(self, host: str) -> None:
        self._scheduled.remove(host)
        self.send_now(host)

    def _send_riders(self, host: str) -> None:
        if self._riders[host]:
            self.send_now(host)
        del self._riders[host]
