"""A host's queue of reservations."""

from random import Random

from convoy.host.admission.reservations import Places
from convoy.scenario.model.plan import GroupSpec
from convoy.wire.messages.stepping import Reserve


def place(name, cores):
    return Reserve(name, "run", 0, 0, "korvath", GroupSpec(1.0, (), 0, 0), (0, 0.0, name), cores, 0, False)


def test_no_rounding_makes_its_cores_negative_beside_a_place_that_takes_none():  # bug 563
    """Brokers hang up on a heartbeat that has such a figure."""
    dice, places = Random(563), Places(1.0, 1, lambda *_: None)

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


def test_a_place_that_is_refused_outright_holds_up_none_of_its_customers_others():  # bug 565
    places = Places(1.0, 1, lambda place, *_: "closed" if place.copy == "closed" else None)
    for name in "closed", "open":
        places.enqueue(place(name, 0.1))
    assert [(each.copy, each.granted) for each in places.review(lambda place: True)] == [("open", True)]
