"""How long a copy's replay would take if its host died, and the heirs had to replay all the others too."""

from bisect import bisect
from collections.abc import Iterable
from itertools import accumulate


class SharedReplays:
    """The replays of all a host's copies, sharing the heirs' cores."""

    def __init__(self, replays_s: Iterable[float], heir_cores: float) -> None:
        self._replays_s = sorted(replays_s)
        self._sums_s = [0.0, *accumulate(self._replays_s)]
        self._cores = heir_cores

    def shared_s(self, replay_s: float) -> float:
        """Replays share the cores evenly. It waits for all of each shorter one, and as long for the rest."""
        shorter = bisect(self._replays_s, replay_s)
        work_s = self._sums_s[shorter] + replay_s * (len(self._replays_s) - shorter)
        return max(work_s / self._cores, replay_s)
