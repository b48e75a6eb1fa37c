"""Puts a unit in a runner if a host would, and the unit could tell.

Only there does it have its run's clock. And a unit that needs a process to itself uses that one's stack and
heap, which outside a runner hold what Python has left. Any other unit can tell only by its addresses, which
its second computation shows.

A host knows from its probe which models are contained. Here each is tried, and one that reaches outside its
runner is computed as an open one from step 0, as a host would do it. The second computation shows whether a
runner changes a model's rows. Without that, only a probe can.
"""

import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, cast

from msgspec.structs import replace

from convoy.errors import ConvoyError
from convoy.fmi.package.model import Model
from convoy.fmi.probe.qualify import probe
from convoy.fmi.run import contained, progress
from convoy.fmi.run.group import Group
from convoy.fmi.run.unit_process import Remote
from convoy.fmi.runner.calls import Uncontained
from convoy.fmi.runner.channel import Died
from convoy.reference.plain_loop import Make
from convoy.scenario.model.plan import GroupSpec, Plan
from convoy.scenario.semantics.initialisation import Care

# A crash may come of the runner, and otherwise shows again outside it.
_UNFIT = Uncontained, Died


class TurnedOutOpen(Exception):
    """The scenario must begin again. Its argument is the unit's name."""


def ended(status: int) -> str:
    """What a model did, for an error. A signal's number is negative."""
    return f"ended its process ({signal.strsignal(-status) if status < 0 else f'exit status {status}'})"


class InRunner:
    """Stands for the group of one unit."""

    def __init__(self, group: Group, unit: str, progress_fd: int, must_stay: bool) -> None:
        """If it `must_stay` there, no other process can show its crash."""
        self._group, self._unit, self._progress_fd, self._must_stay = group, unit, progress_fd, must_stay

    def __getattr__(self, name: str) -> Any:
        found = getattr(self._group, name)
        return self._guarded(found) if callable(found) else found

    def _guarded(self, method: Callable[..., object]) -> Callable[..., object]:
        def call(*arguments: object) -> object:
            try:
                return method(*arguments)
            except _UNFIT as error:
                if self._must_stay and isinstance(error, Died):
                    step = progress.read(self._progress_fd).step
                    raise ConvoyError(f"{self._unit} {ended(error.exit_code)} at step {step}") from None
                raise TurnedOutOpen(self._unit) from None
            except OSError as error:
                raise ConvoyError(f"this machine failed a call of a model: {error}") from error

        return call


def _with_images(model: Model) -> Model:
    """`--once` has cleared that."""
    return replace(model, access=replace(model.access, images=True))


def _needs_runner(model: Model, has_differed: bool = False) -> bool:
    could_tell = bool(model.may_read_clock or model.own_process or has_differed)
    return could_tell and not model.is_known_open and not contained.obstacle(_with_images(model))


def probed(model: Model) -> Model:
    """Of a model that is computed only once: it knows whether a host would give it a runner."""
    if model.access.images or not _needs_runner(model):
        return model
    return replace(model, is_known_open=probe(_with_images(model)).images_problem is not None)


def hosts_would_contain(model: Model) -> bool:
    verdict = probe(model)
    return verdict.repeatable and verdict.images_problem is None


def preferring_runners(plan: Plan, make_open: Make, open_units: set[str], differing_builds: set[str]) -> Make:
    """`open_units` gets each that is found. `differing_builds` have given other rows in a runner."""
    coupled = {
        group.spec.units[0].name for group in plan.groups[: plan.coupled.groups if plan.coupled else 0]
    }

    def make(
        spec: GroupSpec, models: list[Model], folder: Path, fd: int, care: Care, index: int
    ) -> Group | Remote:
        model, name = models[0], spec.units[0].name
        if _needs_runner(model, model.sha256 in differing_builds) and name not in open_units:
            try:
                group = contained.ContainedGroup(spec, models, folder, fd, care, index)
                return cast(Group, InRunner(group, name, fd, bool(model.own_process) and name in coupled))
            except _UNFIT:
                progress.leave_call(fd)
            except OSError as error:
                print(
                    f"note: {name} has this machine's clock, as it got no runner: {error}",
                    file=sys.stderr,
                )
            open_units.add(name)
        return make_open(spec, models, folder, fd, care, index)

    return make
