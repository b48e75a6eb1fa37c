"""Spends a fixed time on pilots: first to choose a tuning by one run, and then to check it on others.

journal/tuning.md has the measurements behind each choice.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from convoy.client.api import Client
from convoy.client.base.wording import count, duration
from convoy.client.tuning import errors, family, moves
from convoy.client.tuning.agenda import Agenda
from convoy.client.tuning.errors import Error, Rows
from convoy.client.tuning.findings import Checked, Findings, too_far
from convoy.client.tuning.moves import Kept, Move, Moves, merged
from convoy.client.tuning.pilots import Pilot, Pilots
from convoy.client.tuning.yardstick import Yardstick
from convoy.errors import ConvoyError, Refused
from convoy.scenario.model import patterns
from convoy.scenario.model.definition import Scenario, at
from convoy.scenario.model.tuning import Tuning, applied
from convoy.text import listed

_RUNS = 3  # the first to choose by, and the others only to check
_TRIALS_AT_ONCE = 4  # beside the tuning that they would change
# As shares of the time: when each phase ends, and how long a round of the search lasts.
_OPENING, _SURVEY, _LATE, _SEARCH, _PATIENCE, _MENDING, _CHECK = 0.04, 0.08, 0.27, 0.42, 0.65, 0.8, 0.97
_FIRST_ROUND, _LONGER = 0.03, 1.1  # each later round sees more of the run
_SCOUTS_GAIN = 3
_AHEAD = 1.1
_COSTLY = 0.4  # of the CPU of a step
_MARGIN = 0.8  # of the tolerance, in the search, as a longer stretch and other runs will show more
_NOISE = 1.25  # an error that was too large without a move counts against it only if it grows so many times
_LEAST_GAIN = 1.2
_FASTER = 1.1  # the pace that a move needs. Less is chance, and would spend the tolerance on nothing.
_AS_FAST = 0.97  # but rounding where proofs stop needs only this, if it adds no error to speak of
_GROSS = 3  # times the tolerance. Less is often chance early in the check, and is mended only late.


class _Trial(NamedTuple):
    tuning: Tuning
    pilot: Pilot
    errors: list[Error]


def tune(
    client: Client,
    scenarios: Sequence[Scenario],
    *,
    tolerance: float = 0.01,
    excepted: Sequence[str] = (),
    time_s: float = 900.0,
    priority: int = 0,
    say: Callable[[str], object] = id,
) -> Findings:
    """One tuning for all the scenarios. `excepted` outputs may move further. `say` hears the progress."""
    if not 0 < tolerance < 1:
        raise Refused(f"the tolerance must be a share above 0 and below 1, such as 0.01, not {tolerance:g}")
    family.require_one(scenarios)
    with Pilots(client, priority) as pilots:
        client.check(scenarios)
        return _Search(client, pilots, scenarios, tolerance, time_s, say).run(excepted)


class _Search:
    def __init__(
        self,
        client: Client,
        pilots: Pilots,
        scenarios: Sequence[Scenario],
        tolerance: float,
        time_s: float,
        say: Callable[[str], object],
    ) -> None:
        self._client, self._pilots = client, pilots
        self._scenarios, self._tolerance, self._time_s, self._say = scenarios, tolerance, time_s, say
        self._runs: list[Yardstick] = []
        self._chosen_by: dict[str, int] = {}  # by run, the last step that had a say

    def run(self, excepted: Sequence[str]) -> Findings:
        halved = self._begin_halved(scouts=self._begin(excepted))
        possible, stops = self._survey()
        kept = self._search(possible, stops)
        if halved and not self._runs[0].exact.is_done:  # or else it is likely to reach the end too
            self._pilots.end([halved])
        tuning, pilots = self._check(possible, kept)
        runs = [
            run.checked(pilot, self._tolerance, self._chosen_by.get(run.scenario.name, 0))
            for run, pilot in zip(self._runs, pilots, strict=True)
        ]
        half_step = self._runs[0].half_step(halved, pilots[0]) if halved else None
        problem = self._problem(tuning, runs)
        return Findings(
            self._tolerance, tuning, runs, half_step, self._pilots.count, self._pilots.now_s, problem,
            not problem and all(run.is_whole for run in runs), len(self._scenarios) - len(runs),
        )  # fmt: skip

    def _wait(self, share: float, is_enough: Callable[[], bool]) -> None:
        """Until that share of the time is spent, or less."""
        exact = [run.exact for run in self._runs]
        self._pilots.wait(share * self._time_s, lambda: is_enough() or any(map(_has_failed, exact)))
        for run in self._runs:
            if _has_failed(run.exact):
                why = run.exact.status.error or "it was cancelled"
                raise ConvoyError(
                    f"{run.scenario.name} cannot be tuned, as it does not finish as it is: {why}"
                )

    def _begin(self, excepted: Sequence[str]) -> bool:
        """Starts the untuned pilots, and tells whether they go on with scouts."""
        chosen = family.varied(self._scenarios, _RUNS)
        recorded = list(map(_recording, chosen))
        plans = [job.plan for job in self._client.check([*chosen, *recorded]).jobs]
        held: list[dict[str, str]] = []
        others: list[dict[str, str]] = []
        for plan in plans[: len(chosen)]:
            types = {each.name: each.variable.type for each in plan.columns if each.unit in plan.units}
            with at(plan.name):
                free = patterns.select(excepted, types)
            held.append({name: kind for name, kind in types.items() if name not in free})
            others.append({name: types[name] for name in free})
        self._say(f"It chooses by {chosen[0].name}, and checks on {listed(each.name for each in chosen)}.")
        if earlier := self._pilots.earlier(recorded, plans[len(chosen) :]):
            self._say(f"Finished runs give the untuned rows of {listed(earlier)}.")
        scouted, plain = (self._pilots.start("untuned", recorded, scouts) for scouts in (True, False))
        self._runs = list(map(Yardstick, recorded, plans[len(chosen) :], held, others, scouted, scouted))
        self._wait(_OPENING, lambda: scouted[0].is_done)
        self._wait(_SEARCH, lambda: scouted[0].step > 0 or scouted[0].is_done)
        if not scouted[0].step:
            raise ConvoyError(
                f"no pilot has taken a step in {duration(self._pilots.now_s)}; see convoy hosts"
            )
        # Scouts that gain little would take the CPU that the other pilots need.
        are_worth_it = scouted[0].is_done or scouted[0].step > _SCOUTS_GAIN * plain[0].step
        self._pilots.end(plain if are_worth_it else scouted)
        for place, exact in enumerate(scouted if are_worth_it else plain):
            run = self._runs[place]
            self._runs[place] = run._replace(exact=earlier.get(run.scenario.name, exact))
            if run.scenario.name in earlier and not exact.is_done and exact.step:
                self._pilots.end([exact])
        return are_worth_it

    def _begin_halved(self, scouts: bool) -> Pilot | None:
        """Delays and periods keep their times. A unit with a step of its own keeps that."""
        scenario = self._runs[0].scenario
        wires = tuple(
            replace(
                wire,
                delay_steps=1 if wire.delay_steps > 1 else wire.delay_steps,
                delay_s=wire.delay_steps * scenario.step_s if wire.delay_steps > 1 else wire.delay_s,
                sample_steps=1,
                period_s=wire.sample_steps * scenario.step_s if wire.sample_steps > 1 else wire.period_s,
            )
            for wire in scenario.connections
        )
        halved = replace(scenario, step_s=scenario.step_s / 2, connections=wires)
        try:
            return self._pilots.start("half-step", [halved], scouts)[0]
        except Refused:
            return None

    def _moves(self, more: Iterable[Rows] = ()) -> Moves:
        """By the first run alone."""
        first = self._runs[0]
        recordings = [rows for rows in (first.rows(), *more) if errors.length(rows)]
        return Moves(first.scenario, first.plan, recordings, self._tolerance)

    def _survey(self) -> tuple[Moves, dict[str, float]]:
        """Resolutions need the signals' ranges. The first rows give enough for a quick look ahead."""
        first = self._runs[0]
        surveys = []
        if not first.as_submitted.is_done:
            surveys = self._pilots.start(
                "survey", [applied(first.scenario, self._moves().rounded(moves.FINEST))]
            )
            self._wait(self._pilots.now_s / self._time_s + _SURVEY - _OPENING, lambda: surveys[0].is_done)
            self._pilots.end(surveys)
        possible = self._moves(each.rows(first.plan) for each in surveys)
        rounding = possible.rounded(moves.STAND_IN)
        for place, run in enumerate(self._runs):
            is_slow = run.exact.steps_per_s * self._time_s * _SEARCH < run.plan.steps
            if rounding and is_slow and not run.exact.is_done:
                (stand_in,) = self._pilots.start("stand-in", [applied(run.scenario, rounding)])
                self._runs[place] = run._replace(stand_in=stand_in)
        return possible, surveys[0].stops if surveys else {}

    def _search(self, possible: Moves, stops: dict[str, float]) -> list[Kept]:
        """Each round is a batch. The best so far runs in it too, as pace and error change along a run."""
        agenda = Agenda(possible, self._accepted, self._costly())
        tuning: Tuning = {}
        kept: list[Kept] = []
        round_share = _FIRST_ROUND
        while round_share == _FIRST_ROUND or self._pilots.now_s < (_SEARCH - round_share / 2) * self._time_s:
            tuning = merged(tuning, possible.rounded(moves.FINEST))
            agenda.oppose(stops)
            if self._pilots.now_s > _LATE * self._time_s:
                agenda.hurry()
            if not (tried := agenda.take(tuning, _TRIALS_AT_ONCE)) and round_share > _FIRST_ROUND:
                break
            best, *trials = self._try([tuning, *(merged(tuning, m.changes) for m in tried)], round_share)
            self._say(f"The best so far makes {best.pilot.steps_per_s:,.0f} steps a second.")
            if good := self._sift(list(zip(tried, trials, strict=True)), best, agenda):
                (move, best), before = good[0], best.pilot.steps_per_s
                kept.append(Kept(best.pilot.steps_per_s / max(before, 1e-9), move))
                agenda.renew()
                agenda.combine([move for move, _ in good[1:]])
            tuning, stops = best.tuning, best.pilot.stops
            round_share *= _LONGER
            possible.record(self._runs[0].rows())
        return kept

    def _sift(
        self, tried: list[tuple[Move, _Trial]], best: _Trial, agenda: Agenda
    ) -> list[tuple[Move, _Trial]]:
        """Those that are worth keeping: first those that save CPU, and then the fastest."""
        sizes = {(e.kind, e.name): e.of(self._tolerance) for e in best.errors}
        limits = {key: _NOISE * size for key, size in sizes.items() if size > _MARGIN}
        good = []
        for move, trial in tried:
            excess = [
                e for e in trial.errors if e.of(self._tolerance) > limits.get((e.kind, e.name), _MARGIN)
            ]
            self._say(_line(move, trial, self._tolerance, excess))
            is_free = move.is_aimed and all(
                e.of(self._tolerance) <= sizes.get((e.kind, e.name), 0.0) + _MARGIN / 4 for e in trial.errors
            )
            needed = (_AS_FAST if is_free else _FASTER) * best.pilot.steps_per_s
            gains = move.saves_cpu or trial.pilot.steps_per_s > needed
            if trial.pilot.status.state == "failed" or (excess and gains):  # or a milder one is no use either
                agenda.retreat(move, {each.unit for each in excess})
            elif gains:
                good.append((move, trial))
        return sorted(good, key=lambda pair: (not pair[0].saves_cpu, -pair[1].pilot.steps_per_s))

    def _costly(self) -> list[str]:
        """The units that take much of some run's CPU. That may be another run than the trials'."""
        found, probed_s = set(), self._client.models().step_costs_s
        for run in self._runs:
            costs_s = {name: probed_s.get(each.model, 0.0) for name, each in run.scenario.units.items()}
            found |= {name for name, each in costs_s.items() if each > _COSTLY * sum(costs_s.values())}
        return sorted(found)

    def _accepted(self, tuning: Tuning) -> Tuning:
        """Without the steps that a model, an event or a stop time does not allow."""

        def is_allowed(name: str) -> bool:
            try:
                self._client.check(
                    [applied(each, {name: tuning[name]}) for each in family.kinds(self._scenarios)]
                )
            except Refused:
                return False
            return True

        return {name: each for name, each in tuning.items() if each.step is None or is_allowed(name)}

    def _try(self, tunings: list[Tuning], share: float) -> list[_Trial]:
        first = self._runs[0]
        started = self._pilots.start("trial", [applied(first.scenario, each) for each in tunings])
        self._wait(self._pilots.now_s / self._time_s + share, lambda: all(each.is_done for each in started))
        self._pilots.end(started)
        for pilot in started:
            self._note_choice(first, pilot)
        return [
            _Trial(own, pilot, first.errors_of(pilot)) for own, pilot in zip(tunings, started, strict=True)
        ]

    def _check(self, possible: Moves, kept: list[Kept]) -> tuple[Tuning, list[Pilot]]:
        """On all the runs. Whenever it goes too far in any but the last of several, it is mended."""
        self._say(f"It checks the fastest tuning on {count(len(self._runs), 'run')}.")
        finest, searched_step = possible.rounded(moves.FINEST), max(self._chosen_by.values())
        tuning = merged(finest, *(each.move.changes for each in kept))
        pairs = self._start_check(tuning)

        def is_over() -> bool:
            """A pilot that is far ahead of its yardstick only takes CPU from that."""
            left_s = _CHECK * self._time_s - self._pilots.now_s
            for run, pilot in (pair for pair in pairs if not pair[0].furthest.is_done):
                if pilot.step > _AHEAD * (run.furthest.step + run.furthest.steps_per_s * left_s):
                    self._pilots.end([pilot])
            return all(run.furthest.is_done and pilot.is_done for run, pilot in pairs)

        while kept and self._pilots.now_s < _MENDING * self._time_s:
            self._wait(self._pilots.now_s / self._time_s + _FIRST_ROUND, is_over)
            if self._is_too_far(pairs[:-1] or pairs, searched_step):
                self._pilots.end(pilot for _, pilot in pairs)
                kept = moves.better_half(kept)
                tuning = merged(finest, *(each.move.changes for each in kept))
                pairs = self._start_check(tuning)
            elif is_over():
                break
        self._wait(_CHECK, is_over)
        self._pilots.end()
        return tuning, [pilot for _, pilot in pairs]

    def _start_check(self, tuning: Tuning) -> list[tuple[Yardstick, Pilot]]:
        pilots = self._pilots.start("check", [applied(run.scenario, tuning) for run in self._runs])
        return list(zip(self._runs, pilots, strict=True))

    def _is_too_far(self, pairs: list[tuple[Yardstick, Pilot]], least_step: int) -> bool:
        """A shorter stretch than the search's is mostly chance."""
        for run, pilot in pairs:
            is_telling = pilot.is_done or min(pilot.step, run.furthest.step) >= least_step
            is_late = self._pilots.now_s > _PATIENCE * self._time_s or (
                pilot.is_done and run.furthest.is_done
            )
            found = run.errors_of(pilot) if is_telling else []
            if excess := [e for e in found if e.of(self._tolerance) > (1 if is_late else _GROSS)]:
                self._say(f"It moves {listed(each.name for each in excess)} too far in {run.scenario.name}.")
                self._note_choice(run, pilot)
                return True
        return False

    def _note_choice(self, run: Yardstick, pilot: Pilot) -> None:
        name = run.scenario.name
        self._chosen_by[name] = max(self._chosen_by.get(name, 0), min(pilot.step, run.furthest.step))

    def _problem(self, tuning: Tuning, runs: list[Checked]) -> str | None:
        for run in runs:
            if run.failure:
                return f"{run.name} failed with the tuning: {run.failure}"
            if not (run.compared_s and run.tuned.run_s and run.untuned.run_s):
                return f"{run.name} took no step in the time; see convoy hosts, or give more --minutes"
        if outside := too_far(runs, self._tolerance):
            return f"the last that it checked moves {listed(each.name for each in outside)} too far"
        before_s, after_s = sum(r.untuned.run_s or 0 for r in runs), sum(r.tuned.run_s or 0 for r in runs)
        if not tuning or before_s < _LEAST_GAIN * after_s:
            return "no tuning within the tolerance saves a sixth of the time"
        return None


def _recording(scenario: Scenario) -> Scenario:
    """With every output kept, as the connected ones give resolutions their scale."""
    if scenario.keep is None:
        return scenario
    return replace(scenario, keep=(*scenario.keep, "*"))


def _has_failed(pilot: Pilot) -> bool:
    return pilot.status.state in ("failed", "cancelled")


def _line(move: Move, trial: _Trial, tolerance: float, excess: list[Error]) -> str:
    worst = max(excess or trial.errors, key=lambda each: each.of(tolerance), default=None)
    error = f", and {worst.name} is off by {worst.share:.2%}" if worst and worst.share else ""
    verdict = ", which is too far" if excess else ""
    return f"With {move.words}: {trial.pilot.steps_per_s:,.0f} steps a second{error}{verdict}."
