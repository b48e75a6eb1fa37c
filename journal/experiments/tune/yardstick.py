# Runs at commit e58d9716, as src/convoy/client/tuning/yardstick.py.
"""What tuned pilots are held against.

An untuned run may be far too slow to reach its end in the time. So a *stand-in*, which rounds more finely
than the tuning does, carries its rows on. A *twin* differs from that, or else from the untuned run, only in
its inputs' last bits. No tuning can keep what those move.
"""

from typing import NamedTuple

from msgspec.structs import replace

from convoy.client.tuning import errors
from convoy.client.tuning.errors import Error, Rows
from convoy.client.tuning.findings import Checked, HalfStep, Pace
from convoy.client.tuning.pilots import Pilot
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.interface import FLOATS
from convoy.scenario.model.plan import Plan
from convoy.scenario.resolve.checks import column_name


class Yardstick(NamedTuple):
    """One of the chosen scenarios, with its untuned pilots."""

    scenario: Scenario
    plan: Plan  # which keeps every connected output too
    types: dict[str, str]  # of the kept outputs
    excepted: set[str]  # the outputs, figures and checks that may move further
    as_submitted: Pilot  # with scouts, for its pace
    exact: Pilot  # for its rows
    stand_in: Pilot | None = None
    twin: Pilot | None = None

    @property
    def held(self) -> dict[str, str]:
        return {name: kind for name, kind in self.types.items() if name not in self.excepted}

    @property
    def furthest(self) -> Pilot:
        is_ahead = self.stand_in and self.stand_in.step > self.exact.step and not self.exact.is_done
        return self.stand_in if self.stand_in and is_ahead else self.exact

    def rows(self) -> Rows:
        return errors.spliced(self.exact.rows(self.plan), self.furthest.rows(self.plan))

    def noise(self, is_final: bool = False) -> list[Error]:
        """The twin's errors, as far as they were measured."""
        original = self._replace(exact=self.stand_in or self.exact, stand_in=None)
        found = original.errors_of(self.twin, is_final) if self.twin else []
        return [replace(each, growth=1.0) for each in found]

    def _is_excepted(self, error: Error) -> bool:
        if error.kind == "check" and column_name(error.signal, self.excepted) in self.excepted:
            return True
        return error.kind != "verdict" and error.name in self.excepted

    def errors_of(self, pilot: Pilot, is_final: bool = False) -> list[Error]:
        return [each for each in self._all_errors(pilot, is_final) if not self._is_excepted(each)]

    def _all_errors(self, pilot: Pilot, is_final: bool) -> list[Error]:
        """Figures and verdicts are taken at the last step that both have, or at both ends."""
        rows, step = self.rows(), min(pilot.step, self.furthest.step)
        if not step:
            return []
        untuned = self.exact if self.exact.step >= step else self.furthest
        ends = (untuned.step, pilot.step) if untuned.is_whole and pilot.is_whole else (step, step)
        end_rows = is_final * (self.furthest.status.steps + 1)
        least = errors.LEAST_RANGE if is_final or self.furthest.is_whole else errors.LEAST_EARLY_RANGE
        of_rules = errors.of_rules(self.plan, untuned.judged(ends[0]), pilot.judged(ends[1]), rows)
        after = pilot.rows(self.plan)
        if not (is_final or pilot.is_whole):
            whole_numbers = [name for name, kind in self.held.items() if kind not in FLOATS]
            after |= {name: errors.without_worst_spell(rows[name], after[name]) for name in whole_numbers}
        return [*errors.of_outputs(rows, after, self.types, end_rows, least), *of_rules, *self._of_end(pilot)]

    def _of_end(self, pilot: Pilot) -> list[Error]:
        """When a stop ends a run counts as a figure."""
        untuned, remarks = self.furthest, list[Error]()
        if untuned.is_whole and pilot.is_whole:
            remarks += errors.of_remarks(untuned.status, pilot.status)
            remarks += errors.of_warned_time(
                (untuned.scenario, untuned.status), (pilot.scenario, pilot.status)
            )
        first = min(self.furthest, pilot, key=lambda each: each.step)
        if not (first.is_whole and (apart := abs(pilot.step - self.furthest.step))):
            return remarks
        return [Error("figure", errors.END, "", apart / self.furthest.step), *remarks]

    def checked(self, pilot: Pilot, tolerance: float, chosen_by_step: int) -> Checked:
        if self.exact.is_whole and pilot.is_whole:
            for whole in filter(None, (self.exact, pilot, self.stand_in, self.twin)):
                whole.read_to_end(self.plan)
        every, noise = (
            sorted(own, key=lambda each: -each.of(tolerance))
            for own in (self._all_errors(pilot, True), self.noise(True))
        )
        found, others = ([e for e in every if self._is_excepted(e) == wanted] for wanted in (False, True))
        before, after = self.rows(), pilot.rows(self.plan)
        last_step = max(min(errors.length(before), errors.length(after)) - 1, 0)
        steps = chosen_by_step, last_step, min(self.exact.step, last_step), self.furthest.status.steps
        chosen_by_s, compared_s, exact_s, stop_s = (each * self.plan.step_s for each in steps)
        is_whole = self.exact.is_whole and pilot.is_whole and last_step == min(self.exact.step, pilot.step)
        return Checked(
            self.scenario.name, is_whole, chosen_by_s, compared_s, exact_s, stop_s, found, others, noise,
            _pace(self.as_submitted, self.plan), _pace(pilot, self.plan), pilot.status.error,
        )  # fmt: skip

    def half_step(self, halved: Pilot, tuned: Pilot) -> HalfStep | None:
        finer = {name: values[::2] for name, values in halved.rows(self.plan).items()}
        count = min(errors.length(finer), errors.length(self.exact.rows(self.plan)))

        def worst(rows: Rows) -> Error | None:
            first = {name: values[:count] for name, values in rows.items()}
            found = errors.of_outputs(self.rows(), first, self.held)
            return max(found, key=lambda error: error.share, default=None)

        if count < 2 or not (own := worst(finer)):
            return None
        return HalfStep(self.scenario.name, (count - 1) * self.plan.step_s, own, worst(tuned.rows(self.plan)))


def _pace(pilot: Pilot, plan: Plan) -> Pace:
    if not pilot.steps_per_s:
        return Pace(None, None, None)
    status, steps = pilot.live, pilot.status.steps
    trip_s = max((each for loop in status.loops for each in loop.round_trips_s.values()), default=0.0)
    costs_s = [status.units[group.spec.units[0].name].step_cost_s or 0.0 for group in plan.groups]
    scouts_s = sum(loop.scout_cpu_s for loop in status.loops) / max(status.saved_step or 0, 1)
    cpu_s = steps * (2 * sum(costs_s) + scouts_s)
    return Pace(steps / pilot.steps_per_s, pilot.steps_per_s * trip_s or None, cpu_s or None)
