"""A new master of a run that is failing."""

import pytest
from master.test_repeats import seconds, world_of
from master.test_uncounted_licences import with_a_licence_server  # noqa: F401
from msgspec.structs import replace
from support import toys

UNSAVED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5363: the failure is in no log")


@pytest.mark.parametrize("is_taken_over", [False, pytest.param(True, marks=UNSAVED)])
def test_no_sound_unit_is_rebuilt(is_taken_over):
    world, scenario = world_of(), toys.ring(["ash", "birch"], 1500, error_at=1400)
    chain = [each for each in scenario.connections if each.target != "u0.a"]
    log = world.submit(replace(scenario, connections=chain), scouts=False)
    for name in "ash-1", "ash-2":
        world.hosts[name].slice_s = 0.5
    world.until(lambda: log.status().saved_step > 0 and seconds(world, "ash"))
    if is_taken_over:
        world.fail_over()
    world.finish()
    assert "u0" not in [each.unit for each in log.status().recoveries]
