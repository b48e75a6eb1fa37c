"""Keeps a model that has blown up on a wild guess from spoiling the guesses of its whole loop.

Rounds shrink an error by a digit or two each, so a row of 1e200 would hold the loop in lockstep for minutes.
"""

import numpy as np

from convoy.wire._native import Rows

_WILD = 2.0**20  # times the largest size that a cell is known to have had, or 1
_MARGIN_STEPS = 32  # the rows just before a wild one are on their way there


class Bounds:
    """For one group's output cells. Those of other types, read as Float64, are tiny or are NaN."""

    def __init__(self, cells: int) -> None:
        self._most = np.full(cells, _WILD)

    def tame_steps(self, scouted: bytes, count: int, known: Rows, proven_step: int) -> int:
        """How many of these rows to keep. A true leap costs a few rounds, until it is proven."""
        with np.errstate(all="ignore"):
            sizes = np.abs(np.frombuffer(scouted).reshape(count, known.cells))
            if not (sizes > self._most).any():
                return count
            proven = _WILD * np.abs(np.frombuffer(known.get(proven_step, 1)))
            self._most = np.where(proven > self._most, proven, self._most)
            wild = np.flatnonzero((sizes > self._most).any(axis=1))
        return max(int(wild[0]) - _MARGIN_STEPS, int(wild[0]) // 2) if len(wild) else count
