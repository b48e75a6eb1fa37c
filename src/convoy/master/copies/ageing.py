"""Keeps an open model's two computations of a step apart in time.

Such a model reads its host's clock and disk. If both copies took a step at once, they could draw the same
seed or meet the same brief trouble, and agree on a wrong row. An outage makes both wait all the same, which a
model can notice, as a watchdog does. So a copy that has shared a wait confirms no later row, and one from
step 0 takes its place. See journal/bugs/4400-*.md.

To such a model, being restored from a snapshot is a wait too. So a restored copy confirms rows after a wait
only if it has first repeated many that were confirmed without it. Had it noticed, it would differ in those.
See journal/bugs/4500-*.md.
"""

from collections import deque
from math import inf

APART_S = 1.05  # on hosts that have nothing in common
FURTHER_APART_S = 2.0  # on one machine, scratch disk or shared path
_WAIT_S = 1.0  # a model that notices less does so in any second copy, which is fed in blocks
PROMPT_S = _WAIT_S / 2  # no longer gap may go unnoted: it is a wait, or could make one the run's own pace
_NEAR_STEPS = 4096  # a model may act on a wait only in a later step
_PACE_GAPS = 6  # if two of the last so many were over half as long, a gap is the run's own pace
_KEPT_WAITS = 16


def storable_step(step: int) -> int:
    """Snapshots reach the vault so late that they serve after a wait. A run's first steps have none such."""
    return max(step - _NEAR_STEPS, min(step, _NEAR_STEPS))


class Ageing:
    """When a group's latest rows were first given."""

    def __init__(self) -> None:
        self._old_step = 0  # the last that is older than any copy must wait
        self._younger: deque[tuple[float, int]] = deque()

    def note(self, step: int, now_s: float) -> None:
        """A lower step than before means that the later ones are to be computed anew."""
        while self._younger and self._younger[-1][1] > step:
            self._younger.pop()
        self._old_step = min(self._old_step, step)
        if step > (self._younger[-1][1] if self._younger else self._old_step):
            self._younger.append((now_s, step))
        while self._younger and self._younger[0][0] <= now_s - FURTHER_APART_S:
            self._old_step = self._younger.popleft()[1]

    def step_at(self, time_s: float) -> int:
        """The last that had been given by then."""
        return next((step for at_s, step in reversed(self._younger) if at_s <= time_s), self._old_step)


class Waits:
    """The last few times that a series of rows has stood still."""

    def __init__(self) -> None:
        self.heard_s: float | None = None  # when its last rows came
        self.last_step = -inf  # after which they last did, or may have under an earlier master
        self._gaps_s = deque([0.0] * _PACE_GAPS, maxlen=_PACE_GAPS)
        self._waits: deque[tuple[float, int]] = deque(maxlen=_KEPT_WAITS)  # when each ended, after which step

    def note(self, step: int, cpu_s: float, now_s: float, has_own_pace: bool = False) -> None:
        """The rows after this step have come. In a run that is steadily slow, that is no wait."""
        gap_s = 0.0 if self.heard_s is None else now_s - self.heard_s - cpu_s
        if gap_s > _WAIT_S and not (has_own_pace and sum(gap_s < 2 * each for each in self._gaps_s) > 1):
            self._waits.append((now_s, step))
            self.last_step = max(self.last_step, step)
        self._gaps_s.append(gap_s)
        self.heard_s = now_s

    def note_prompt(self, blocks: int, heard_s: float) -> None:
        """So many have come by then, each within `PROMPT_S` of the one before."""
        self._gaps_s.extend([0.0] * min(blocks, _PACE_GAPS))
        self.heard_s = heard_s

    def note_takeover(self, step: int, now_s: float) -> None:
        """Nobody knows for how long the run has stood still."""
        self._waits.append((now_s, step))

    def allow_restore(self, snapshot_step: int, agreed_step: int) -> bool:
        """Whether a model would act on the restore, or on all these waits, in rows that show it."""
        return snapshot_step + _NEAR_STEPS <= agreed_step or snapshot_step > self.last_step + _NEAR_STEPS

    def were_shared(self, other: "Waits", since_s: float, last_step: int) -> bool:
        """Whether a copy that began then has waited about where these rows did, before the last step.

        One that began soon after a wait is still held there, until the rows that ended it have aged.
        """
        return any(
            abs(step - others) <= _NEAR_STEPS
            for ended_s, step in self._waits
            if step < last_step and ended_s + FURTHER_APART_S > since_s
            for _, others in other._waits
        )
