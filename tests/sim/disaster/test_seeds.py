"""Random disasters must be noticed and overridden, and must fail once the brokers overlook a loss."""

import pytest

from convoy.log.state import LogState
from sim.disaster.story import Disaster
from sim.faults import WIDER_FROM
from sim.seeds import failure


@pytest.mark.parametrize("first", [*range(0, 60, 15), WIDER_FROM, WIDER_FROM + 15])
def test_seeds(first):
    assert [line for seed in range(first, first + 15) if (line := failure(Disaster, seed))] == []


@pytest.mark.parametrize("seed", [134, 150, 156, 309])
def test_seeds_that_once_failed(seed):
    assert not failure(Disaster, seed)


def test_brokers_that_overlook_a_loss_are_caught(monkeypatch):
    monkeypatch.setattr(LogState, "note_loss", lambda state, evidence: None)
    assert any("goes on without" in (failure(Disaster, seed) or "") for seed in range(50))
