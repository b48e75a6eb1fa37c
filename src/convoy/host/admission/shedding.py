"""Which groups a host asks to have moved, when it has more than its share of its supplier's work.

Only the host sees all its groups, whoever their masters are. Brokers tell it the supplier's mean load and
which emptier hosts are its to fill, and it names the fewest groups that make up the difference.
"""

from collections.abc import Collection, Iterator
from dataclasses import dataclass
from functools import partial
from statistics import median

from convoy.host.load.copy_cost import NEW_S, Gauge
from convoy.wire.messages.hosting import Level, Taker

_KNOWN_S = 1.4  # a group is measured for so long before it leaves
_NEW_BUSIER = 1.03  # than the mean, and...
_DOUBT = 0.5  # ...by this share of what groups with scouts cost, as their windows have not settled
_BUSIER = 1.1  # for all other groups, which leave only once...
_PATIENCE_S = 3.0  # ...the excess has added up to so much work for each core
_DEAREST_S = 10.0  # a group that would take longer to catch up waits until the excess has added up to that
_REPLAYS_S = 2.0  # for each of a taker's cores at one time; more would hardly gain on their runs
_LEAST_SHARE = 0.005  # of its cores: a smaller excess is none
_LEAST_CORES = 0.001  # of a group
_OVERSHOOT = 1.5  # a group that nearly fills the gap between two hosts would only turn it around

_LEVEL_S = 1.5  # a level that no broker has repeated for so long no longer holds
_REST_S = 1.5  # until the levels show a move
_AGAIN_S = 60.0  # a group that its master has left here is not named sooner


@dataclass(slots=True, eq=False)
class Burden:
    """A copy, as far as shedding goes."""

    gauge: Gauge
    first: bool  # of its group
    second: bool = False  # it only computes rows again
    move_s: float = 0.0  # how long a copy from step 0 would take to catch up
    has_scouted: bool = False
    named_s: float = float("-inf")

    @property
    def is_new(self) -> bool:
        """Whether its first placement is still only a guess, and next to free to undo."""
        return self.first and self.gauge.measured_s < NEW_S

    def is_leaving(self, now_s: float) -> bool:
        return now_s < self.named_s + 2 * (_REST_S + self.move_s)

    def may_leave(self, now_s: float, excess_s: float) -> bool:
        worthwhile = self.gauge.cores >= _LEAST_CORES and self.move_s < max(_DEAREST_S, excess_s)
        return worthwhile and self.gauge.measured_s > 0 and now_s >= self.named_s + _AGAIN_S


class Shedding:
    """Chooses the groups that should leave this host."""

    def __init__(self, cores: float) -> None:
        self._cores = cores
        self.steady_cores = 0.0  # the sum of its copies' gauges
        self.steps_per_s = 0.0  # their median pace
        self.usual_steps_per_s = 0.0  # that of all its supplier's hosts, as brokers tell it
        self._level: Level | None = None
        self._level_s = self._rest_until_s = float("-inf")
        self._excess_s = 0.0

    def note_level(self, level: Level, now_s: float) -> None:
        self._level, self._level_s = level, now_s

    def tick(self, burdens: Collection[Burden], elapsed_s: float, now_s: float) -> list[tuple[Burden, str]]:
        """Reads the gauges. Gives the copies that should leave now, each with the host to go to."""
        for burden in burdens:
            burden.gauge.tick(elapsed_s, self.usual_steps_per_s)
        self.steps_per_s = median([b.gauge.steps_per_s for b in burdens if b.gauge.steps_per_s] or [0.0])
        self.steady_cores = sum(burden.gauge.cores for burden in burdens)
        level = self._level
        if level is None or now_s > self._level_s + _LEVEL_S:
            # Brokers send levels only to hosts above the mean. The excess starts afresh no sooner, because a
            # moving group counts on two hosts, and lifts the mean for a while.
            self._excess_s = 0.0
            return []
        # While all hosts fill up, each is ahead of the mean of a moment ago.
        share = min(self.steady_cores / self._cores, level.own_share)
        if share > level.mean_share * _BUSIER:
            emptiest = min((taker.share for taker in level.takers), default=share)  # such as one that joins
            self._excess_s += (share - min(level.mean_share, (share + emptiest) / 2)) * elapsed_s
        if self._level_s < self._rest_until_s or any(burden.is_leaving(now_s) for burden in burdens):
            return []
        overdue = self._excess_s >= _PATIENCE_S
        excess_s = self._excess_s * self._cores
        free = [b for b in burdens if (overdue or b.is_new) and b.may_leave(now_s, excess_s)]
        doubt = _DOUBT * sum(burden.gauge.cores for burden in burdens if burden.has_scouted) / self._cores
        enough = level.mean_share * _BUSIER if overdue else level.mean_share * _NEW_BUSIER + doubt
        leavers = list(self._pick(free, share, level, max(enough, level.mean_share + _LEAST_SHARE)))
        if any(burden.gauge.measured_s < _KNOWN_S for burden, _ in leavers):
            return []  # or several small groups would go in its stead
        for burden, _ in leavers:
            burden.named_s, self._rest_until_s = now_s, now_s + _REST_S
        return leavers

    def _pick(
        self, free: list[Burden], share: float, level: Level, enough: float
    ) -> Iterator[tuple[Burden, str]]:
        """Each time, the move that most lowers the busier of its two hosts, and of equals the least."""
        shares = {taker: taker.share for taker in level.takers}
        replays_s = dict.fromkeys(shares, 0.0)
        # The level is a moment old, so the groups are scaled to what their sum was then.
        scale = share * self._cores / (self.steady_cores or 1.0)
        sizes = {burden: burden.gauge.cores * scale for burden in free}

        def peak(taker: Taker, burden: Burden) -> tuple[float, float]:
            cores = sizes[burden]
            return max(
                share - cores / self._cores, shares[taker] + cores / taker.cores, level.mean_share
            ), cores

        while shares and share > enough:
            taker = min(shares, key=shares.__getitem__)
            room_cores = (share - shares[taker]) * taker.cores / _OVERSHOOT
            if fitting := [burden for burden in free if sizes[burden] < room_cores]:
                burden = min(fitting, key=partial(peak, taker))
                free.remove(burden)
                share -= sizes[burden] / self._cores
                shares[taker] += sizes[burden] / taker.cores
                yield burden, taker.name
                replays_s[taker] += burden.move_s / taker.cores
                if replays_s[taker] > _REPLAYS_S:
                    del shares[taker]
            else:
                del shares[taker]
