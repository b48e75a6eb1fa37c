"""When a scouted loop's real units take the steps that have been proven.

Each block of them costs an exchange with every group, one with its second copy and its readers, and a record
in the log. So all groups go up to the same step, and the stage releases its rows at one stroke.
See journal/cost-of-a-round.md.
"""

_GAP_S = 0.4
_OPEN_GAP_S = 0.2  # with a round, still too short to make any wait pass for the run's own pace
_RARE_GAP_S, _MANY_ROUNDS = 1.0, 300  # where cores are short, or after so many rounds
_LONG_STEPS = 2048  # no longer gap waits for more than these, as each guess begins with them
_ALONE_SHARE = 0.5  # of the short gap: then the steps no longer wait for their group's next guess


class RealSteps:
    """One loop's."""

    def __init__(self) -> None:
        self.step = 0  # up to which they are due
        self.alone_s = 0.0  # from when they go without a guess
        self.calm_gap_s = 0.0  # that its run can afford, as it has long had no trouble
        self.is_open = False  # a model of its run could notice the gaps
        self._gap_s, self._moved_s = _GAP_S, 0.0

    def note_round(self, rounds: int, is_queued: bool) -> None:
        self._gap_s = _RARE_GAP_S if is_queued or rounds > _MANY_ROUNDS else _GAP_S
        if self.is_open:
            self._gap_s = _OPEN_GAP_S

    def follow(self, front: int, now_s: float) -> None:
        """`front` is the last step that is proven for every group."""
        is_pressing = self.is_open or front >= self.step + _LONG_STEPS
        gap_s = self._gap_s if is_pressing else max(self._gap_s, self.calm_gap_s)
        if front != self.step and now_s >= self._moved_s + gap_s:
            self.step, self._moved_s, self.alone_s = front, now_s, now_s + _ALONE_SHARE * self._gap_s
