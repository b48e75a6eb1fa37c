"""Random stories must pass, and must fail once a bug is planted."""

import pytest

from convoy.log.outbox import Outbox
from convoy.log.shelves import Replicas
from sim.checker import Violation
from sim.seeds import failure
from sim.years.story import Story


@pytest.mark.parametrize("first", range(0, 20, 5))
def test_seeds(first):
    assert [line for seed in range(first, first + 5) if (line := failure(Story, seed))] == []


@pytest.mark.xfail(strict=True, raises=Violation, reason="bug 4622: vouching spares a disk that is refilling")
def test_a_log_gets_a_master_once_the_brokers_that_are_left_are_vouched_for():
    Story(284).run()


def test_logs_are_shelved_during_the_faults():
    assert max(Story(seed).run().most_shelved for seed in range(3)) >= 8


def shelves_that_miss_a_change(patch):
    unshelve = Replicas._unshelve

    def in_memory_only(replicas, part, replica):
        with patch.context() as meanwhile:
            meanwhile.setattr(Outbox, "store_shelves", lambda *_: None)
            unshelve(replicas, part, replica)

    patch.setattr(Replicas, "_unshelve", in_memory_only)


def shelving_before_the_head_is_written(patch):
    patch.setattr(Outbox, "has_head", lambda *_: False)


@pytest.mark.parametrize("plant", [shelves_that_miss_a_change, shelving_before_the_head_is_written])
def test_a_planted_bug_is_caught(plant, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(Violation):
        for seed in range(200):
            Story(seed).run()
