# Runs at commit e58d9716, as src/convoy/client/tuning/scatter.py.
"""Tells a tuning's errors from the *scatter* that a change of last bits alone gives. No I/O.

One twin is a poor measure of one output's scatter. So the family's twins are pooled, and errors are held
closely only together. journal/tuning.md has the stricter rules that were tried.
"""

from collections.abc import Sequence
from itertools import chain
from statistics import median_high

from msgspec import Struct

from convoy.client.tuning.errors import Error, in_words, percent

USUAL, MOST = 3, 10  # times their scatter: what most errors may be, and each


class Excess(Struct, frozen=True):
    """An error above the tolerance, beside the most that last bits alone moved the same thing."""

    run: int  # its place among those that were measured
    error: Error
    by_last_bits: float
    is_scatter: bool

    def __str__(self) -> str:
        beside = f" (last bits: {percent(self.by_last_bits)})" * (self.error.kind != "verdict")
        return in_words(self.error) + beside


def excesses(
    found: Sequence[Sequence[Error]], noise: Sequence[Sequence[Error]], tolerance: float
) -> list[Excess]:
    """The worst first, given each run's errors and its twin's. A changed verdict is never scatter.

    Nor is anything, unless last bits alone break the tolerance in the same run, or for the same thing.
    """
    scatter = {(e.kind, e.name): e for e in sorted(chain(*noise), key=lambda each: each.share)}
    outside: list[tuple[int, Error, float, bool]] = []
    for run, own in enumerate(found):
        is_unsteady = any(each.of(tolerance) > 1 for each in noise[run])
        for error in (each for each in own if each.of(tolerance) > 1):
            twin = scatter.get((error.kind, error.name), Error(error.kind, error.name, error.signal, 0.0))
            is_near = error.kind != "verdict" and error.share <= MOST * twin.share
            outside.append((run, error, twin.share, is_near and (is_unsteady or twin.of(tolerance) > 1)))
    unusual = [error.share > USUAL * share for _, error, share, is_near in outside if is_near]
    is_usual = not median_high(unusual or [False])
    outside.sort(key=lambda each: -each[1].of(tolerance))
    return [Excess(run, error, share, is_near and is_usual) for run, error, share, is_near in outside]


def each_once(found: Sequence[Excess], is_scatter: bool) -> list[Excess]:
    """The first for each output, figure or verdict."""
    first: dict[tuple[str, str], Excess] = {}
    for each in found:
        if each.is_scatter == is_scatter:
            first.setdefault((each.error.kind, each.error.name), each)
    return list(first.values())
