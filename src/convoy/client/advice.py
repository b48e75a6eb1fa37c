"""What holds a scouted loop back, in words, and what a declared resolution would make of it."""

from collections.abc import Iterable, Iterator
from math import isfinite, ldexp
from typing import NamedTuple

from convoy.client.wording import duration
from convoy.scenario.plan import Connection
from convoy.scenario.wording import listed
from convoy.wire.status import LoopLimit, LoopStatus, StopCause, WaitCause


class Rounding(NamedTuple):
    """What resolutions of so many bits left of a step's time in measured vehicles."""

    bits: int
    share: float  # of its time without them...
    trips: float  # ...and so many round trips more


# See journal/why-it-is-slow.md. No resolution helped a loop that waits for an integer.
ROUNDINGS: dict[StopCause | None, list[Rounding]] = {
    "last bits": [Rounding(32, 0.45, 1 / 230)],
    "noise": [Rounding(32, 0.1, 1 / 22), Rounding(16, 0.03, 1 / 70)],
}

_CAUSES: dict[StopCause | WaitCause, str] = {
    "noise": "solver noise in {units} at {supplier}, which amplifies last bits a thousandfold or more",
    "integer": "an integer or stepped signal of {units} at {supplier}, whose changes cannot be foretold",
    "last bits": "the last bits of a signal of {units} at {supplier}",
    "cpu": "CPU at {supplier}, where the scout of {units} computes for {wait} a round",
    "link": "the link to {supplier}, on which the rows of {units} take {wait} a round",
    "crowd": "CPU that other work shares, for which {units} at {supplier} waits {wait} a round",
    "delay": "the {wait} round trip to {supplier}",
}
_REMEDIES: dict[StopCause | WaitCause, str] = {
    "noise": "Ask {supplier} for an export with a fixed-step solver. `convoy qualify` shows them the noise.",
    "integer": "A resolution elsewhere gains little. Connect a continuous value instead, if there is one.",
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
    """For each input that can have one and has none: one digit, near so many bits of its size."""
    for connection in connections:
        exponent = loop.exponents.get(connection.source)
        if exponent is not None and not connection.resolution:
            factor, offset = connection.conversion or (1.0, 0.0)
            value = abs(factor) * ldexp(1.0, exponent - bits) + ldexp(abs(offset), -bits)
            if isfinite(value := float(f"{value:.0e}")) and value:
                yield connection.target, value
