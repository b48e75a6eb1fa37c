# Runs at commit e58d9716, as src/convoy/client/tuning/search.py.
"""Spends a fixed time on pilots: first to choose a tuning by two runs, and then to check it on a third too.

journal/tuning.md has the measurements behind each choice.
"""

import math
from collections.abc import Callable, Sequence
from itertools import chain
from operator import add
from statistics import harmonic_mean
from typing import NamedTuple

from convoy.client.api import Client
from convoy.client.base.wording import count
from convoy.client.tuning import errors, family, moves, scatter
from convoy.client.tuning.choice import Choice, Outcome, mended
from convoy.client.tuning.errors import Error
from convoy.client.tuning.findings import Checked, Findings
from convoy.client.tuning.moves import Move, Moves, merged
from convoy.client.tuning.pilots import Pilot, Pilots
from convoy.client.tuning.scatter import Excess
from convoy.client.tuning.untuned import Untuned, recording
from convoy.client.tuning.yardstick import Yardstick
from convoy.errors import Refused
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.tuning import Tuning, applied
from convoy.text import listed

_RUNS, _CHOOSING = 3, 2  # the last only checks
_SURVEYED = 7  # a signal that rests in the runs that choose would be rounded too finely for the others
_MOVES_AT_ONCE = 3
_SURVEY, _ROUND = 0.07, 0.05  # as shares of the time
_SEARCH, _CHECK = 0.28, 0.95  # when each ends
_RECHECK = 2  # times as long as a check has run must be left to mend it. A shorter one would pass unseeing.
_AHEAD = 1.1
_MARGIN = 0.6  # of the tolerance, in the search, as a longer stretch and other runs will show more
_WORSE = 1.25  # an error that was too large without a move counts against it only if it grows so many times
_LEAST_GAIN = 1.2
_GROSS = 3  # times the tolerance. Less is often chance in a part of a run.


