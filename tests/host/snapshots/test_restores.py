"""A dead host's images are restored a few at a time, and none waits long. Bug 4901."""

from functools import partial

from convoy.host.snapshots.restores import Restores


def queue(unsaved_steps):
    restores, begun = Restores(cores=1), []
    for number, steps in enumerate(unsaved_steps):
        restores.add(str(number), steps, partial(begun.append, number))
    return restores, begun


def test_each_end_lets_in_the_one_with_least_to_replay():
    restores, begun = queue([9, 9, 9, 500, 70, 80, 60])
    assert begun == [0, 1, 2]
    restores.end("4")  # it was released while it waited
    for number in "012":
        assert restores.have_backlog
        restores.end(number)
    assert begun == [0, 1, 2, 6, 5, 3] and not restores.have_backlog


def test_those_that_hang_hold_up_the_others_only_for_some_ticks():
    restores, begun = queue([0] * 20)
    counts = []
    for _ in range(3):
        restores.tick()
        counts.append(len(begun))
    assert counts == [8, 16, 20]
