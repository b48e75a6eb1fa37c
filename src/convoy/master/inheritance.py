"""A run that begins with an earlier run's rows in its log. Its broker has put them there: see `branches`.

They are drafts that no copy has given yet. So they feed the replay with no round trips, but each is saved
only once two of the run's own lines have given it. If the first copy to reach one does not, all the unsaved
ones are taken back, and the run computes them like any other. Its bits thus never depend on its parent's.
"""

from collections.abc import Container, Iterator

from msgspec.structs import replace

from convoy.master.runlog import Inherited
from convoy.scenario.model.plan import Plan
from convoy.text import listed
from convoy.wire.messages.status import KeptState


def warners(inherited: Inherited | None, saved_step: int, stored_step: int) -> list[int]:
    """The groups whose warnings in the inherited steps may still have to be found. A log has only counts."""
    return inherited.warners if inherited and saved_step < stored_step == inherited.step else []


def notes(inherited: Inherited, plan: Plan) -> Iterator[str]:
    branch = inherited.branch
    if not inherited.step:
        yield f"It computes from step 0, and has no rows of {branch.run}, as {inherited.why}."
        return
    reason = f", and no further, as {inherited.why}" * bool(inherited.why)
    yield f"It starts from the rows of {branch.run} up to step {inherited.step:,}{reason}."
    replayed = [at for at, step in inherited.restored_steps.items() if not step]
    if names := [unit.name for at in sorted(replayed) for unit in plan.groups[at].spec.units]:
        yield f"These units have replayed those rows, for want of a kept state that fits: {listed(names)}."


def kept_notes(steps: set[int], kept: list[KeptState], plan: Plan) -> Iterator[str]:
    """For a run that has passed these steps of its `save_at`."""
    pure = {(each.group, each.step) for each in kept if each.is_pure}
    lacking = [group for at, group in enumerate(plan.groups) if any((at, step) not in pure for step in steps)]
    if names := [unit.name for group in lacking for unit in group.spec.units]:
        yield f"In its branches these units will replay, as no pure state was kept: {listed(names)}."


def inherited_states(kept: list[KeptState], groups: Container[int], last_step: int) -> list[KeptState]:
    """A parent's states of these groups, in a new run's lines. Only a pure one can serve the working copy."""
    by_group: dict[int, list[KeptState]] = {}
    for each in kept:
        if each.group in groups and each.step <= last_step:
            by_group.setdefault(each.group, []).append(each)
    found: list[KeptState] = []
    for own in by_group.values():
        best = max(own, key=lambda each: (each.is_pure, each.step, -each.line))
        found += (replace(each, line=int((each.line == best.line) != best.is_pure)) for each in own)
    return found
