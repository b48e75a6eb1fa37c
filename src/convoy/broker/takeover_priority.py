"""Lets a dead broker's runs go first: a busy broker holds its other runs' steps while they are taken over.

A takeover is about ten messages in a row, and each waits for a pass of some broker's event loop. Going to the
front of the inbox does not help, as the passes themselves are long. But a run whose answers are held asks for
no more, so the passes get short, on the voters too, and scouts leave the cores.
"""

from collections.abc import Callable, Set
from typing import Generic, TypeVar

T = TypeVar("T")

LEAST_HOLD_S = 0.8  # for the elections, and for the first saves of other heirs
MOST_HOLD_S = 2.0  # and as long a rest follows, so a peer that comes and goes cannot stop the runs


class TakeoverPriority(Generic[T]):
    """Stands before the inbox. Each run's messages keep their order."""

    def __init__(self, pass_on: Callable[[T], None]) -> None:
        self.holding = False
        self._pass_on = pass_on
        self._held: list[T] = []
        self._peers: Set[str] = frozenset()
        self._began_s = float("-inf")

    def hold(self, item: T) -> None:
        """Only while `holding`."""
        self._held.append(item)

    def tick(self, now_s: float, peers: Set[str], busy: bool, inheriting: bool) -> None:
        """`peers` are those in touch. It is `inheriting` until all the runs that it took over save again."""
        lost, self._peers = not self._peers <= peers, peers
        age_s = now_s - self._began_s
        if lost and busy and age_s >= 2 * MOST_HOLD_S and not self.holding:
            self.holding, self._began_s = True, now_s
        elif self.holding and age_s >= (MOST_HOLD_S if inheriting else LEAST_HOLD_S):
            self.release()

    def release(self) -> None:
        self.holding, held, self._held = False, self._held, []
        for item in held:
            self._pass_on(item)
