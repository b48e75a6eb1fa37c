"""Random disasters must halt the logs, and must fail once the brokers overlook a loss."""

import pytest

from convoy.log.logs import Logs
from convoy.log.merge import Merge
from sim.disaster.story import Disaster
from sim.faults import WIDER_FROM
from sim.seeds import failure


@pytest.mark.parametrize("first", [*range(0, 60, 15), WIDER_FROM, WIDER_FROM + 15])
def test_seeds(first):
    assert [line for seed in range(first, first + 15) if (line := failure(Disaster, seed))] == []


@pytest.mark.parametrize("seed", [134, 150, 156, 309])
def test_seeds_that_once_failed(seed):
    assert not failure(Disaster, seed)


def test_some_halts_end_with_the_real_disks():
    assert any(Disaster(seed).run().went_on for seed in range(50))


def test_brokers_that_overlook_a_loss_are_caught(monkeypatch):
    monkeypatch.setattr(Merge, "_forgetful_majority", lambda merge, names: ())
    monkeypatch.setattr(Logs, "was_saved", lambda logs, log, position: None)
    assert any("goes on without" in (failure(Disaster, seed) or "") for seed in range(50))
