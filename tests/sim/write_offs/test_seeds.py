"""Random write-offs must keep all that is left, and must fail once a rescue overlooks a survivor."""

import pytest

from sim import plants
from sim.seeds import failure
from sim.write_offs.story import WriteOffs


@pytest.mark.parametrize("first", range(0, 80, 20))
def test_seeds(first):
    assert [line for seed in range(first, first + 20) if (line := failure(WriteOffs, seed))] == []


def test_a_rescue_that_overlooks_a_survivor_is_caught(monkeypatch):
    plants.a_rescue_hears_only_the_candidates_members(monkeypatch)
    assert any("saved" in (failure(WriteOffs, seed) or "") for seed in range(500))
