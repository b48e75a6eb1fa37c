"""Random stories must pass, and must fail once a bug is planted."""

import pytest

from convoy.log.engine import Engine
from convoy.log.follow import on_append
from convoy.log.merge import Merge
from convoy.log.messages import Trust
from convoy.log.outbox import Outbox
from convoy.log.replica import Replica
from sim.__main__ import failure
from sim.checker import Violation
from sim.disk import FakeDisk
from sim.story import Story

SEEDS = 300


@pytest.mark.parametrize("first", range(0, SEEDS, 20))
def test_seeds(first):
    assert [line for seed in range(first, first + 20) if (line := failure(seed))] == []


def test_a_seed_repeats_itself():
    first, second = (Story(7).run().cluster for _ in range(2))
    assert first.checker.truth == second.checker.truth
    assert first.random.random() == second.random.random()


def no_fsync(patch):
    patch.setattr(FakeDisk, "sync", lambda disk: None)


def acknowledging_before_the_fsync(patch):
    patch.setattr(Outbox, "send", Outbox.send_now)


def no_merge_at_start(patch):
    patch.setattr(Merge, "covers", lambda merge, names: True)


def no_fencing(patch):
    def follow_anyone(node, elections, peer, replica, append):
        replica.head.promised = min(replica.head.promised, append.epoch)
        on_append(node, elections, peer, replica, append)

    patch.setattr("convoy.log.follow.on_append", follow_anyone)


def voting_for_any_log(patch):
    patch.setattr(Replica, "trust", lambda *_: Trust.SURE)


def a_witness_that_passes_any_disk(patch):
    start = Engine.__init__

    def trusting(engine, name, stored, *rest):
        start(engine, name, type(stored)(stored.heads, stored.ledger, current=True), *rest)

    patch.setattr(Engine, "__init__", trusting)


PLANTED = [
    no_fsync, acknowledging_before_the_fsync, no_merge_at_start, no_fencing, voting_for_any_log,
    a_witness_that_passes_any_disk,
]  # fmt: skip


@pytest.mark.parametrize("plant", PLANTED)
def test_a_planted_bug_is_caught_breaking_safety(plant, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(Violation):
        for seed in range(5000):
            Story(seed).suffer()
