"""How many steps ahead a loop's scouts run, how often, and whether they run at all.

Scouts are judged against what plain stepping would do with the same exchanges, never against a pace that
was timed earlier: a pause, a recovery or a change of load then says nothing about them.
"""

from math import inf
from typing import NamedTuple

_FIRST_STEPS = 256
_LEAST_STEPS = 8
_WORK = 30  # the scout steps that each proven step earns; past this a longer window gains little
_GROWTH = 0.8  # steps of window for each proven step whose earnings were not spent
_WARM_ROUNDS = 16  # the first window proves little until it has converged
_FIRST_COMPUTE, _MOST_COMPUTE = 0.25, 1.5  # a window's time in the costliest group, in round trips

_WORTH = 1.4  # scouts must make the loop this much faster
_ALLOWANCE, _MOST_CREDIT = 48, 512  # how far they may fall short of that, in plain rounds
_SHORT_REST, _LONG_REST = 64, 1024  # plain rounds before the next try; the long rest doubles each time
_INHERITED_REST = 256

_EXCHANGE_CPU_S = 0.0007  # of broker, agent and worker together, for one group's round
_THRIFT = 2.0  # a step costs least CPU when a window costs about this many times its exchanges
_LAG_S, _SPARE_LAG_S = 0.012, 0.004  # from which CPU is short: for any run, and for one with time to spare
_SPARE = 0.7  # a run has time to spare if it needs less than this share of what its batch's last one does
_MOST_GAP_S = 1.0
_RECOVERY_S = 10.0  # for so long after a run has given way, others do not give way to it
_GAP_KEPT = 0.5  # after a second in which there was no call to give way

_EXCHANGE_BYTES, _PLAIN_BYTES = 450, 250  # of a group's round with scouts and without, beside its rows
_LEAST_LINK_WAIT_S = 0.04  # a link is short if it holds exchanges up for a round trip, and at least this
_IDLE_LINK, _BUSY_LINK = 0.25, 0.5  # shares of that

_STAKE = 0.02  # the share of a run's plain time that a first try may lose to hangs and short links
_LEAST_PATIENCE_S = 0.015

_NO_GAIN = "they gained nothing when last tried"
_SHORT_OF_CPU = "its hosts are short of CPU, and plain steps take less of it"
_SHORT_LINK = "its link is short, and plain steps take less of it"


class Link(NamedTuple):
    """The link that holds a loop's exchanges up most, and what the group behind it sends, both ways."""

    supplier: str = ""
    wait_s: float = 0.0  # beyond its round trip
    step_bytes: float = 0.0
    scout_step_bytes: float = 0.0
    exchanges: int = 0  # in the sample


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
    remaining_steps: int
    link: Link

    @property
    def link_load(self) -> float:
        """Above 1, the link is short."""
        return self.link.wait_s / max(self.round_trip_s, _LEAST_LINK_WAIT_S)


