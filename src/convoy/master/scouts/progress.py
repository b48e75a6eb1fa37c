"""How fast a loop goes, lately and on the whole, and how that stands with the rest of its batch."""

from convoy.master.scouts.standings import Standings
from convoy.wire.formats.records import Job

_PACE_S = 5.0  # the time over which the pace is averaged
_SETTLE_S = 2.0  # until then, a new loop's pace says little of when it will end


class Progress:
    """Its means count from when this master began the loop."""

    def __init__(self, standings: Standings, job: Job, step: int, now_s: float) -> None:
        self.first_step = step
        self.steps_per_s = self.mean_window_steps = 0.0
        self.held_s = 0.0  # in which an earlier stage, the log or the run's end cut its window short
        self.rounds = self.scouted_steps = 0  # with scouts
        self._standings, self._job = standings, job
        self._first_s = now_s
        self.tick_s, self.tick_step = now_s, step

    @property
    def is_urgent(self) -> bool:
        return self._standings.keeps_its_cpu(self._job)

    def age_s(self, now_s: float) -> float:
        return max(now_s - self._first_s, 1e-3)

    def mean_steps_per_s(self, step: int, now_s: float) -> float:
        return (step - self.first_step) / self.age_s(now_s)

    def mean_steps_per_round(self, step: int, plain_steps: float) -> float:
        """A round without scouts makes `plain_steps`."""
        steps = max(step - self.first_step, self.scouted_steps, 1)
        return steps / (self.rounds + (steps - self.scouted_steps) / plain_steps)

    def tick(self, step: int, window_steps: int, now_s: float) -> tuple[int, float]:
        """Gives the steps and the seconds since the last call. Legal once the clock has moved on."""
        steps, elapsed_s, age_s = max(step - self.tick_step, 0), now_s - self.tick_s, now_s - self._first_s
        self.tick_s, self.tick_step = now_s, step
        self.steps_per_s += (steps / elapsed_s - self.steps_per_s) * min(elapsed_s / min(age_s, _PACE_S), 1.0)
        self.mean_window_steps += (window_steps - self.mean_window_steps) * elapsed_s / age_s
        return steps, elapsed_s

    def urgency(self, remaining_steps: int, at_own_pace: bool) -> float:
        """The time that it still needs, over that of its batch's last run. Call it after each tick."""
        paces = self.steps_per_s, self.mean_steps_per_s(self.tick_step, self.tick_s)
        if self.age_s(self.tick_s) > _SETTLE_S:
            # Others give way only to what even a hopeful forecast says: the worst of many paces is noise.
            self._standings.report(self._job, remaining_steps / max(*paces, 1.0), at_own_pace, self.tick_s)
        if self.is_urgent:
            return 1.0
        remaining_s = remaining_steps / max(min(paces), 1.0)  # a slow run needs its quick stretches
        return remaining_s / max(self._standings.longest_s(self._job), remaining_s, 1e-3)
