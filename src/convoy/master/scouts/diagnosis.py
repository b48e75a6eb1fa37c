"""What holds a scouted loop back. It is reported, and its tuning and cadence follow it.

The thresholds are from measured vehicles; see journal/why-it-is-slow.md.
"""

from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from heapq import nlargest
from math import frexp, log2

from convoy.master._native import Solver
from convoy.master.exact.marks import Marks, Stage
from convoy.master.scouts.layout import is_rounded, named_inputs, signals_of
from convoy.master.scouts.member import Member
from convoy.scenario.model.plan import Plan
from convoy.wire.messages.status import LoopLimit, ProofStop, StopCause, WaitCause

_LOOK_ROUNDS = 16
_RECENT = 0.75  # what is kept of the recent waits at each look
_NEAR_ROUNDS = 6  # a jump within so many rounds' worth of steps has the proof waiting behind it
_OFTEN, _LEAST_ROUNDS = 0.1, 24  # of the rounds, and at least
_NAMED_STOPS = 6
_SOLVERS_BITS = 48  # what a signal that Convoy's solver rounds counts as: it keeps its digits even near 0
_LONG_WAIT_TRIPS = 3.0  # a wait that outweighs even noise and jumps

_Waits = defaultdict[tuple[WaitCause, Member], float]  # in seconds, summed over looks


@dataclass(slots=True)
class _Signal:
    """The counts are as `Solver.seen` gives them."""

    marks: Marks
    cell: int
    stops: int = 0
    slips: int = 0
    jumps: int = 0
    noises: int = 0  # in rounds of Newton's method...
    newton_stops: int = 0  # ...as are these
    size: float = 0.0


