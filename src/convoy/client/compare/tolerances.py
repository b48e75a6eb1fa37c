"""How far a signal may move in a comparison: in value, as a share of its value, and in time."""

import math
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import measures, patterns
from convoy.scenario.model.definition import at
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.plan import STEP_TOLERANCE
from convoy.scenario.quantities import unit_words
from convoy.text import quoted

Amount = float | str
"""A number, or one with its unit, as in "5 mV"."""

Amounts = Amount | Mapping[str, Amount] | list[tuple[str, Amount]] | None
"""One for all signals, or some with their patterns. Of those that fit a signal, the last counts."""


class Tolerance(NamedTuple):
    """One signal's, in its own unit."""

    absolute: float = 0.0
    relative: float = 0.0
    steps: int = 0


class _Entry:
    """One tolerance as it was given, with the pattern of its signals."""

    def __init__(self, kind: str, pattern: str, amount: Amount) -> None:
        self.kind, self.pattern = kind, pattern
        self.text = f"{kind} tolerance {quoted(amount)}" + (pattern != "*") * f" for {quoted(pattern)}"
        self.used = False  # it fitted a signal
        self.counted = False  # and was the last to do so
        self.loosened_by: _Entry | None = None  # a later one, for all the same names, that allowed more
        digits, _, self._unit = str(amount).replace("%", " %").strip().partition(" ")
        self._unit = self._unit.strip()
        with at(self.text):
            try:
                self._number = float(digits)
            except ValueError:
                raise Refused('must be a number, or one with its unit, as in "5 mV"') from None
            if not 0 <= self._number < math.inf:
                raise Refused("must be finite, and not below 0")
            if kind != "absolute":
                self._number = self._in(Variable("", unit="s" if kind == "time" else "1"))
                self._unit = ""

    def _in(self, variable: Variable) -> float:
        given = Variable("", unit=self._unit, relative=True)  # a distance has no offset
        factor, _ = measures.conversion(given, replace(variable, relative=True)) or (1.0, 0.0)
        return self._number * abs(factor)

    def of(self, name: str, variable: Variable) -> float | None:
        """None if it is not meant for this signal, which has another name or measures something else.

        Refused if it may be meant, but cannot be converted.
        """
        if not patterns.fits(name, [self.pattern]) or (self._unit and not variable.unit):
            return None
        is_state = variable.type == "Boolean" or variable.items  # no distance lies between two of them
        if is_state and self.kind != "time" and self.pattern != name:
            self.used = True  # so it is no typo
            return None
        mixes_torque = unit_words.is_torque(self._unit) != unit_words.is_torque(variable.unit or "")
        if self._unit and mixes_torque and self.pattern != name and measures.likely(variable):
            return None
        try:
            amount = self._in(variable)
        except Refused as why:
            if self._may_measure(variable):
                raise Refused(
                    f"the {self.text} cannot be applied to {name}: {why}; follow it with a plain number in "
                    f"that signal's own unit, as in {quoted(f'{name}=0.1')}"
                ) from None
            return None
        self.used = True
        return amount

    def _may_measure(self, variable: Variable) -> bool:
        """A unit that nobody defines may be of any quantity. That counts if a pattern picks the signal."""
        unit, base, own = variable.unit or "", measures.likely(variable), unit_words.quantity(self._unit)
        is_spelled = bool(measures.spelled_as(unit, Variable("", unit=self._unit)))
        if quantity := base.exponents if base else unit_words.quantity(unit):
            # Exporters often leave the radian out of a rate of turning, as in 1/min.
            but_for_radians = own and any(own[:-1]) and quantity[:-1] == own[:-1]
            return quantity == own or bool(but_for_radians and (is_spelled or self.pattern != "*"))
        return is_spelled or self.pattern != "*"


class Tolerances:
    """All of a comparison's tolerances, looked up by signal."""

    def __init__(self, absolute: Amounts = None, relative: Amounts = None, time: Amounts = None) -> None:
        self._entries = [
            _Entry(kind, pattern, amount)
            for kind, amounts in (("absolute", absolute), ("relative", relative), ("time", time))
            for pattern, amount in _listed(amounts)
        ]

    def of(self, name: str, variable: Variable, step_s: float) -> Tolerance | None:
        """None if the signal has none, so that its bits must be equal."""
        fitting: list[tuple[_Entry, float]] = []
        refusal = None  # about an absolute one that would have replaced an earlier one
        for each in self._entries:
            try:
                amount = each.of(name, variable)
            except Refused as why:
                refusal = why if fitting else None
                continue
            if amount is not None:
                fitting.append((each, amount))
                refusal = None if each.kind == "absolute" else refusal
        if refusal:
            raise refusal
        last = {entry.kind: (entry, amount) for entry, amount in fitting}
        for entry, amount in fitting:
            winner, allowed = last[entry.kind]
            winner.counted = True
            if allowed > amount and patterns.fits(entry.pattern, [winner.pattern]):
                entry.loosened_by = winner
        found = {kind: amount for kind, (_, amount) in last.items()}
        if not found:
            return None
        steps = math.floor(min(found.get("time", 0.0) / step_s + STEP_TOLERANCE, 1e18))
        return Tolerance(found.get("absolute", 0.0), found.get("relative", 0.0), steps)

    def require_all_used(self) -> None:
        """One that fitted no signal of any run is likely a typo, and one that never counted is misplaced."""
        for entry in self._entries:
            if not entry.used:
                raise Refused(f"the {entry.text} fits no signal, by name and unit")
            if entry.loosened_by and not entry.counted:
                raise Refused(
                    f"the {entry.text} has no effect, since the {entry.loosened_by.text} follows it "
                    "and the last that fits counts; give the general one first"
                )


def _listed(amounts: Amounts) -> Iterable[tuple[str, Amount]]:
    if isinstance(amounts, Mapping):
        return amounts.items()
    return amounts if isinstance(amounts, list) else [] if amounts is None else [("*", amounts)]


def by_pattern(words: Iterable[str]) -> list[tuple[str, Amount]]:
    """Words such as `0.01` and `pack.*=5 mV`, in their order."""
    parts = (word.rpartition("=") for word in words)
    return [(pattern.strip() or "*", amount) for pattern, _, amount in parts]
