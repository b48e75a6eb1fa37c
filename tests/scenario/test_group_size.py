"""The resolver and a host size a group alike, and as its loop does (bug 5340)."""

from random import Random

import pytest
from msgspec.structs import replace
from support import snippets
from support.fmi import STEP_S, unit

from convoy.errors import ConvoyError, Refused
from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import Group
from convoy.scenario.model import limits
from convoy.scenario.model.group_size import require_fit
from convoy.scenario.model.plan import Feed, GroupSpec


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    return unpack(snippets.build(folder / "m.fmu"), folder / "m")


def fits(units, models):
    try:
        require_fit(units, models)
    except Refused:
        return False
    return True


@pytest.mark.parametrize("seed", range(6))
def test_the_longest_delay_that_is_accepted_is_the_longest_that_loads(model, tmp_path, seed):
    dice, (_, spec) = Random(seed), unit(model)
    average, stride = seed % 2 == 1, dice.randint(1, 4)
    sample = 1 if average else dice.randint(1, 3)

    def delayed(steps):
        feed = Feed(model.inputs[0].name, 0, True, steps, sample, average=average)
        return (replace(spec, feeds=(feed,), stride=stride),)

    near = limits.GROUP_HISTORY_CELLS * sample
    longest = next(steps for steps in range(near, near - 30, -1) if fits(delayed(steps), [model]))
    Group(GroupSpec(STEP_S, delayed(longest), 0, 1), [model], tmp_path).close()
    with pytest.raises((ValueError, ConvoyError), match="512 MiB"):
        Group(GroupSpec(STEP_S, delayed(longest + 1), 0, 1), [model], tmp_path)


def test_large_arrays_add_up_unless_each_unit_has_a_process(model):
    large, (_, spec) = replace(model, outputs=(replace(model.outputs[0], cells=1 << 22),)), unit(model)
    assert fits([spec] * 4, [large] * 4) and not fits([spec] * 5, [large] * 5)
    assert fits([spec] * 5, [replace(large, own_process="it starts threads")] * 5)
