"""Has the runs of a batch that agree up to some step compute that part once.

A later run then starts from an earlier one, whose state is kept at that step. So this is done only where
every unit can go on from such a state, as waiting and then replaying would take longer than computing.
Runs that agree to their end are left alone, as are reruns: whoever submits those wants them computed.
See journal/branches.md.
"""

from collections.abc import Iterable, Iterator, Mapping, Set
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from msgspec import msgpack
from msgspec.structs import replace

from convoy.scenario.model.definition import Scenario
from convoy.scenario.resolve.agreement import agreement, sets_same_inputs
from convoy.wire.formats.records import Branch, Job

SHARING = "runs that agree up to some step compute that part only once; their status names the run that does"

_LEAST_S = 0.25  # of CPU that a branch must save, since it costs about that much
_EXCHANGE_S = 20e-6  # for each step of a group that lies in a loop with others
_LEAST_SHARE = 0.02  # of a run's steps. No state is kept for less, as each holds the later runs up
_MOST_STATES = 32  # of one run
_WINDOW_RUNS, _WINDOW_SIZE = 1024, 500_000  # that are held back at a time, and all their columns and wires

T = TypeVar("T")


@dataclass(slots=True, eq=False)
class Member(Generic[T]):
    """A resolved run, with whatever its caller needs later."""

    scenario: Scenario
    job: Job
    rest: T
    parent: "Member[T] | None" = None

    @property
    def first_step(self) -> int:
        return self.job.branch.step if self.job.branch else 0


@dataclass(slots=True)
class _Family(Generic[T]):
    """The runs with which a newcomer is compared. Comparing all pairs would take too long."""

    last: Member[T]
    closest: list[Member[T]] = field(default_factory=list)  # the two that agree for longest
    closest_step: int = 0


class Families:
    """Finds them among a batch's neighbouring runs."""

    def __init__(self, keepers: Set[str], costs_s: Mapping[str, float]) -> None:
        """`keepers` are the models of which hosts keep pure states."""
        self._keepers, self._costs_s = keepers, costs_s

    def shared(self, members: Iterable[Member[T]]) -> Iterator[Member[T]]:
        """The same runs in the same order, with their branches and the steps at which states are kept."""
        window, families, size = list[Member[T]](), dict[bytes, _Family[T]](), 0
        for member in members:
            window.append(member)
            size += len(member.job.plan.columns) + len(member.job.plan.connections)
            if self._keepers and not (member.job.branch or member.scenario.stored):
                family = families.setdefault(_key(member.scenario), _Family(member))
                if family.last is not member and (least_steps := self._least_steps(member)):
                    _join(family, member, least_steps)
            if not families or len(window) >= _WINDOW_RUNS or size >= _WINDOW_SIZE:
                yield from window
                window, families, size = [], {}, 0
        yield from window

    def _least_steps(self, member: Member[T]) -> int | None:
        """That it pays to share. None if it has too few, or cannot go on from kept states."""
        plan, units = member.job.plan, member.scenario.units.values()
        if any(unit.model not in self._keepers for unit in units):
            return None
        if any(
            not group.exact_state or (group.loners and len(group.spec.units) > 1) for group in plan.groups
        ):
            return None
        step_s = sum(
            self._costs_s.get(unit.model, 0.0) * plan.step_s / (unit.step_s or plan.step_s) for unit in units
        )
        step_s += _EXCHANGE_S * (len(plan.groups) - plan.groups[-1].stage - 1)
        least_steps = max(_LEAST_S / max(step_s, 1e-9), _LEAST_SHARE * plan.steps, 1)
        return round(least_steps) if least_steps < plan.steps else None


def _key(scenario: Scenario) -> bytes:
    """Runs with different keys are not worth comparing."""
    units = [(unit.model, unit.parameters) for unit in scenario.units.values()]
    return msgpack.encode((units, scenario.step_s, len(scenario.connections), scenario.save_at))


def _shared_step(old: Job, new: Job) -> int:
    step, difference = agreement(old.plan, new.plan)
    is_repeat = difference is None and old.plan.steps == new.plan.steps
    if step < 1 or is_repeat or not all(map(sets_same_inputs, old.plan.groups, new.plan.groups)):
        return 0
    return new.plan.shareable(min(step, new.plan.steps - 1))


def _join(family: _Family[T], member: Member[T], least_steps: int) -> None:
    candidates = dict.fromkeys([*family.closest, family.last])
    step, parent = max(
        ((_shared_step(each.job, member.job), each) for each in candidates), key=lambda pair: pair[0]
    )
    family.last = member
    if step >= family.closest_step:
        family.closest, family.closest_step = [parent, member], step
    while parent.parent and step < parent.first_step + least_steps:  # to the run that computes that step
        step, parent = min(step, parent.first_step), parent.parent
    job = parent.job
    earlier = max((each for each in job.save_steps if parent.first_step < each <= step), default=0)
    if earlier > step - least_steps or len(job.unasked_steps) >= _MOST_STATES:
        step = earlier
    if step < least_steps:
        return
    if step not in job.save_steps:
        parent.job = replace(
            job, save_steps=(*job.save_steps, step), unasked_steps=(*job.unasked_steps, step)
        )
    at = float(f"{step * job.plan.step_s:.12g}")
    member.parent, member.job = parent, replace(member.job, branch=Branch(job.id, at, step))
