"""Keeping masters evenly spread, and each on a broker that its suppliers reach."""

import logging
from collections import Counter, deque
from collections.abc import Mapping, Sequence, Set

from convoy.broker.base.distances import BUSY_LAG_S
from convoy.broker.base.replica_placement import ranked
from convoy.broker.cluster.context import Cluster
from convoy.broker.runs.local_runs import LocalRuns
from convoy.broker.upkeep.rereplication import Rereplication
from convoy.log.model import DIRECTORY
from convoy.wire.messages.peers import Beat

log = logging.getLogger(__name__)

PERIOD_S = 0.5
_HAND_OVERS_AT_ONCE = 8
_COPIES_AT_ONCE = 8  # logs on their way to a new replica
_STEADY_S = 3.0  # a broker gets no runs sooner after its return, and a run is not passed on sooner
_UNFIT_S = 10.0  # a broker that fewer hosts have reached for so long gives up its runs
_DEAF_S = 2.0  # a supplier that returns dials every broker within this time
_TRANSIT_S = 5.0  # the longest that a run should be between two masters
_LEVELLING_S = 20.0  # after a broker has come or gone, masters are evened out for at least so long
_AWAY_S = 2.0  # the others have taken over from a broker that was paused for so long
_GIVE_UP_S = 60.0


