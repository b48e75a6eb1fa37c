"""Which of a loop's groups should scout next."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field

from convoy.master.exact.marks import Marks
from convoy.master.scouts.newton import Newton
from convoy.master.scouts.rings import Hop, cells_to_survey, strong_cycles
from convoy.wire.stepping import SURVEY_STEPS, Gain

_PATIENCE = 0.3  # the share of its own round for which a group waits for an answer that it would read
_OVERDUE_S = 1.0  # an answer this late may never come, as when its real unit has failed
_REST_LAPS = 1.0  # a group in no ring goes once in so many laps of the strongest ring
_SURVEY_S = 10.0


@dataclass(slots=True, eq=False)
class _Player:
    marks: Marks
    producers: list[_Player] = field(default_factory=list)
    away: bool = False  # it has been asked, and has not answered
    asked_s: float = 0.0
    round_s: float = 0.0  # how long its answers take
    due_s: float = 0.0  # when its answer is expected or, once that has come, the end of its patience


class Turns:
    def __init__(self, groups: list[Marks]) -> None:
        self._players = {marks: _Player(marks) for marks in groups}
        for marks, player in self._players.items():
            player.producers = [self._players[p] for p in dict.fromkeys(p for p, _, _ in marks.inner)]
        self._cells = cells_to_survey(groups)
        self._unasked: dict[Marks, list[int]] = {}  # in the current survey
        self._gains: dict[Marks, list[Gain] | None] = {}
        self._survey_s = 0.0
        self._rings: list[list[_Player]] = []  # each from the player that goes next
        self._others = list(self._players.values())
        self._lap_s = 0.0
        self.newton = Newton()

    @property
    def ring_size(self) -> int:
        """The number of groups in the strongest ring, or 1 if all go at once."""
        return len(self._rings[0]) if self._rings else 1

    def offer(self, now_s: float, gap_s: float, go: Callable[[Marks], bool]) -> None:
        """Call `go` for each group whose turn it is. It says whether the group had news, and went."""
        overdue_s = now_s - _OVERDUE_S
        for ring in self._rings:
            if any(player.away and player.due_s > overdue_s for player in ring):
                continue
            for _ in range(len(ring)):
                if ring[0].asked_s > now_s - gap_s:
                    break
                ring.append(player := ring.pop(0))
                if not player.away and go(player.marks):
                    break
        latest_s, ready = now_s - max(gap_s, _REST_LAPS * self._lap_s), []
        for player in self._others:
            if not player.away and player.asked_s <= latest_s:
                # Going just before a producer answers would cost that answer a whole round.
                for producer in player.producers:
                    if producer.away and overdue_s < producer.due_s < player.due_s:
                        break
                else:
                    ready.append(player.marks)
        for marks in ready:
            go(marks)

    def note_asked(self, marks: Marks, steps: int, round_trip_s: float, now_s: float) -> list[int] | None:
        """Gives the input cells that this round should survey."""
        player = self._players[marks]
        player.away, player.asked_s, player.round_s = True, now_s, max(player.round_s, round_trip_s)
        player.due_s = now_s + player.round_s
        return self._unasked.pop(marks, None) if steps >= SURVEY_STEPS else None

    def note_answer(self, marks: Marks, now_s: float) -> None:
        player = self._players[marks]
        player.round_s += (min(now_s - player.asked_s, 2 * player.round_s) - player.round_s) / 4
        player.away, player.due_s = False, now_s + _PATIENCE * player.round_s

    def note_gains(self, marks: Marks, gains: list[Gain] | None) -> None:
        cells = self._cells[marks]
        if gains and (
            len(gains) > len(cells) * marks.group.spec.output_cells
            or any(gain[0] not in cells for gain in gains)
        ):
            raise ValueError("a scout sent gains that it was not asked for")
        self._gains[marks] = gains
        if len(self._gains) == len(self._players):
            known = {marks: gains for marks, gains in self._gains.items() if gains is not None}
            self._form_rings(strong_cycles(known) if len(known) == len(self._players) else [])

    def forget(self, marks: Marks) -> None:
        self._players[marks].away = False

    def tick(self, now_s: float, paying: bool) -> None:
        """Only a loop whose scouts pay is surveyed: in one that gains little, every group must go at once."""
        if not paying:
            self._unasked = {}
            self._form_rings([])
        elif now_s >= self._survey_s:
            self._survey_s, self._unasked, self._gains = now_s + _SURVEY_S, dict(self._cells), {}
        self._lap_s = sum(player.round_s for player in self._rings[0]) if self._rings else 0.0

    def _form_rings(self, cycles: list[list[Hop]]) -> None:
        self.newton.follow(cycles[0] if cycles else [])
        rings = [list(dict.fromkeys(self._players[hop.marks] for hop in cycle)) for cycle in cycles]
        if list(map(set, rings)) != list(map(set, self._rings)):
            self._rings = rings
            self._others = [
                player for player in self._players.values() if not any(player in ring for ring in rings)
            ]
