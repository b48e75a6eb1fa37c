"""Pure units of one loop that need a process each. Bug 5342."""

import os
from contextlib import ExitStack

import pytest
from fmi.runner.test_purity import _where_runners_can_be_watched  # noqa: F401
from msgspec.structs import replace
from support.fmi import DATE, STEP_S, started, take, unit

from convoy.errors import Refused
from convoy.fmi.run.split_group import SplitGroup
from convoy.fmi.run.unit_process import UnitProcesses
from convoy.scenario.model.plan import GroupSpec, Override
from convoy.scenario.semantics.initialisation import Care


@pytest.fixture
def make(tmp_path):
    """A group of two units, of which the second reads the first with a delay."""

    def make(*models, is_bare=False, events=()):
        first, second = (replace(unit(each)[1], name=name) for name, each in zip("ab", models, strict=True))
        second = replace(
            second, feeds=(replace(second.feeds[0], inside=True, delay_steps=3, overrides=events),)
        )
        progress_fd, processes = os.memfd_create("progress"), UnitProcesses()
        stack.callback(os.close, progress_fd)
        os.ftruncate(progress_fd, 4096)
        processes.is_bare, spec = is_bare, GroupSpec(STEP_S, (first, second), 1, 2)
        group = SplitGroup(spec, models, tmp_path, progress_fd, Care(date=DATE), processes)
        stack.callback(group.close)
        return group

    with ExitStack() as stack:
        yield make


def test_their_group_is_pure_and_so_is_one_that_goes_on_from_its_image(model, make, tmp_path):
    pure = replace(model(step="y += u;"), is_contained=True, is_pure=True)
    group, restored = started(make(pure, pure)), make(pure, pure, is_bare=True)
    take(group, [1, 2, 3, 4, 5])
    group.save(tmp_path / "image")
    restored.restore(tmp_path / "image")
    assert take(restored, [6, 7, 8, 9]) == take(group, [6, 7, 8, 9])
    assert group.purity_problem is restored.purity_problem is None


def test_its_image_serves_a_run_with_other_events_only_if_they_come_later(model, make, tmp_path):  # bug 5821
    pure = replace(model(step="y += u;"), is_contained=True, is_pure=True)
    later, earlier = ((Override(row, 99, 0, 7.0, False),) for row in (6, 2))
    parent, whole = started(make(pure, pure)), started(make(pure, pure, events=later))
    for group in parent, whole:
        take(group, [1, 2, 3, 4, 5])
    parent.save(tmp_path / "image")
    (branch := make(pure, pure, is_bare=True, events=later)).restore(tmp_path / "image")
    assert take(branch, [6, 7, 8, 9]) == take(whole, [6, 7, 8, 9]) != take(parent, [6, 7, 8, 9])
    with pytest.raises(Refused):
        make(pure, pure, is_bare=True, events=earlier).restore(tmp_path / "image")


def test_it_is_pure_no_longer_once_any_unit_is_not(model, make):
    pure = replace(
        model(step='y = 2 * u; if (u > 3) fclose(fopen("log", "w"));'), is_contained=True, is_pure=True
    )
    group = started(make(pure, pure))
    take(group, [2])
    assert group.purity_problem is None
    take(group, [2, 2, 2, 2])
    assert group.purity_problem
