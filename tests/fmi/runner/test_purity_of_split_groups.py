"""Pure units of one loop that need a process each."""

import os

import pytest
from fmi.runner.test_purity import _where_runners_can_be_watched  # noqa: F401
from msgspec.structs import replace
from support.fmi import DATE, STEP_S, started, take, unit

from convoy.fmi.run.split_group import SplitGroup
from convoy.fmi.run.unit_process import UnitProcesses
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.initialisation import Care


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5342: so it replays from step 0")
def test_their_group_is_pure(model, tmp_path):
    pure = replace(model(step="y += u;"), is_pure=True)
    spec = GroupSpec(STEP_S, tuple(replace(unit(pure)[1], name=name) for name in "ab"), 1, 2)
    progress_fd, processes = os.memfd_create("progress"), UnitProcesses()
    os.ftruncate(progress_fd, 4096)
    group = SplitGroup(spec, [pure, pure], tmp_path, progress_fd, Care(date=DATE), processes)
    try:
        assert take(started(group), [1]) == [1, 1]
        assert group.purity_problem is None
    finally:
        group.close()
        os.close(progress_fd)
