"""A loop with a long delay costs no more messages the longer it runs."""

from random import Random

import pytest
from support import toys
from support.stepping import World

from convoy.master.lockstep import Lockstep


@pytest.mark.parametrize("is_lent", [True, False])
def test_blocks_that_get_split_are_joined_again(monkeypatch, is_lent):  # bug 5842
    random, blocks = Random(1), []

    def advance(group, inputs, count, *rest, real=toys.ToyGroup.advance):
        """As if its time ran out now and then."""
        blocks.append(count)
        return real(group, inputs, random.randint(1, count) if random.random() < 0.3 else count, *rest)

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    if not is_lent:
        monkeypatch.setattr(Lockstep, "lend", lambda *_: None)
    world, scenario = World(), toys.ring(["ash", "birch"], 30_000, delay_steps=300)
    for name in "ash", "birch":
        world.supplier(name, round_trip_s=0.02)
    world.run(2)
    log = world.submit(scenario, scouts=False)
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
    assert len(blocks) < 6000, "there were 44,000"
