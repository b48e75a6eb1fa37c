"""No other unit waits for a large model's passes, and that changes no bit."""

from random import Random

import pytest
from support import banded, toys
from support.rings import SPAN, finished, ring, world_of

from convoy.master.runlog import saved_places
from convoy.within.relaxation import Relaxation


def test_the_others_go_on_while_a_large_model_computes_and_its_pace_changes_no_bit(monkeypatch):
    scenario, take, overlaps = ring(), Relaxation.take, []
    right = banded.rows_of(scenario)

    def noting(relaxation, group, *answer):
        rounds = relaxation.rounds
        take(relaxation, group, *answer)
        overlaps.append(group != 2 and relaxation.rounds > rounds and 2 in relaxation.asked.keys() & awaited)
        awaited.clear()
        awaited.update(relaxation.asked)

    awaited = set()
    monkeypatch.setattr(Relaxation, "take", noting)
    world = world_of()
    for name in "cedar-1", "cedar-2":
        world.hosts[name].round_trip_s = 0.3
    assert finished(world, world.submit(scenario)) == right and sum(overlaps) > 5


def lagging_run(world):
    """Goes on until the third span has accepted steps while the large unit is still in the second."""
    log = world.submit(ring())
    world.until(lambda: log.status().saved_step > 0)
    run = world.masters._runs[log.job.id]
    world.until(lambda: (run._rounds.front or 0) > 2 * SPAN)
    assert SPAN < run.exact.groups[2].real < 2 * SPAN
    return log


@pytest.mark.parametrize("fault", [None, "kill", "hang up", "cut", "worker", "fail over", "drain"])
def test_a_large_unit_takes_a_span_during_the_next_ones_rounds(fault):
    log = lagging_run(world := world_of())
    if fault:
        world.befall(world.hosts[log.status().units["u2"].host], fault, Random(0), 3)
    assert finished(world, log) == banded.rows_of(ring())


def test_it_takes_the_rest_at_once_if_those_rounds_stall():
    class Late(toys.ToyGroup):
        is_late = False

        def scouted(self):
            return None if self.is_late and self.spec.units[0].name == "u1" else self._answer

    log = lagging_run(world := world_of(Late))
    Late.is_late = True
    world.run(10)
    assert log.status().saved_step == 2 * SPAN


def test_a_wrong_scout_of_a_large_unit_takes_the_next_spans_rounds_back_too():
    class Skewed(toys.ToyGroup):
        """Its scouts go wrong near the end of the second span."""

        is_wrong = True

        def advance(self, inputs, count, budget_s, what="step"):
            if what == "scout" and self.is_wrong and self.spec.units[0].name == "u2":
                self.toys[0].step = lambda k, toy=self.toys[0]: skewed(toy, k)
            return super().advance(inputs, count, budget_s, what)

    def skewed(toy, k):
        toys.Toy.step(toy, k)
        toy.y *= 0.9 if k == 2 * SPAN - 1 else 1

    log = lagging_run(world := world_of(Skewed))
    world.until(lambda: saved_places(log).attempt == 1)
    Skewed.is_wrong = False
    assert finished(world, log) == banded.rows_of(ring())
