"""Where the rows of all a broker's lent loops arrive, and their inputs leave. See `lockstep`."""

from collections.abc import Callable, Iterator
from math import inf

from convoy.master._native import Circuit, Wave, route
from convoy.wire.messages.hosting import Message
from convoy.wire.messages.stepping import FromHost, Inputs

_SPAN_S = 6.0  # longer than any loop stays lent, so each asks for its patience in every span

_WAVE_RUNS = range(4, 48)  # fewer gain little by one, and with more, frames fill by themselves


class Switchboard:
    """One native call takes a frame's rows, whichever runs they belong to."""

    def __init__(self, send: Callable[[str, Message], None]) -> None:
        self.routes: dict[str, tuple[Circuit, int]] = {}  # by copy
        self.due: list[str] = []  # the runs whose circuits have met a limit
        # By host. Whoever lets one wait must send it before any other message to that host.
        self.outboxes: dict[str, list[Inputs]] = {}
        self.opened: dict[str, None] = {}  # the hosts that have new inputs, apart from those of waves
        self.stirred: dict[Wave, None] = {}  # these have had answers. `on_news` must empty both
        self.on_news: Callable[[], None] = self._send_at_once
        # By host: when the latest span began, and the least that was asked for in it and in the one before.
        self._patience: dict[str, tuple[float, float, float]] = {}
        # By batch, with the runs that have asked for it in this span and in the last.
        self._waves: dict[str, tuple[Wave, set[str], set[str]]] = {}
        self._span_began_s = -inf
        self._send = send

    def route(self, host: str, messages: Iterator[FromHost], now_s: float) -> FromHost | None:
        """Takes messages up to the first that is for Python, and gives that."""
        other = route(messages, host, now_s, self.routes, self.outboxes, self.opened, self.stirred, self.due)
        if self.opened or self.stirred:
            self.on_news()
        return other

    def ask_for_patience(self, host: str, patience_s: float, now_s: float) -> None:
        """A lent loop's inputs for this host may wait so long at most."""
        began_s, least_s, earlier_s = self._patience.get(host, (-inf, inf, inf))
        if now_s >= began_s + _SPAN_S:
            began_s, least_s, earlier_s = now_s, inf, least_s if now_s < began_s + 2 * _SPAN_S else inf
        self._patience[host] = began_s, min(least_s, patience_s), earlier_s

    def patience_s(self, host: str, now_s: float) -> float:
        began_s, least_s, earlier_s = self._patience.get(host, (-inf, inf, inf))
        return min(least_s, earlier_s) if now_s < began_s + 2 * _SPAN_S else 0.0

    def wave_for(self, batch: str, run_id: str, now_s: float) -> Wave | None:
        """Of its batch's runs that ask. A batch ends with its slowest run, so they can wait for it."""
        if now_s >= self._span_began_s + _SPAN_S:
            self._span_began_s = now_s
            self._waves = {
                each: (wave, set(), asked) for each, (wave, asked, _) in self._waves.items() if asked
            }
        wave, asked, earlier = self._waves.setdefault(batch, (Wave(), set(), set()))
        asked.add(run_id)
        return wave if max(len(asked), len(earlier)) in _WAVE_RUNS else None

    def forget(self, host: str) -> None:
        self._patience.pop(host, None)

    def _send_at_once(self) -> None:
        while self.stirred:
            self.stirred.popitem()[0].leave(0.0)
        self.opened.clear()
        while self.outboxes:
            host, outbox = self.outboxes.popitem()
            for message in outbox:
                self._send(host, message)
