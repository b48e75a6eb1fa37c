"""Rules that each status must keep on its own."""

from collections.abc import Iterator
from typing import Any

from convoy.checker import lockstep
from convoy.checker.events import Run, Setup, Submit, told
from convoy.checker.record import Record

_DISAGREED = "a scout once disagreed"


def statuses_make_sense(record: Record) -> Iterator[str]:
    scenarios = record.scenarios()
    for id, seen in record.sightings().items():
        for call, run in seen:
            if flaw := next(_flaws(run, scenarios[run.name], record.setup), None):
                yield f"{id}: {run.state} at step {run.saved_step} of {run.steps}, {flaw}, from {told(call)}"
                break


def _flaws(run: Run, scenario: dict[str, Any], setup: Setup) -> Iterator[str]:
    all_steps = steps = round(scenario["stop"] / scenario["step"])
    models = {name: unit["model"] for name, unit in scenario["units"].items()}
    owners = {name: model.split("/")[0] for name, model in models.items()}
    if run.state == "finished" and lockstep.can_end_early(scenario):
        steps = min(steps, run.steps)  # `bits` judges whether that is the right one
    if run.steps != steps:
        yield f"though the scenario has {steps} steps"
    if run.saved_step is None and run.state != "stalled":
        yield "though only a stalled run may show null"
    if run.saved_step is not None and not -1 <= run.saved_step <= steps:
        yield "which is out of range"
    saved, computed = run.saved_step, run.computed_step
    if saved is not None and computed is not None and not saved <= computed <= all_steps:
        yield f"having computed step {computed}"
    if run.state == "finished" and run.saved_step != steps:
        yield "which is not its last"
    if (run.state == "failed") != bool(run.error):
        yield f"with the error {run.error}"
    if run.state == "stalled" and not run.waiting_for:
        yield "waiting for nobody"
    if strangers := set(run.waiting_for) & set(setup.hosts.values()) - set(owners.values()):
        yield f"waiting for {sorted(strangers)}, of which it has no unit"
    if run.saved_step is not None and {name: unit.model for name, unit in run.units.items()} != models:
        yield f"with the units {run.units}"
    for name, unit in run.units.items():
        if unit.host in setup.hosts and setup.hosts[unit.host] != owners.get(name):
            yield f"with {name} on {unit.host}, which is not its owner's"
    for rebuild in (*run.recoveries, *run.moves):
        if rebuild.unit not in models or not 0 <= rebuild.from_step <= max(rebuild.to_step, 0) <= all_steps:
            yield f"with {rebuild}"


def rows_are_confirmed(record: Record) -> Iterator[str]:
    """No saved row is withheld, only pure images give new rows, and a finished run was computed twice."""
    for id, seen in record.sightings().items():
        for call, run in seen:
            if flaw := next(_confirmation_flaws(run), None):
                yield f"{id}: {run.state} at step {run.saved_step}, {flaw}, from {told(call)}"
                break


def _confirmation_flaws(run: Run) -> Iterator[str]:
    if run.confirmed_step is not None:
        yield f"withholding the rows after step {run.confirmed_step}"
    for each in (*run.recoveries, *run.moves):
        if each.is_restore and not (each.from_image and each.is_pure):
            yield f"though {each.unit} went on from a snapshot of step {each.from_step} that is no pure image"
    if run.state == "finished" and (run.repeated_step or 0) < run.steps:
        yield f"though it was computed twice only up to step {run.repeated_step}"


def changes_name_their_makers(record: Record) -> Iterator[str]:
    for run in record.final_runs():
        if not run.submitted_by:
            yield f"{run.id} does not say who submitted it"
        if (run.state == "cancelled") != bool(run.cancelled_by):
            yield f"{run.id} is {run.state}, and is shown as cancelled by {run.cancelled_by}"


def scouts_keep_in_bounds(record: Record) -> Iterator[str]:
    """The models repeat themselves, or no row could be checked. So a scout that disagrees is a bug."""
    without = {name for submit in record.all(Submit) if not submit.scouts for name in submit.scenarios}
    for id, seen in record.sightings().items():
        for call, loop in ((call, loop) for call, run in seen for loop in run.loops):
            scouted = loop.window_steps or loop.scout_steps_per_step
            if (scouted and seen[0][1].name in without) or _DISAGREED in (loop.scouts_off or ""):
                yield f"{id}: {loop}, from {told(call)}"
                break
