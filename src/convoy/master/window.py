"""How many steps ahead a loop's scouts run, how often, and whether they run at all.

Scouts are judged against what plain stepping would do with the same exchanges, never against a pace that
was timed earlier: a pause, a recovery or a change of load then says nothing about them.
"""

from typing import NamedTuple

_FIRST_STEPS = 256
_LEAST_STEPS = 8
_WORK = 30  # the scout steps that each proven step earns; past this a longer window gains little
_RING_WORK = 20  # the same, while groups take turns
_GROWTH = 0.8  # steps of window for each proven step whose earnings were not spent
_WARM_ROUNDS = 16  # the first window proves little until it has converged
_FIRST_COMPUTE, _MOST_COMPUTE = 0.25, 1.5  # a window's time in the costliest group, in round trips

_WORTH = 1.4  # scouts must make the loop this much faster
_ALLOWANCE, _MOST_CREDIT = 48, 512  # how far they may fall short of that, in plain rounds
_SHORT_REST, _LONG_REST = 64, 1024  # plain rounds before the next try; the long rest doubles each time

_EXCHANGE_CPU_S = 0.0007  # of broker, agent and worker together, for one group's round
_THRIFT = 2.0  # a step costs least CPU when a window costs about this many times its exchanges
_LAG_S, _SPARE_LAG_S = 0.012, 0.004  # from which CPU is short: for any run, and for one with time to spare
_SPARE = 0.7  # a run has time to spare if it needs less than this share of what its batch's last one does
_MOST_GAP_S = 1.0
_SHORT_OF_CPU = "its hosts are short of CPU, and plain steps take less of it"


class Sample(NamedTuple):
    """What a loop has done since the last sample."""

    elapsed_s: float
    steps: int
    rounds: float  # the round trips that it has taken
    exchanges: float  # this and the next are the means of its groups
    scout_steps: float
    scout_cpus_s: list[float]  # by group
    starved: bool  # its window was cut short by an earlier stage, the log or the run's end


class Conditions(NamedTuple):
    round_trip_s: float  # the mean of its groups
    ring_size: int  # a group scouts once in so many rounds
    step_costs_s: list[float]  # by group
    lag_s: float  # its broker's, and the worst among the hosts on which it should make room for other runs
    urgency: float  # the time that it still needs, over that of its batch's last run


class Window:
    def __init__(self, most_steps: int, plain_steps: float, off: str | None) -> None:
        """`plain_steps` is what the loop's declared delays give it each round without scouts."""
        self._most_steps = max(most_steps, _LEAST_STEPS)
        self._plain_steps = plain_steps
        self._least_steps = _LEAST_STEPS * plain_steps
        self._size = 0.0
        self._resumed_steps = 0
        self.gap_s = 0.0  # the least time between a group's rounds
        self.off = off
        self._rest = 0.0 if off is None else float("inf")  # this and the credits are in plain rounds
        self._long_rest = _LONG_REST
        self._credit = self._cpu_credit = self._gained = self._rounds = 0.0

    @property
    def steps(self) -> int:
        return round(self._size)

    @property
    def paying(self) -> bool:
        return self._size > 0 and min(self._gained, self._credit) > _ALLOWANCE

    def resume(self, steps: int) -> None:
        """A group's scout ran this far under the run's last master. It counts for the first window only."""
        if self.off is None and not self._size:
            self._resumed_steps = max(self._resumed_steps, steps)

    def forbid(self, reason: str) -> None:
        self._size, self.off, self._rest = 0.0, reason, float("inf")

    def back_off(self, reason: str) -> None:
        if not self._size:
            return
        self._size, self.off = 0.0, reason
        if self._gained > _LONG_REST:  # a bad stretch of a loop that is worth scouting
            self._rest, self._long_rest = _SHORT_REST, _LONG_REST
        else:
            self._rest, self._long_rest = self._long_rest, 2 * self._long_rest

    def observe(self, sample: Sample, now: Conditions) -> None:
        steps_per_trip = now.round_trip_s / max(*now.step_costs_s, 1e-9)
        first_size = min(_FIRST_STEPS * self._plain_steps, _FIRST_COMPUTE * steps_per_trip)
        if not self._size:
            self._rest -= sample.steps / self._plain_steps
            if self._rest <= 0 and not (self.off == _SHORT_OF_CPU and now.lag_s > _SPARE_LAG_S):
                self._cpu_credit = _MOST_CREDIT
                self._resize(max(first_size, min(self._resumed_steps, _MOST_COMPUTE * steps_per_trip)))
                self._rounds, self._resumed_steps = 0.0, 0
                self.off, self.gap_s, self._credit, self._gained = None, 0.0, _ALLOWANCE, 0.0
            return
        spare = now.urgency < _SPARE
        short = now.lag_s > (_SPARE_LAG_S if spare else _LAG_S)
        size = self._size
        if not sample.starved:
            size += _GROWTH * (
                sample.steps - sample.scout_steps / (_WORK if now.ring_size == 1 else _RING_WORK)
            )
        if sample.starved or self._rounds < _WARM_ROUNDS:
            size = max(size, first_size)  # the first steps ran cold, so their cost was too high
        self._rounds += sample.rounds
        if short:
            thrifty = _THRIFT * _EXCHANGE_CPU_S * len(now.step_costs_s) / max(sum(now.step_costs_s), 1e-9)
            size = min(size, max(thrifty, self._size * 0.5**sample.elapsed_s))
        self._resize(min(size, _MOST_COMPUTE * steps_per_trip))
        # A window below the thrifty one would cost more CPU a step, so a run gives way by fewer rounds.
        if short and spare:
            self.gap_s = min(max(self.gap_s, now.round_trip_s) * 1.2**sample.elapsed_s, _MOST_GAP_S)
        else:
            self.gap_s *= 0.8**sample.elapsed_s
        if not sample.starved:
            self._judge(sample, now)

    def _resize(self, steps: float) -> None:
        self._size = min(max(steps, self._least_steps), self._most_steps)

    def _judge(self, sample: Sample, now: Conditions) -> None:
        """Count what the sample gave, less the plain rounds that its time, or its scarce CPU, would buy."""
        plain_round_s = now.round_trip_s + self._plain_steps * max(now.step_costs_s)
        scouts_s = max(sample.scout_cpus_s) + sample.steps * max(now.step_costs_s)
        price = _WORTH * (sample.rounds * now.round_trip_s + scouts_s) / plain_round_s
        worth = sample.steps / self._plain_steps
        profit = worth - price
        self._gained += profit
        self._credit = min(self._credit + profit, _MOST_CREDIT)
        if self._credit < 0:
            self.back_off("they gained nothing when last tried")
            return
        # A shortage of CPU often passes, as when a batch starts, so it has a longer leash and a short rest.
        if now.lag_s > _LAG_S:
            exchanges_s, step_s = _EXCHANGE_CPU_S * len(now.step_costs_s), sum(now.step_costs_s)
            cpu_s = sample.exchanges * exchanges_s + sum(sample.scout_cpus_s) + sample.steps * step_s
            worth -= cpu_s / (exchanges_s + self._plain_steps * step_s)
        self._cpu_credit = min(self._cpu_credit + worth, _MOST_CREDIT)
        if self._cpu_credit < 0:
            self._size, self.off, self._rest = 0.0, _SHORT_OF_CPU, _SHORT_REST
