"""Spends a fixed time on pilots: first to choose a tuning by two runs, and then to check it on a third too.

journal/tuning.md has the measurements behind each choice.
"""

from collections.abc import Callable, Iterable, Sequence
from itertools import chain
from statistics import geometric_mean, harmonic_mean
from typing import NamedTuple

from convoy.client.api import Client
from convoy.client.base.wording import count
from convoy.client.tuning import errors, family, moves
from convoy.client.tuning.choice import Choice, Outcome, mended
from convoy.client.tuning.errors import Error
from convoy.client.tuning.findings import Checked, Findings, about_noise, too_far
from convoy.client.tuning.moves import Move, Moves, merged
from convoy.client.tuning.pilots import Pilot, Pilots
from convoy.client.tuning.untuned import Untuned
from convoy.client.tuning.yardstick import Yardstick
from convoy.errors import Refused
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.tuning import Tuning, applied
from convoy.text import listed

_RUNS, _CHOOSING = 3, 2  # the last only checks
_MOVES_AT_ONCE = 3
_SURVEY, _ROUND = 0.07, 0.05  # as shares of the time
_SEARCH, _PATIENCE, _MENDING, _CHECK = 0.4, 0.6, 0.7, 0.97  # when each ends
_AHEAD = 1.1
_COSTLY, _COSTLY_S = 0.4, 1e-4  # of the CPU of a step, and at least
_MARGIN = 0.6  # of the tolerance, in the search, as a longer stretch and other runs will show more
_WORSE = 1.25  # an error that was too large without a move counts against it only if it grows so many times
_CHANCE = 3  # the errors that two changes of last bits give are seldom further apart
_LEAST_GAIN = 1.2
_GROSS = 3  # times the tolerance. Less is often chance early in the check, and is mended only late.


class _Trial(NamedTuple):
    """A tuning on the runs that choose."""

    tuning: Tuning
    pilots: list[Pilot]
    errors: list[Error]

    @property
    def pace(self) -> float:
        return geometric_mean(harmonic_mean(each.steps_per_round) for each in self.pilots)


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
    """One tuning for all the scenarios. What is `excepted` may move further. `say` hears the progress."""
    if not 0 < tolerance < 1:
        raise Refused(f"the tolerance must be a share above 0 and below 1, such as 0.01, not {tolerance:g}")
    family.require_one(scenarios)
    with Pilots(client, priority) as pilots:
        client.check(scenarios)
        return _Search(client, pilots, scenarios, tolerance, excepted, time_s, say).run()