class Diagnosis:
    """One loop's, over all its spells with scouts."""

    def __init__(self, stage: Stage, members: list[Member], plan: Plan) -> None:
        self._stage, self._members, self._plan = stage, members, plan
        self._signals = [_Signal(*signal) for signal in signals_of(stage)]
        self._solvers_signals = sum(is_rounded(each.marks, each.cell) for each in self._signals)
        self._rounds = self._looked_rounds = self._newton_rounds = 0
        self.is_noisy = False  # as of the last look
        self.rounded_bits = 0.0  # the same: what a resolution leaves of its signal, on average
        self.quiet: set[Member] = set()  # the same: those whose signals have lately seldom stopped the proof
        self._recent_stops = {member.marks: 0.0 for member in members}
        self._awaited = dict.fromkeys(members, 0)  # in so many looks
        self._waits, self._recent_waits, self._recent_looks = _Waits(float), _Waits(float), 0.0

    def note_round(self, solver: Solver, steps_a_round: float, newton: bool, gap_s: float) -> None:
        """Call this just after solving. `gap_s` is the least time between rounds, if the run gives way."""
        self._rounds += 1
        solver.watch(self._rounds, 1 + round(_NEAR_ROUNDS * steps_a_round))
        if self._rounds % _LOOK_ROUNDS:
            return
        self._looked_rounds = self._rounds
        self._newton_rounds += _LOOK_ROUNDS * newton
        for signal, (stops, slips, jumps, noises, size) in zip(self._signals, solver.seen(), strict=True):
            signal.stops += stops
            self._recent_stops[signal.marks] += stops
            signal.slips += slips
            signal.jumps += jumps
            if newton:  # plain guesses are too coarse to show noise
                signal.noises += noises
                signal.newton_stops += stops
            signal.size = max(signal.size, size)
        self.is_noisy = self._stop()[0] == "noise"
        bits = [log2(each.size) - log2(resolution) for each, resolution in self._rounded if each.size]
        bits += [_SOLVERS_BITS] * self._solvers_signals
        self.rounded_bits = sum(bits) / max(len(bits), 1)
        self._recent_looks = _RECENT * self._recent_looks + 1
        seldom = _OFTEN * _LOOK_ROUNDS * self._recent_looks
        self.quiet = {member for member in self._members if self._recent_stops[member.marks] < seldom}
        for member in self._members:
            self._recent_stops[member.marks] *= _RECENT
            self._awaited[member] += member.awaited
            work_s, _, link_s, cpu_s, _ = member.lately
            crowd_s = max(work_s - link_s - cpu_s, gap_s - member.answer_s)
            self._note_wait(("cpu", member), cpu_s)
            self._note_wait(("link", member), link_s)
            self._note_wait(("crowd", member), crowd_s)
            self._note_wait(("delay", member), member.round_trip_s)

    def _note_wait(self, key: tuple[WaitCause, Member], seconds: float) -> None:
        self._waits[key] += seconds
        self._recent_waits[key] = _RECENT * self._recent_waits[key] + seconds

    def limit(self, lately: bool) -> LoopLimit | None:
        """None until there have been enough rounds to tell."""
        rounds = self._looked_rounds
        if rounds < _LEAST_ROUNDS:
            return None
        waits, looks = (
            (self._recent_waits, self._recent_looks) if lately else (self._waits, rounds / _LOOK_ROUNDS)
        )
        # The round trip to a group that rounds seldom wait for is no cause.
        most = max(self._awaited.values())
        causes = [key for key in waits if key[0] != "delay" or 2 * self._awaited[key[1]] >= most]
        trip_s = max(waits[key] for key in causes if key[0] == "delay") / looks
        wait, member = max(causes, key=waits.__getitem__)
        wait_s = waits[wait, member] / looks
        why, signal, share = self._stop()
        name = self._names.get((signal.marks.index, signal.cell)) if share else None
        stop = ProofStop(name, round(min(share, 1.0), 2), why) if name else None
        if name and why and wait_s <= trip_s * (_LONG_WAIT_TRIPS if why in ("noise", "integer") else 1.0):
            return LoopLimit(why, signal.marks.group.supplier, [name.partition(".")[0]], None, stop)
        return LoopLimit(wait, member.marks.group.supplier, member.marks.units, round(wait_s, 4), stop)

    def _stop(self) -> tuple[StopCause | None, _Signal, float]:
        """The signal to name, with the share of rounds that it held up. No cause: none is to blame."""
        signals, rounds = self._signals, self._looked_rounds
        often, newton_often = (max(_OFTEN * n, _LEAST_ROUNDS) for n in (rounds, self._newton_rounds))
        # Its last bits are wrong elsewhere too, but only here do they grow.
        if noisy := [each for each in signals if min(each.noises, each.newton_stops) >= newton_often]:
            signal = max(noisy, key=lambda each: each.noises)
            return "noise", signal, signal.newton_stops / self._newton_rounds
        most = max(signals, key=lambda each: each.stops)
        name = self._names.get((most.marks.index, most.cell))
        # No last bits trail behind a jump in a rounded loop, so it counts only where it stops the proof.
        if any(each.resolution for each in self._plan.connections if each.source == name):
            return "resolution" if most.stops >= often else None, most, most.stops / rounds
        if stepped := [each for each in signals if each.jumps >= often and each.slips < _OFTEN * each.jumps]:
            signal = max(stepped, key=lambda each: (not each.size, each.jumps))  # a true integer first
            return "integer", signal, signal.jumps / rounds
        return "last bits" if min(most.stops, most.slips) >= often else None, most, most.stops / rounds

    def stops(self) -> dict[str, float]:
        """The signals at which the proof most often stands, with their shares of the rounds."""
        most = nlargest(_NAMED_STOPS, self._signals, key=lambda each: each.stops)
        return {
            name: round(signal.stops / self._looked_rounds, 2)
            for signal in reversed(most)
            if signal.stops and (name := self._names.get((signal.marks.index, signal.cell)))
        }

    def exponents(self) -> dict[str, int]:
        """By floating-point signal between suppliers: the power of 2 that it has stayed below."""
        sizes: dict[str, float] = {}
        for signal in self._signals:
            if signal.size and (name := self._names.get((signal.marks.index, signal.cell))):
                sizes[name] = max(sizes.get(name, 0.0), signal.size)
        return {name: frexp(size)[1] for name, size in sizes.items()}

    @cached_property
    def _rounded(self) -> list[tuple[_Signal, float]]:
        """For each connection that has a resolution, that in its signal's own unit."""
        signals = {(each.marks.index, each.cell): each for each in self._signals}
        return [
            (signals[source.producer, source.cell], source.resolution / abs(source.factor))
            for marks in self._stage.groups
            for source in marks.group.sources
            if source.resolution and source.factor and (source.producer, source.cell) in signals
        ]

    @cached_property
    def _names(self) -> dict[tuple[int, int], str]:
        """By group and cell. An array's cells all have its name."""
        outputs = {connection.key: connection.source for connection in self._plan.connections}
        return {
            (source.producer, source.cell): outputs[name]
            for marks in self._stage.groups
            for source, (name, _) in zip(marks.group.sources, named_inputs(marks.group), strict=True)
            if name in outputs
        }
