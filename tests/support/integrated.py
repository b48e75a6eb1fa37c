"""Runs a model of support/exchange.py with Convoy's solver, in this process."""

import numpy as np
import pytest
from msgspec.structs import replace
from support import exchange
from support.fmi import started, take, unit

from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import Group
from convoy.scenario.model import solvers
from convoy.scenario.model.plan import Feed, GroupSpec

both_versions = pytest.mark.parametrize("fmi", [2, 3])


@pytest.fixture(name="start")
def start_fixture(tmp_path_factory):
    def start(step_s=0.1, p=1.0, feed="u", settings=None, **snippets):
        folder = tmp_path_factory.mktemp("solver")
        model = unpack(exchange.build(folder / "m.fmu", **snippets), folder / "m")
        _, spec = unit(model, feeds=[Feed(feed, 0)], outputs=("y", "y2"), p=p)
        spec = replace(spec, solver=solvers.VERSION, **settings or {})
        cells = len(spec.outputs)
        return started(Group(GroupSpec(step_s, (spec,), 1, cells), [model], folder))

    return start


def run(group, inputs):
    """The columns `y` and `y2`, from row 1."""
    values = take(group, list(inputs))
    assert not group.failure
    return np.array(values[::2]), np.array(values[1::2])


def times(count, step_s=0.1):
    return step_s * np.arange(1, count + 1)
