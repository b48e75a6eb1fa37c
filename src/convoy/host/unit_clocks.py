"""Decides which units of a copy live in runners, and so which clock each gets.

A group's first copy follows the policy, and its master records the clocks that it got. Every later copy gets
those, whatever the policy has become, or does not start. See journal/a-units-clock-is-recorded.md.
"""

import time

from msgspec.structs import replace

from convoy.fmi.package.model import Model
from convoy.fmi.run import leave
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.resolve import dates
from convoy.wire.messages.stepping import Clocks, Start


class UnitClocks:
    """Of one copy that is about to start. Its worker is to get these `models`."""

    def __init__(self, spec: GroupSpec, models: list[Model], start: Start) -> None:
        names = [unit.name for unit in spec.units]
        is_open = start.beginning is not None and not start.beginning.may_use_runner
        due = [False if is_open else start.clocks.get(name) for name in names]
        barred = (due[at] for at, model in enumerate(models) if leave.runner_obstacle(model))
        self.overrules_policy = any(barred)  # a unit has a runner only for its clock's sake
        models = [_placed(model, has_runs_clock) for model, has_runs_clock in zip(models, due, strict=True)]
        has_images = all(model.is_contained for model in models)
        self.models = [
            replace(
                model,
                is_contained=model.is_contained and (has_images or model.may_read_clock),
                is_pure=model.is_pure and not start.is_unwatched,
            )
            for model in models
        ]
        date = (start.beginning or start).care.date
        has_date = date is not None and dates.is_believable(
            date, min(model.access.date_days for model in models), time.time()
        )
        # A runner with no date has no clock at all. Its unit turns open if it reads one.
        self.given: Clocks = {
            name: model.is_contained
            for name, model, has_runs_clock in zip(names, self.models, due, strict=True)
            if (model.may_read_clock or has_runs_clock is False) and (has_date or not model.is_contained)
        }
        lacking = (at for at, name in enumerate(names) if due[at] and not self.given.get(name))
        self.lacking_unit = next(lacking, None)  # the first that should have the run's clock, and cannot


def _placed(model: Model, has_runs_clock: bool | None) -> Model:
    if not leave.runner_obstacle(model):
        return replace(model, is_contained=model.is_contained and has_runs_clock is not False)
    if has_runs_clock:  # its run began under an earlier policy, with no shared path
        return replace(model, is_contained=True, is_pure=False, access=replace(model.access, shared_paths=()))
    return replace(model, is_contained=False)  # its probe may be older than its policy
