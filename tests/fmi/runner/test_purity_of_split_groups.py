"""Pure units of one loop that need a process each. Bug 5342."""

import os
from contextlib import ExitStack

import pytest
from fmi.runner.test_purity import _where_runners_can_be_watched  # noqa: F401
from msgspec.structs import replace
from support.fmi import DATE, STEP_S, started, take, unit

from convoy.fmi.run.split_group import SplitGroup
from convoy.fmi.run.unit_process import UnitProcesses
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.initialisation import Care


@pytest.fixture
def make(tmp_path):
    """A group of two units, of which the second reads the first with a delay."""

    def make(*models, is_bare=False):
        first, second = (replace(unit(each)[1], name=name) for name, each in zip("ab", models, strict=True))
        second = replace(second, feeds=(replace(second.feeds[0], inside=True, delay_steps=3),))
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


def test_it_is_pure_no_longer_once_any_unit_is_not(model, make):
    pure = replace(
        model(step='y = 2 * u; if (u > 3) fclose(fopen("log", "w"));'), is_contained=True, is_pure=True
    )
    group = started(make(pure, pure))
    take(group, [2])
    assert group.purity_problem is None
    take(group, [2, 2, 2, 2])
    assert group.purity_problem
