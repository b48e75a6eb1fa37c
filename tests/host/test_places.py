"""A host's sums of reserved cores."""

from random import Random

from convoy.host.places import Places
from convoy.scenario.plan import GroupSpec
from convoy.wire.stepping import Reserve


def test_no_rounding_makes_them_negative_beside_a_place_that_takes_none():  # bug 563
    """Brokers hang up on a heartbeat that has such a figure."""
    dice, places = Random(563), Places(1.0, 1, lambda *_: None, lambda spec: ())

    def place(name, cores):
        return Reserve(
            name, "run", 0, 0, "korvath", GroupSpec(1.0, (), 0, 0), (0, 0.0, name), cores, 0, False
        )

    places.enqueue(free := place("free", 0.0))
    places.started.add(free)
    for _ in range(100):
        for each in (others := [place(str(number), dice.random()) for number in range(5)]):
            places.enqueue(each)
            places.started.add(each)
        for each in others:
            places.dequeue(each)
            places.started.add(each, -1)
        assert 0 <= places.queued_cores < 1e-9 and 0 <= places.started.cores < 1e-9
