"""What holds a scouted loop back, in words, and what a declared resolution would make of it."""

from collections.abc import Iterable, Iterator
from math import isfinite, ldexp
from typing import NamedTuple

from convoy.client.base.wording import duration
from convoy.scenario.model.plan import Connection
from convoy.text import listed
from convoy.wire.messages.status import LoopLimit, LoopStatus, StopCause, WaitCause


class Outcome(NamedTuple):
    """What resolutions left of a step's time in measured vehicles."""

    share: float  # of its time before...
    trips: float  # ...and so many round trips more

    def step_s(self, before_s: float, trip_s: float) -> float:
        return self.share * before_s + self.trips * trip_s


class Rounding(NamedTuple):
    """The best and the worst that came of resolutions of so many bits."""

    bits: int
    best: Outcome
    worst: Outcome


# See journal/why-it-is-slow.md.
ROUNDINGS: dict[StopCause | None, list[Rounding]] = {
    "last bits": [
        Rounding(32, Outcome(0.1, 1 / 250), Outcome(0.3, 1 / 36)),  # faint noise makes that worst
        Rounding(16, Outcome(0.1, 1 / 250), Outcome(0.4, 1 / 140)),
    ],
    "integer": [Rounding(16, Outcome(0.2, 1 / 250), Outcome(1.0, 0.0))],
    "noise": [
        Rounding(32, Outcome(0.01, 1 / 30), Outcome(0.05, 1 / 12)),
        Rounding(16, Outcome(0.005, 1 / 250), Outcome(0.05, 1 / 70)),
    ],
    "resolution": [Rounding(16, Outcome(0.03, 1 / 250), Outcome(0.25, 1 / 70))],
}
BEHIND_INTEGERS = Outcome(0.1, 1 / 35)  # at worst, if noise hides a signal that cannot be rounded
_COARSER = 16  # a declared resolution is replaced only by one that is so many times as large

_CAUSES: dict[StopCause | WaitCause, str] = {
    "noise": "solver noise in {units} at {supplier}, which amplifies last bits a thousandfold or more",
    "integer": "an integer or stepped signal of {units} at {supplier}, whose changes are hard to foretell",
    "last bits": "the last bits of a signal of {units} at {supplier}",
    "resolution": "a resolution that is finer than the guesses for {units} at {supplier} get right",
    "cpu": "CPU at {supplier}, where the scout of {units} computes for {wait} a round",
    "link": "the link to {supplier}, on which the rows of {units} take {wait} a round",
    "crowd": "CPU that other work shares, for which {units} at {supplier} waits {wait} a round",
    "delay": "the {wait} round trip to {supplier}",
}
_REMEDIES: dict[StopCause | WaitCause, str] = {
    "noise": "Ask {supplier} for an export with a fixed-step solver. `convoy qualify` shows them the noise.",
    "integer": "Connect a continuous value instead, if there is one.",
    "cpu": "Ask {supplier} for a cheaper model or faster cores.",
    "link": "Ask {supplier} for more bandwidth, or run fewer at once.",
    "crowd": "Run fewer at once, or add cores at {supplier} or at the brokers.",
}


def reason_of(limit: LoopLimit) -> str:
    wait, stop = duration(limit.wait_s or 0.0), limit.stop
    text = _CAUSES[limit.cause].format(units=listed(limit.units), supplier=limit.supplier, wait=wait)
    if not stop:
        return text
    verb = "waits for" if stop.cause == "integer" else "stops at"
    return f"{text}: the proof {verb} {stop.signal} in {stop.share:.0%} of the rounds"


def remedy_of(limit: LoopLimit) -> str | None:
    return _REMEDIES.get(limit.cause, "").format(supplier=limit.supplier) or None


def roundings_of(loop: LoopStatus) -> list[Rounding]:
    return ROUNDINGS.get(loop.limit.stop.cause, []) if loop.limit and loop.limit.stop else []


def resolutions(
    loop: LoopStatus, connections: Iterable[Connection], bits: int
) -> Iterator[tuple[str, float]]:
    """For each input that has none, or a far finer one: one digit, near so many bits of its size."""
    for connection in connections:
        exponent = loop.exponents.get(connection.source)
        if exponent is not None:
            factor, offset = connection.conversion or (1.0, 0.0)
            value = abs(factor) * ldexp(1.0, exponent - bits) + ldexp(abs(offset), -bits)
            if isfinite(value := float(f"{value:.0e}")) and value > _COARSER * (connection.resolution or 0):
                yield connection.target, value
