"""How soon a run saves again under a new master."""

from support import toys
from support.stepping import World


def test_a_scouted_loop_saves_again_before_its_groups_have_drawn_level():
    world, suppliers = World(), ["ash", "birch", "cedar", "elm"]
    for place, name in enumerate(suppliers):
        world.supplier(name, round_trip_s=0.02 + 0.03 * place)
    world.run(1)
    log = world.submit(toys.ring(suppliers, 100_000))
    world.run(5)
    world.fail_over()
    saved_step = log.status().saved_step
    world.run(1)
    assert log.status().saved_step > saved_step