class _Trial(NamedTuple):
    """A tuning on the runs that choose."""

    tuning: Tuning
    pilots: list[Pilot]
    errors: list[list[Error]]  # by run

    @property
    def pace(self) -> float:
        """The slower run counts for more, as it takes more of the rounds."""
        return harmonic_mean(harmonic_mean(each.steps_per_round) for each in self.pilots)

    def telling(self, tolerance: float, slack: float) -> list[list[Error]]:
        """A short stretch overstates a figure's error, which then counts from `slack` times its limit."""
        least = 0 if all(each.is_whole for each in self.pilots) else slack
        return [
            [e for e in own if e.kind not in ("figure", "check") or e.of(tolerance) >= least]
            for own in self.errors
        ]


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
    with Pilots(client, priority, say) as pilots:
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
        self._probed_s = client.models().step_costs_s
        self._costly = family.costly(scenarios, self._probed_s)  # perhaps only in runs that have no trials
        self._chosen_by: dict[str, int] = {}  # by run, the last step that had a say
        self._scatters = False  # last bits alone have broken the tolerance

    def run(self) -> Findings:
        first, *others = family.varied(self._scenarios, _SURVEYED, self._probed_s)
        chosen = [first, *reversed(others[: _RUNS - 1])]  # the least alike is the hardest check
        names = [each.name for each in chosen]
        self._say(f"It chooses by {listed(names[:_CHOOSING])}, and checks on {listed(names)}.")
        self._untuned.begin(self._client, chosen, self._excepted, self._say)
        halved, yardsticks = self._untuned.halved(), self._untuned.runs
        surveys = self._survey(others[_RUNS - 1 :])
        kept = self._search(self._moves(surveys))
        if halved and not yardsticks[0].exact.is_done:  # or else it is likely to reach the end too
            self._pilots.end([halved])
        tuning, pilots = self._check(self._moves(surveys), kept)
        runs = [
            run.checked(pilot, self._tolerance, self._chosen_by.get(run.scenario.name, 0))
            for run, pilot in zip(yardsticks, pilots, strict=True)
        ]
        half_step = yardsticks[0].half_step(halved, pilots[0]) if halved else None
        over = scatter.excesses([run.errors for run in runs], [run.noise for run in runs], self._tolerance)
        problem = self._problem(tuning, runs, pilots, over)
        if is_within_scatter := bool(over and not problem):
            problem = "a change of last bits alone moves these runs by more than the tolerance"
        return Findings(
            self._tolerance, tuning, runs, half_step, self._pilots.count, self._pilots.now_s, problem,
            not problem and all(run.is_whole for run in runs), len(self._scenarios) - len(runs),
            over, is_within_scatter,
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
        for place, survey in enumerate(surveys[: len(runs)]):
            recordings[place] = errors.spliced(recordings[place], survey.rows(runs[place].plan))
        recordings += [each.rows(runs[0].plan) for each in surveys[len(runs) :]]
        return Moves(runs[0].scenario, runs[0].plan, recordings, self._tolerance)

    def _survey(self, more: list[Scenario]) -> list[Pilot]:
        """Resolutions need the signals' ranges. The first rows give enough for a quick look ahead."""
        if all(run.exact.is_done for run in self._choosing):
            return []
        rounding = self._moves().rounded(moves.MEDIUM)
        scenarios = [*(run.scenario for run in self._choosing), *map(recording, more)]
        surveys = self._pilots.start("survey", [applied(each, rounding) for each in scenarios])
        self._untuned.wait(self._spent + _SURVEY, lambda: all(each.is_done for each in surveys))
        self._pilots.end(surveys)
        return surveys

    def _search(self, possible: Moves) -> list[Outcome]:
        """The best so far runs in each round too, as pace and error change along a run."""
        tuning = possible.rounded(moves.FINEST)
        for place in range(len(self._choosing)):
            self._untuned.accompany(place, tuning, possible)
        (best,) = self._try([tuning], _ROUND / 2, max(run.plan.steps for run in self._choosing))
        choice = Choice(tuning, self._accepted)
        while self._spent < _SEARCH - _ROUND:
            offered = possible.offered([each.stops for each in best.pilots], self._costly)
            if not (tried := choice.untried(offered)[:_MOVES_AT_ONCE]):
                break
            tunings = [choice.tuning, *(merged(choice.tuning, move.changes) for move in tried)]
            steps = min(run.furthest.step_in(_ROUND / 2 * self._time_s) for run in self._choosing)
            best, *trials = self._try(tunings, 2 * _ROUND, max(steps, 1))
            self._say(f"The best so far makes {best.pace:,.1f} steps a round.")
            noise = self._noise()
            outcomes = [self._outcome(*pair, best, noise) for pair in zip(tried, trials, strict=True)]
            for move in choice.note(outcomes):
                self._say(f"It keeps {move.words}.")
        return choice.kept

    def _outcome(self, move: Move, trial: _Trial, best: _Trial, noise: list[list[Error]]) -> Outcome:
        """Twins have shown little so early, so errors without the move also count as scatter."""
        by_run = trial.telling(self._tolerance, math.inf if move.saves_cpu or self._scatters else _GROSS)
        before = list(map(add, best.telling(self._tolerance, _GROSS), noise))
        chance = {each.error for each in scatter.excesses(by_run, before, self._tolerance) if each.is_scatter}
        excused: list[tuple[float, Error]] = [(scatter.USUAL, each) for each in chain(*noise[:_CHOOSING])]
        excused += [(_WORSE, each) for each in chain(*best.errors)]
        found = [each for each in chain(*by_run) if each not in chance]
        excess = errors.beyond(found, self._tolerance, 1 if chance else _MARGIN, excused)
        worst = max(excess or found, key=lambda each: each.of(self._tolerance), default=None)
        error = f", and it moves {errors.in_words(worst)}" if worst and worst.share else ""
        error += ", which is too far" * bool(excess)
        self._say(f"With {move.words}: {trial.pace:,.1f} steps a round{error}.")
        has_run = all(each.step and each.status.state != "failed" for each in trial.pilots)
        saving = self._cost_s({}) / self._cost_s(move.changes)
        return Outcome(move, move.worth * saving * trial.pace / best.pace, has_run and not excess)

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
        found = ([run.errors_of(pilot) for run, pilot in own] for own in pairs)
        return list(map(_Trial, tunings, groups, found))

    def _noise(self) -> list[list[Error]]:
        """By run. The first sign of what no tuning can keep is told at once."""
        noise = [run.noise() for run in self._untuned.runs]
        if not self._scatters and (far := [e for e in chain(*noise) if e.of(self._tolerance) > 1]):
            self._scatters = True
            moved = listed(map(errors.in_words, far))
            self._say(f"So far, a change of last bits alone moves {moved}. It goes on, and measures that.")
        return noise

    def _cost_s(self, tuning: Tuning) -> float:
        """Of the costliest run's models for one step, going by their probes."""
        tuned = (applied(each, tuning) for each in family.kinds(self._scenarios))
        return max(sum(family.step_costs_s(each, self._probed_s).values()) for each in tuned) or 1.0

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
        searched_step, began = max(self._chosen_by.values()), self._spent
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
            may_mend = kept and _CHECK - self._spent > _RECHECK * (self._spent - began)
            if may_mend and self._is_too_far(pairs[:_CHOOSING], searched_step):
                self._pilots.end(pilot for _, pilot in pairs)
                kept, began = mended(kept), self._spent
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

    def _is_too_far(self, pairs: list[tuple[Yardstick, Pilot]], least_step: int) -> bool:
        """A shorter stretch than the search's is mostly chance, and a twin needs long to show its scatter."""
        noise, found, limits = self._noise(), [], []
        for run, pilot in pairs:
            is_telling = pilot.is_done or min(pilot.step, run.furthest.step) >= least_step
            has_ended = all(each.is_done for each in (pilot, run.furthest, run.twin) if each)
            found.append(run.errors_of(pilot) if is_telling and (has_ended or not self._scatters) else [])
            limits.append(1 if has_ended else _GROSS)
        for each in scatter.excesses(found, noise, self._tolerance):
            if not each.is_scatter and each.error.of(self._tolerance) > limits[each.run]:
                run, pilot = pairs[each.run]
                self._say(f"It moves {errors.in_words(each.error)} in {run.scenario.name}, so it backs off.")
                self._note_choice(run, pilot)
                return True
        return False

    def _note_choice(self, run: Yardstick, pilot: Pilot) -> None:
        name = run.scenario.name
        self._chosen_by[name] = max(self._chosen_by.get(name, 0), min(pilot.step, run.furthest.step))

    def _problem(
        self, tuning: Tuning, runs: list[Checked], pilots: list[Pilot], over: list[Excess]
    ) -> str | None:
        for run in runs:
            if run.failure:
                return f"{run.name} failed with the tuning: {run.failure}"
            if not (run.compared_s and run.tuned.run_s and run.untuned.run_s):
                return f"{run.name} took no step in the time; see convoy hosts, or give more --minutes"
        if outside := scatter.each_once(over, is_scatter=False):
            return f"the last that it checked moves {listed(each.error.name for each in outside)} too far"
        before_s, after_s = sum(r.untuned.run_s or 0 for r in runs), sum(r.tuned.run_s or 0 for r in runs)
        untuned = [run.as_submitted for run in self._untuned.runs]
        before, after = (sum(1 / min(each.steps_per_round) for each in own) for own in (untuned, pilots))
        saves_cpu = any(each in tuning for each in self._costly) and before_s >= _LEAST_GAIN * after_s
        if not (tuning and (saves_cpu or before >= _LEAST_GAIN * after)):
            return "no tuning within the tolerance saves a sixth of the time"
        return None
