"""Whose turn it is, wherever companies and their people compete. See journal/fair-shares.md."""

from collections.abc import Hashable

Owner = tuple[str, Hashable]  # a company, and one of its people

_NEGLIGIBLE = 1e-6


class RecentUse:
    """How much of something each company and each person has lately had."""

    def __init__(self, half_life_s: float) -> None:
        self._half_life_s = half_life_s
        self._use: dict[str | Owner, float] = {}

    def add(self, owner: Owner, amount: float) -> None:
        for who in owner[0], owner:
            self._use[who] = self._use.get(who, 0.0) + amount

    def fade(self, elapsed_s: float) -> None:
        kept = 0.5 ** (elapsed_s / self._half_life_s)
        self._use = {who: use * kept for who, use in self._use.items() if use * kept > _NEGLIGIBLE}

    def is_below(self, owner: Owner, fraction: float) -> bool:
        """Whether it has had less than this part of what all have had."""
        total = sum(use for who, use in self._use.items() if isinstance(who, str))
        return self._use.get(owner, 0.0) < fraction * total

    def turn(self, owner: Owner, share: float, priority: int = 0) -> tuple[float, int, float]:
        """The lowest goes first: by the company's use for its share, by priority, and by the person's use."""
        return self._use.get(owner[0], 0.0) / share, -priority, self._use.get(owner, 0.0)