class Balancer:
    """Hands this broker's runs to other masters."""

    def __init__(self, cluster: Cluster, held: LocalRuns) -> None:
        self._cluster = cluster
        self._held = held
        self._fit_since_s: dict[str, float] = {}
        self._last_fit_s = self._last_prompt_s = self._spread_s = cluster.tasks.now_s
        self._levelling_since_s: float | None = None
        self._losses = 0
        self._lost_peer_s = self._relieve_s = float("-inf")
        self._totals: deque[int] = deque(maxlen=round(_TRANSIT_S / PERIOD_S))  # of the runs that are led
        self._unheard_since_s: dict[str, float] = {}  # by supplier
        self._misses_hosts_since_s: float | None = None
        self._moves: dict[str, tuple[list[str], str, float]] = {}  # by run: members, new master, deadline
        self.rereplication = Rereplication(cluster, self._moves)

    async def spread(self) -> None:
        """Give a few runs to the brokers that lead the fewest, if this one is unfit or leads clearly more.

        A hand-over delays its run. So counts that differ only because runs have ended are left as they are,
        unless this broker lags where another does not.
        """
        cluster, now_s = self._cluster, self._cluster.tasks.now_s
        machines = cluster.machines()
        fit = {name: beat for name, beat in cluster.peers.fit_to_lead().items() if name in machines}
        self._note_changes(fit.keys())
        self._continue_moves()
        self._give_up_unheard()
        self._give_up_hostless()
        if cluster.peers.beats[cluster.name].slow and cluster.name not in fit:
            self.hand_over_all(fit)
        spare_bytes = {name: beat.spare_memory_bytes for name, beat in fit.items() if name != cluster.name}
        self._give_up_crowded_out(spare_bytes)
        loads = {
            name: beat.masters for name, beat in fit.items() if now_s - self._fit_since_s[name] >= _STEADY_S
        }
        if (spared := cluster.spared()) and spared != cluster.name:
            loads.pop(spared, None)
        if cluster.name in fit:
            self._last_fit_s = now_s
        unfit = now_s - self._last_fit_s >= _UNFIT_S
        self._totals.append(sum(loads.values()))
        # A dead broker's runs go first: hand-overs would queue with them at their new masters.
        if not unfit and (cluster.name not in loads or now_s - self._lost_peer_s < _TRANSIT_S):
            return
        loads[cluster.name] = len(self._held.led)
        for _, to, _ in self._moves.values():
            self._count(loads, to)
        # A run between two masters is in nobody's count. With too low a mean, all would give to one taker.
        mean = max(*self._totals, sum(loads.values())) / len(loads)
        margin = 2 + mean // 10
        even = loads[cluster.name] <= mean or loads[cluster.name] - min(loads.values()) < margin
        if even and self._levelling_since_s is not None and now_s - self._levelling_since_s >= _LEVELLING_S:
            self._levelling_since_s = None
        # A master rebuilds the groups of any host that has not reached it.
        reach = max((beat.reach for beat in fit.values()), default=None)
        takers = {name for name in loads if name != cluster.name and fit[name].reach == reach}
        if not unfit and self._levelling_since_s is None:
            lagging = now_s - self._last_prompt_s >= _STEADY_S
            takers = {name for name in takers if lagging and fit[name].lag_s < cluster.masters.lag_s / 2}
        runs = [run for run, since_s in self._held.led.items() if now_s - since_s >= _STEADY_S]
        runs = [run for run in runs if unfit or not cluster.masters.would_lose_work(run)]
        for _ in range(_HAND_OVERS_AT_ONCE):
            if not takers:
                return
            # Givers that act at once should not all pick the same taker.
            to = min(ranked(f"{cluster.name} {now_s}", takers), key=loads.__getitem__)
            if not unfit and (loads[cluster.name] <= mean or loads[cluster.name] - loads[to] < margin):
                return
            heard = fit[to].heard_suppliers
            movable = [run for run in runs if run not in self._moves and self._can_lead(heard, run)]
            sizes = {run: self._held.room.claim(run).size_bytes for run in movable}
            if given := self._give([run for run in movable if unfit or sizes[run] <= spare_bytes[to]], to):
                runs.remove(given)
                spare_bytes[to] -= sizes[given]
                self._count(loads, to)
            else:
                takers.remove(to)

    def _give_up_unheard(self) -> None:
        """Hands over every run that stalls only because this broker is cut off from one of its suppliers."""
        cluster, now_s = self._cluster, self._cluster.tasks.now_s
        before = self._unheard_since_s
        self._unheard_since_s = {name: before.get(name, now_s) for name in cluster.unheard_suppliers()}
        unheard = {name for name, since_s in self._unheard_since_s.items() if now_s - since_s >= _DEAF_S}
        if not unheard:
            return
        beats, machines = cluster.peers.willing(), cluster.machines()
        loads = {name: beat.masters for name, beat in beats.items() if name in machines}
        for run, suppliers in list(self._held.suppliers.items()):
            takers = [name for name in loads if suppliers <= beats[name].heard_suppliers]
            if takers and run not in self._moves and not unheard.isdisjoint(suppliers):
                members = cluster.logs.members(run)
                to = min(takers, key=lambda name: (name not in members, loads[name]))
                loads[to] += bool(self._give([run], to))

    def _give_up_hostless(self) -> None:
        """Hands over runs that stall for a supplier, of which another broker hears more hosts."""
        cluster, now_s, machines = self._cluster, self._cluster.tasks.now_s, self._cluster.machines()
        own, beats = Counter(cluster.masters.hosts.heard_counts()), cluster.peers.willing()
        counts = {name: Counter(beat.heard_counts) for name, beat in beats.items() if name in machines}
        if not (better := {name: each for name, each in counts.items() if each - own}):
            self._misses_hosts_since_s = None
        elif self._misses_hosts_since_s is None:
            self._misses_hosts_since_s = now_s
        elif now_s - self._misses_hosts_since_s >= _TRANSIT_S:
            for run, suppliers in list(self._held.suppliers.items()):
                status = None if run in self._moves else cluster.masters.status(run, brief=True)
                if status and (
                    takers := {
                        name
                        for name, each in better.items()
                        if (each - own).keys() & status.waiting_for and suppliers.isdisjoint(own - each)
                    }
                ):
                    self._give(
                        [run], ranked(run, takers.intersection(cluster.logs.members(run)) or takers)[0]
                    )

    def _give_up_crowded_out(self, spare_bytes: dict[str, int]) -> None:
        """Hands runs under way that wait for memory here to brokers that have some to spare."""
        room, now_s = self._held.room, self._cluster.tasks.now_s
        if now_s < self._relieve_s:
            return
        for run, (_, to, _) in self._moves.items():
            if to in spare_bytes and run in room.waiting:
                spare_bytes[to] -= room.claim(run).size_bytes
        for run in room.crowded_out():
            size_bytes, members = room.claim(run).size_bytes, self._cluster.logs.members(run)
            takers = [name for name in spare_bytes if spare_bytes[name] >= size_bytes]
            if takers and run not in self._moves:
                to = min(takers, key=lambda name: (name not in members, -spare_bytes[name]))
                if self._give([run], to):
                    spare_bytes[to] -= size_bytes
                    self._relieve_s = now_s + _STEADY_S  # by then its heartbeats count the run

    def _note_changes(self, fit: Set[str]) -> None:
        cluster, now_s = self._cluster, self._cluster.tasks.now_s
        was_away = now_s - self._spread_s > _AWAY_S
        if was_away or fit != self._fit_since_s.keys() or cluster.peers.losses != self._losses:
            self._levelling_since_s = now_s
        if cluster.peers.losses != self._losses:
            self._lost_peer_s = now_s
        self._spread_s, self._losses = now_s, cluster.peers.losses
        if cluster.masters.lag_s < BUSY_LAG_S:
            self._last_prompt_s = now_s
        self._fit_since_s = {name: self._fit_since_s.get(name, now_s) for name in fit}

    def _can_lead(self, heard: Set[str], run: str) -> bool:
        """Whether a broker that hears these suppliers lacks none of the run's that this one hears."""
        return not any(map(self._cluster.masters.hosts.reachable, self._held.suppliers[run] - heard))

    def _count(self, loads: dict[str, int], to: str) -> None:
        loads[self._cluster.name] -= 1
        if to in loads:
            loads[to] += 1

    def _give(self, candidates: list[str], to: str) -> str | None:
        """Hand over a run that `to` is a replica of; failing that, start to make it a replica of one."""
        logs = self._cluster.logs
        shared = [run for run in candidates if to in logs.members(run)]
        for run in shared:
            if logs.hand_over(run, to):
                log.info("handing over", extra={"run": run, "to": to})
                return run
        if shared or not candidates or len(self._moves) >= _COPIES_AT_ONCE or self.rereplication.busy:
            return None
        run = candidates[-1]  # the youngest has the least to copy
        members = self._with(to, logs.members(run))
        if len(members) < len(logs.members(run)):
            return None  # it is misplaced, and must first be moved for that
        self._moves[run] = (members, to, self._cluster.tasks.now_s + _GIVE_UP_S)
        logs.change_members(run, members)
        return run

    def _with(self, newcomer: str, members: Sequence[str]) -> list[str]:
        """The members with one swapped: one of the newcomer's site or machine, or down, or the fullest."""
        cluster = self._cluster
        beats, topology = cluster.peers.beats, cluster.topology()
        stay = [name for name in members if name in topology.machines]
        stay.sort(
            key=lambda name: (name not in beats, name != cluster.name, name in beats and beats[name].logs)
        )
        return topology.fill([newcomer], stay)

    def _continue_moves(self) -> None:
        logs, topology = self._cluster.logs, self._cluster.topology()
        for run, (members, to, deadline_s) in list(self._moves.items()):
            given_up = run not in self._held.epochs or self._cluster.tasks.now_s > deadline_s
            given_up |= not topology.allows(members)  # one of them is leaving now, or is in another site
            if given_up or (logs.change_members(run, members) and logs.hand_over(run, to)):
                del self._moves[run]
                if given_up:
                    self.rereplication.audit_soon()  # it may have been left with a member too many

    def hand_over_all(self, beats: Mapping[str, Beat]) -> int:
        """To those brokers. Returns how many logs this one still leads that one of them could."""
        cluster = self._cluster
        loads = {name: beat.masters for name, beat in beats.items() if name != cluster.name}
        left = 0
        for name in [*self._held.epochs, *([DIRECTORY] if cluster.directory_log.epoch is not None else [])]:
            heirs = [each for each in cluster.logs.members(name) if each in loads]
            heirs.sort(key=lambda each: (-beats[each].reach[1], loads[each]))
            left += bool(heirs)
            if heir := next((each for each in heirs if cluster.logs.hand_over(name, each)), None):
                loads[heir] += 1
        return left
