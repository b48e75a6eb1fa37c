"""Shares runs out among faults that can each have hit only so many: a bipartite matching."""

from collections import defaultdict


class Victims:
    """Which runs each fault is taken to have hit. Faults are numbers."""

    def __init__(self, most_runs: dict[int, int]) -> None:
        self._most_runs = most_runs
        self._runs = defaultdict[int, set[str]](set)
        self._possible: dict[str, set[int]] = {}

    def add(self, run: str, possible: set[int]) -> bool:
        """Gives the run one more of these faults. False if none has room, however the others are moved."""
        self._possible[run] = possible
        return self._place(run, set())

    def _place(self, run: str, tried: set[int]) -> bool:
        for fault in sorted(self._possible[run]):
            runs = self._runs[fault]
            if fault in tried or run in runs:
                continue
            tried.add(fault)
            if len(runs) == self._most_runs[fault]:
                runs.discard(next((other for other in sorted(runs) if self._place(other, tried)), ""))
            if len(runs) < self._most_runs[fault]:
                runs.add(run)
                return True
        return False
