"""Which of a loop's groups should scout next."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field

from convoy.master.graph import Node
from convoy.master.rings import cells_to_survey, strong_cycles
from convoy.wire.stepping import SURVEY_STEPS, Gain

_PATIENCE = 0.3  # the share of its own round for which a group waits for an answer that it would read
_OVERDUE_S = 1.0  # an answer this late may never come, as when its real unit has failed
_REST_LAPS = 1.0  # a group in no ring goes once in so many laps of the strongest ring
_SURVEY_S = 10.0


@dataclass(slots=True, eq=False)
class _Seat:
    node: Node
    producers: list[_Seat] = field(default_factory=list)
    away: bool = False  # it has been asked, and has not answered
    asked_s: float = 0.0
    round_s: float = 0.0  # how long its answers take
    due_s: float = 0.0  # when its answer is expected or, once that has come, the end of its patience


class Turns:
    def __init__(self, nodes: list[Node]) -> None:
        self._seats = {node: _Seat(node) for node in nodes}
        for node, seat in self._seats.items():
            seat.producers = [self._seats[p] for p in dict.fromkeys(p for p, _, _ in node.inner)]
        self._cells = cells_to_survey(nodes)
        self._unasked: dict[Node, list[int]] = {}  # in the current survey
        self._gains: dict[Node, list[Gain] | None] = {}
        self._survey_s = 0.0
        self._rings: list[list[_Seat]] = []  # each from the seat that goes next
        self._others = list(self._seats.values())
        self._lap_s = 0.0

    @property
    def ring_size(self) -> int:
        """The number of groups in the strongest ring, or 1 if all go at once."""
        return len(self._rings[0]) if self._rings else 1

    def offer(self, now_s: float, gap_s: float, go: Callable[[Node], bool]) -> None:
        """Call `go` for each group whose turn it is. It says whether the group had news, and went."""
        overdue_s = now_s - _OVERDUE_S
        for ring in self._rings:
            if any(seat.away and seat.due_s > overdue_s for seat in ring):
                continue
            for _ in range(len(ring)):
                if ring[0].asked_s > now_s - gap_s:
                    break
                ring.append(seat := ring.pop(0))
                if not seat.away and go(seat.node):
                    break
        latest_s, ready = now_s - max(gap_s, _REST_LAPS * self._lap_s), []
        for seat in self._others:
            if not seat.away and seat.asked_s <= latest_s:
                # Going just before a producer answers would cost that answer a whole round.
                for producer in seat.producers:
                    if producer.away and overdue_s < producer.due_s < seat.due_s:
                        break
                else:
                    ready.append(seat.node)
        for node in ready:
            go(node)

    def note_asked(self, node: Node, steps: int, round_trip_s: float, now_s: float) -> list[int] | None:
        """Gives the input cells that this round should survey."""
        seat = self._seats[node]
        seat.away, seat.asked_s, seat.round_s = True, now_s, max(seat.round_s, round_trip_s)
        seat.due_s = now_s + seat.round_s
        return self._unasked.pop(node, None) if steps >= SURVEY_STEPS else None

    def note_answer(self, node: Node, now_s: float) -> None:
        seat = self._seats[node]
        seat.round_s += (min(now_s - seat.asked_s, 2 * seat.round_s) - seat.round_s) / 4
        seat.away, seat.due_s = False, now_s + _PATIENCE * seat.round_s

    def note_gains(self, node: Node, gains: list[Gain] | None) -> None:
        cells = self._cells[node]
        if gains and (
            len(gains) > len(cells) * node.group.spec.output_cells
            or any(gain[0] not in cells for gain in gains)
        ):
            raise ValueError("a scout sent gains that it was not asked for")
        self._gains[node] = gains
        if len(self._gains) == len(self._seats):
            known = {node: gains for node, gains in self._gains.items() if gains is not None}
            self._seat(strong_cycles(known) if len(known) == len(self._seats) else [])

    def forget(self, node: Node) -> None:
        self._seats[node].away = False

    def tick(self, now_s: float, paying: bool) -> None:
        """Only a loop whose scouts pay is surveyed: in one that gains little, every group must go at once."""
        if not paying:
            self._unasked = {}
            self._seat([])
        elif now_s >= self._survey_s:
            self._survey_s, self._unasked, self._gains = now_s + _SURVEY_S, dict(self._cells), {}
        self._lap_s = sum(seat.round_s for seat in self._rings[0]) if self._rings else 0.0

    def _seat(self, cycles: list[list[Node]]) -> None:
        rings = [[self._seats[node] for node in cycle] for cycle in cycles]
        if list(map(set, rings)) != list(map(set, self._rings)):
            self._rings = rings
            self._others = [seat for seat in self._seats.values() if not any(seat in ring for ring in rings)]