class _Search:
    def __init__(
        self,
        client: Client,
        pilots: Pilots,
        scenarios: Sequence[Scenario],
        tolerance: float,
        excepted: Sequence[str],
        time_s: float,
        say: Callable[[str], object],
    ) -> None:
        self._client, self._pilots, self._untuned = client, pilots, Untuned(pilots, time_s)
        self._scenarios, self._tolerance, self._excepted = scenarios, tolerance, excepted
        self._time_s, self._say = time_s, say
        self._chosen_by: dict[str, int] = {}  # by run, the last step that had a say
        self._told: list[Error] = []  # as what no tuning can keep

    def run(self) -> Findings:
        first, *others = family.varied(self._scenarios, _RUNS)
        chosen = [first, *reversed(others)]  # the least alike is the hardest check
        names = [each.name for each in chosen]
        self._say(f"It chooses by {listed(names[:_CHOOSING])}, and checks on {listed(names)}.")
        self._untuned.begin(self._client, chosen, self._excepted, self._say)
        halved, yardsticks = self._untuned.halved(), self._untuned.runs
        surveys = self._survey()
        kept = self._search(self._moves(surveys))
        if halved and not yardsticks[0].exact.is_done:  # or else it is likely to reach the end too
            self._pilots.end([halved])
        tuning, pilots = self._check(self._moves(surveys), kept)
        runs = [
            run.checked(pilot, self._tolerance, self._chosen_by.get(run.scenario.name, 0))
            for run, pilot in zip(yardsticks, pilots, strict=True)
        ]
        half_step = yardsticks[0].half_step(halved, pilots[0]) if halved else None
        problem = self._problem(tuning, runs, pilots)
        return Findings(
            self._tolerance, tuning, runs, half_step, self._pilots.count, self._pilots.now_s, problem,
            not problem and all(run.is_whole for run in runs), len(self._scenarios) - len(runs),
        )  # fmt: skip

    @property
    def _spent(self) -> float:
        return self._pilots.now_s / self._time_s

    @property
    def _choosing(self) -> list[Yardstick]:
        return self._untuned.runs[:_CHOOSING]

    def _moves(self, surveys: Sequence[Pilot] = ()) -> Moves:
        runs = self._choosing
        recordings = [run.rows() for run in runs]
        for place, survey in enumerate(surveys):
            recordings[place] = errors.spliced(recordings[place], survey.rows(runs[place].plan))
        return Moves(runs[0].scenario, runs[0].plan, recordings, self._tolerance)

    def _survey(self) -> list[Pilot]:
        """Resolutions need the signals' ranges. The first rows give enough for a quick look ahead."""
        if all(run.exact.is_done for run in self._choosing):
            return []
        rounding = self._moves().rounded(moves.MEDIUM)
        surveys = self._pilots.start("survey", [applied(run.scenario, rounding) for run in self._choosing])
        self._untuned.wait(self._spent + _SURVEY, lambda: all(each.is_done for each in surveys))
        self._pilots.end(surveys)
        return surveys

    def _search(self, possible: Moves) -> list[Outcome]:
        """The best so far runs in each round too, as pace and error change along a run."""
        tuning, costly = possible.rounded(moves.FINEST), self._costly()
        for place in range(len(self._choosing)):
            self._untuned.accompany(place, tuning, possible)
        (best,) = self._try([tuning], _ROUND / 2, max(run.plan.steps for run in self._choosing))
        choice = Choice(tuning, self._accepted)
        while self._spent < _SEARCH - _ROUND:
            offered = possible.offered([each.stops for each in best.pilots], costly)
            if not (tried := choice.untried(offered)[:_MOVES_AT_ONCE]):
                break
            tunings = [choice.tuning, *(merged(choice.tuning, move.changes) for move in tried)]
            steps = min(run.furthest.step_in(_ROUND / 2 * self._time_s) for run in self._choosing)
            best, *trials = self._try(tunings, 2 * _ROUND, max(steps, 1))
            self._say(f"The best so far makes {best.pace:,.1f} steps a round.")
            excused = self._excused(best.errors)
            outcomes = [self._outcome(*pair, best.pace, excused) for pair in zip(tried, trials, strict=True)]
            for move in choice.note(outcomes):
                self._say(f"It keeps {move.words}.")
        return choice.kept

    def _outcome(self, move: Move, trial: _Trial, pace: float, excused: list[tuple[float, Error]]) -> Outcome:
        """A costly unit's longer step is a lag, which spoils a figure far more in a short stretch."""
        lags = move.saves_cpu and not all(each.is_whole for each in trial.pilots)
        found = [each for each in trial.errors if not (lags and each.kind == "figure")]
        excess = errors.beyond(found, self._tolerance, _MARGIN, excused)
        worst = max(excess or found, key=lambda each: each.of(self._tolerance), default=None)
        error = f", and it moves {errors.in_words(worst)}" if worst and worst.share else ""
        error += ", which is too far" * bool(excess)
        self._say(f"With {move.words}: {trial.pace:,.1f} steps a round{error}.")
        has_run = all(each.step and each.status.state != "failed" for each in trial.pilots)
        return Outcome(move, move.worth * trial.pace / pace, has_run and not excess)

    def _try(self, tunings: list[Tuning], share: float, steps: float) -> list[_Trial]:
        runs = self._choosing
        # In one batch, as the first of several was always faster where CPU was short.
        started = self._pilots.start("trial", [applied(run.scenario, t) for t in tunings for run in runs])
        groups = [started[first : first + len(runs)] for first in range(0, len(started), len(runs))]
        pairs = [list(zip(runs, group, strict=True)) for group in groups]

        def is_over() -> bool:
            self._pilots.end(far := [each for each in started if steps <= each.step < each.status.steps])
            return all(each.is_done or each in far for each in started)

        self._untuned.wait(self._spent + share, is_over)
        self._pilots.end(started)
        for run, pilot in (pair for own in pairs for pair in own):
            self._note_choice(run, pilot)
        found = ([error for run, pilot in own for error in run.errors_of(pilot)] for own in pairs)
        return list(map(_Trial, tunings, groups, found))

    def _excused(self, before: Iterable[Error] = ()) -> list[tuple[float, Error]]:
        """Up to so many times each of these is no move's fault. What no tuning can keep is told at once."""
        noise = [run.noise() for run in self._untuned.runs]
        if len(unkeepable := too_far(chain(self._told, *noise), self._tolerance)) > len(self._told):
            self._told = unkeepable
            self._say(f"So far, {about_noise(unkeepable, self._excepted)}")
        own = chain(*noise[:_CHOOSING])
        return [*((_CHANCE, each) for each in own), *((_WORSE, each) for each in before)]

    def _costly(self) -> list[str]:
        """The units that take much of some run's CPU. That may be another run than the trials'."""
        found, probed_s = set(), self._client.models().step_costs_s
        for scenario in family.kinds(self._scenarios):
            costs_s = {name: probed_s.get(each.model, 0.0) for name, each in scenario.units.items()}
            least_s = max(_COSTLY * sum(costs_s.values()), _COSTLY_S)
            found |= {name for name, each in costs_s.items() if each > least_s}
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

    def _check(self, possible: Moves, kept: list[Outcome]) -> tuple[Tuning, list[Pilot]]:
        """On all the runs. Whenever it goes too far in one that chooses, it is mended."""
        self._say(f"It checks the fastest tuning on {count(len(self._untuned.runs), 'run')}.")
        searched_step = max(self._chosen_by.values())
        tuning, pairs = self._start_check(possible, kept)

        def is_over() -> bool:
            """A pilot that is far ahead of its yardstick only takes CPU from that."""
            left_s = (_CHECK - self._spent) * self._time_s
            awaited: list[Pilot | None] = []
            for run, pilot in pairs:
                exact, furthest = (each.step_in(left_s) for each in (run.exact, run.furthest))
                if not run.furthest.is_done and pilot.step > max(_AHEAD * furthest, searched_step):
                    self._pilots.end([pilot])
                awaited += run.exact if exact >= run.plan.steps else run.furthest, run.twin, pilot
            return all(each.is_done for each in awaited if each)

        while self._spent < _CHECK:
            self._untuned.wait(min(self._spent + _ROUND, _CHECK), is_over)
            may_mend = kept and self._spent < _MENDING
            excused = self._excused()
            if may_mend and self._is_too_far(pairs[:_CHOOSING], searched_step, excused):
                self._pilots.end(pilot for _, pilot in pairs)
                kept = mended(kept)
                tuning, pairs = self._start_check(possible, kept)
            elif is_over():
                break
        self._pilots.end()
        return tuning, [pilot for _, pilot in pairs]

    def _start_check(
        self, possible: Moves, kept: list[Outcome]
    ) -> tuple[Tuning, list[tuple[Yardstick, Pilot]]]:
        tuning = merged(possible.rounded(moves.FINEST), *(each.move.changes for each in kept))
        runs = self._untuned.runs
        for place in range(len(runs)):
            self._untuned.accompany(place, tuning, possible)
        pilots = self._pilots.start("check", [applied(run.scenario, tuning) for run in runs])
        return tuning, list(zip(runs, pilots, strict=True))

    def _is_too_far(
        self, pairs: list[tuple[Yardstick, Pilot]], least_step: int, excused: list[tuple[float, Error]]
    ) -> bool:
        """A shorter stretch than the search's is mostly chance."""
        for run, pilot in pairs:
            is_telling = pilot.is_done or min(pilot.step, run.furthest.step) >= least_step
            is_late = self._spent > _PATIENCE or (pilot.is_done and run.furthest.is_done)
            found = run.errors_of(pilot) if is_telling else []
            if excess := errors.beyond(found, self._tolerance, 1 if is_late else _GROSS, excused):
                moved = listed(map(errors.in_words, excess))
                self._say(f"It moves {moved} in {run.scenario.name}, so it backs off.")
                self._note_choice(run, pilot)
                return True
        return False

    def _note_choice(self, run: Yardstick, pilot: Pilot) -> None:
        name = run.scenario.name
        self._chosen_by[name] = max(self._chosen_by.get(name, 0), min(pilot.step, run.furthest.step))

    def _problem(self, tuning: Tuning, runs: list[Checked], pilots: list[Pilot]) -> str | None:
        for run in runs:
            if run.failure:
                return f"{run.name} failed with the tuning: {run.failure}"
            if not (run.compared_s and run.tuned.run_s and run.untuned.run_s):
                return f"{run.name} took no step in the time; see convoy hosts, or give more --minutes"
        if outside := too_far((error for run in runs for error in run.errors), self._tolerance):
            return f"the last that it checked moves {listed(each.name for each in outside)} too far"
        before_s, after_s = sum(r.untuned.run_s or 0 for r in runs), sum(r.tuned.run_s or 0 for r in runs)
        untuned = [run.as_submitted for run in self._untuned.runs]
        before, after = (sum(1 / min(each.steps_per_round) for each in own) for own in (untuned, pilots))
        saves_cpu = any(each in tuning for each in self._costly()) and before_s >= _LEAST_GAIN * after_s
        if not (tuning and (saves_cpu or before >= _LEAST_GAIN * after)):
            return "no tuning within the tolerance saves a sixth of the time"
        return None
