"""No fault changes a branch's rows or warnings, and the story notices when one does."""

import pytest

from convoy.master import inheritance
from sim.branches.story import Story
from sim.seeds import failure

PLANTS = {
    "no replay shows a parent's warnings": (inheritance, "warners", lambda *_: []),
}


def test_seeds():
    assert [line for seed in range(10) if (line := failure(Story, seed))] == []


@pytest.mark.parametrize("plant", PLANTS)
def test_a_planted_bug_is_caught(monkeypatch, plant):
    monkeypatch.setattr(*PLANTS[plant])
    assert any("AssertionError" in (failure(Story, seed) or "") for seed in range(40))