class Window:
    def __init__(self, link_steps: int, most_steps: int, plain_steps: float, off: str | None) -> None:
        """`plain_steps` is what the loop's declared delays give it each round without scouts.

        `link_steps` is as much as it may send before anything is known of its links.
        """
        self._most_steps = max(most_steps, _LEAST_STEPS)
        self._plain_steps = plain_steps
        self._least_steps = _LEAST_STEPS * plain_steps
        self._size = 0.0
        self._link_size = float(link_steps)  # the most that its link carries without a queue
        self._resumed_steps = 0
        self.gap_s = 0.0  # the least time between a group's rounds
        self._own_pace_s = inf  # since it last gave way
        self.off = off
        self._rest = 0.0 if off is None else inf  # this and the credits are in plain rounds
        self._long_rest = _LONG_REST
        self._credit = self._cpu_credit = self._gained = self._rounds = 0.0
        self._stake = 0.0  # what hangs and a short link may still cost
        self._plain_round_s = 1.0
        self.headroom = 1.0  # how many times longer its models' cost and its link would let it be

    @property
    def steps(self) -> int:
        return round(self._size)

    @property
    def plain_step_s(self) -> float:
        """What a step would take without scouts, and without waits."""
        return self._plain_round_s / self._plain_steps

    @property
    def paying(self) -> bool:
        return self._size > 0 and min(self._gained, self._credit) > _ALLOWANCE

    def patience_s(self, step_cost_s: float) -> float:
        """How long a scout with a core to itself may hold the loop up."""
        return max(self._stake * self._plain_round_s / 2, _LEAST_PATIENCE_S + 3 * self._size * step_cost_s)

    def note_cut_short(self, cpu_s: float) -> None:
        """A scout has failed or hung. Its CPU counts and not its time, as it may only have been starved."""
        self._stake -= cpu_s / self._plain_round_s
        if self._stake < 0:
            self.back_off(_NO_GAIN)

    def inherit(self, lot: float) -> None:
        """Its run was under way. Unless it turns out to have scouts, it tries them at a time drawn by lot.

        All of a dead master's loops that had given up theirs would otherwise fork them at once.
        """
        if self.off is None:
            self._rest = lot * _INHERITED_REST

    def resume(self, steps: int) -> None:
        """A group's scout ran this far under the run's last master. It counts for the first window only."""
        if self.off is None and not self._size:
            self._resumed_steps = max(self._resumed_steps, steps)
            self._link_size = max(self._link_size, steps)
            if steps:
                self._rest = 0.0

    @property
    def at_own_pace(self) -> bool:
        """Whether it scouts, and has not given way for so long that its pace no longer shows it."""
        return self._size > 0 and self._own_pace_s > _RECOVERY_S

    def forbid(self, reason: str) -> None:
        self._size, self.off, self._rest = 0.0, reason, inf

    def back_off(self, reason: str) -> None:
        if not self._size:
            return
        self._size, self.off = 0.0, reason
        if self._gained > _LONG_REST:  # a bad stretch of a loop that is worth scouting
            self._rest, self._long_rest = _SHORT_REST, _LONG_REST
        else:
            self._rest, self._long_rest = self._long_rest, 2 * self._long_rest

    def observe(self, sample: Sample, now: Conditions) -> None:
        self._plain_round_s = now.round_trip_s + self._plain_steps * max(now.step_costs_s)
        steps_per_trip = now.round_trip_s / max(*now.step_costs_s, 1e-9)
        if self.off or self._rounds >= _WARM_ROUNDS:
            self._resumed_steps = 0
        first_size = min(_FIRST_STEPS * self._plain_steps, _FIRST_COMPUTE * steps_per_trip)
        first_size = max(first_size, self._resumed_steps)
        most_size = _MOST_COMPUTE * steps_per_trip
        if not self._size:
            self._rest -= sample.steps / self._plain_steps
            if self._rest <= 0 and not (self.off == _SHORT_OF_CPU and now.lag_s > _SPARE_LAG_S):
                self._begin(min(first_size, most_size), now)
            return
        spare = now.urgency < _SPARE
        short = now.lag_s > (_SPARE_LAG_S if spare else _LAG_S)
        size = self._size
        if not sample.starved:
            size += _GROWTH * (sample.steps - sample.scout_steps / _WORK)
        if sample.starved or self._rounds < _WARM_ROUNDS:
            size = max(size, first_size)  # the first steps ran cold, so their cost was too high
        self._rounds += sample.rounds
        if short:
            thrifty = _THRIFT * _EXCHANGE_CPU_S * len(now.step_costs_s) / max(sum(now.step_costs_s), 1e-9)
            size = min(size, max(thrifty, self._size * 0.5**sample.elapsed_s))
        link_spent = self._follow_link(now)
        self._resize(min(size, most_size, self._link_size))
        self.headroom = min(most_size, self._link_size, self._most_steps) / self._size
        self._own_pace_s += sample.elapsed_s
        # A window below the thrifty one would cost more a step, so a run gives way by fewer rounds.
        if spare and (short or now.link_load > _BUSY_LINK):
            self._own_pace_s = 0.0
            self.gap_s = min(max(self.gap_s, now.round_trip_s) * 1.2**sample.elapsed_s, _MOST_GAP_S)
        else:
            self.gap_s *= _GAP_KEPT**sample.elapsed_s
        self._judge_link(sample, now, link_spent and not sample.starved)
        if self._size and not sample.starved:
            self._judge_time(sample, now)
        if self._size and not sample.starved:
            self._judge_cpu(sample, now)

    def _follow_link(self, now: Conditions) -> bool:
        """Says whether the link is short although the window is down to where a step takes fewest bytes."""
        load, exchanges = now.link_load, min(now.link.exchanges, 2)
        if load <= 1:
            self._link_size *= (2.0 if load < _IDLE_LINK else 1.05) ** exchanges
            return False
        thrifty = max(_THRIFT * _EXCHANGE_BYTES / max(now.link.scout_step_bytes, 1e-9), self._least_steps)
        spent = self._size < 1.5 * thrifty
        # Far enough to empty the queue, or it would come to be taken for part of the round trip.
        self._link_size = max(self._size * (_BUSY_LINK / load) ** (exchanges / 2), thrifty)
        return spent

    def _begin(self, steps: float, now: Conditions) -> None:
        self._resize(min(steps, self._link_size))
        self.off, self.gap_s = None, 0.0
        share = _STAKE * _LONG_REST / self._long_rest  # so all tries together lose at most twice the first's
        self._stake = min(share * now.remaining_steps / self._plain_steps, _MOST_CREDIT)
        # A new window proves little at first, and for longer in a crowd. A long run can afford to wait.
        self._credit = max(self._stake, _ALLOWANCE)
        self._cpu_credit, self._gained, self._rounds = _MOST_CREDIT, 0.0, 0.0

    def _resize(self, steps: float) -> None:
        self._size = min(max(steps, self._least_steps), self._most_steps)

    def _judge_time(self, sample: Sample, now: Conditions) -> None:
        """Count what the sample gave, less the plain rounds that its time would buy."""
        scouts_s = max(sample.scout_cpus_s) + sample.steps * max(now.step_costs_s)
        price = _WORTH * (sample.rounds * now.round_trip_s + scouts_s) / self._plain_round_s
        profit = sample.steps / self._plain_steps - price
        self._gained += profit
        self._credit = min(self._credit + profit, _MOST_CREDIT)
        if self._credit < 0:
            self.back_off(_NO_GAIN)

    def _judge_link(self, sample: Sample, now: Conditions, spent: bool) -> None:
        """Plain steps would have been limited by the round trip or by the same link, whichever is slower.

        So a wait that has another cause cannot stop scouts that beat plain steps on an idle link.
        Whatever they gain adds to the stake.
        """
        link, worth = now.link, sample.steps / self._plain_steps
        price = min(sample.rounds, worth)
        if spent:
            size_bytes = link.exchanges * (_EXCHANGE_BYTES + self._size * link.scout_step_bytes)
            size_bytes += sample.steps * link.step_bytes
            by_bytes = size_bytes / (_PLAIN_BYTES + self._plain_steps * link.step_bytes)
            by_time = link.exchanges * now.ring_size * (1 + link.wait_s / self._plain_round_s)
            price = min(by_bytes, by_time)
        self._stake = min(self._stake + worth - price, _MOST_CREDIT)
        if self._stake < 0:
            self.back_off(f"{link.supplier}: {_SHORT_LINK}")
            # The link frees up as other runs end, and only a try can show it. Each has half the last's stake.
            self._rest = self._long_rest * _SHORT_REST / (2 * _LONG_REST)

    def _judge_cpu(self, sample: Sample, now: Conditions) -> None:
        """A shortage of CPU often passes, as when a batch starts, so it has a long leash and a short rest."""
        worth = sample.steps / self._plain_steps
        if now.lag_s > _LAG_S:
            exchanges_s, step_s = _EXCHANGE_CPU_S * len(now.step_costs_s), sum(now.step_costs_s)
            cpu_s = sample.exchanges * exchanges_s + sum(sample.scout_cpus_s) + sample.steps * step_s
            worth -= cpu_s / (exchanges_s + self._plain_steps * step_s)
        self._cpu_credit = min(self._cpu_credit + worth, _MOST_CREDIT)
        if self._cpu_credit < 0:
            self._size, self.off, self._rest = 0.0, _SHORT_OF_CPU, _SHORT_REST
