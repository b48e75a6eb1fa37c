"""No fault opens or closes anything, and the story notices when one does."""

import pytest

from convoy.broker.directory import closings, early_closings
from convoy.host.owner.statement import OwnStatement
from sim.closings.story import Story
from sim.seeds import failure

_start = OwnStatement.__init__
PLANTS = {
    "a revocation lifts its host's terms": (closings.Closings, "retire", early_closings.retire),
    "each statement closes anew": (closings, "_changes", lambda _, statement: statement.subjects.items()),
    "a build forgets its terms": (closings.Closings, "_pass_on", lambda *_: None),
    "one memory is enough": (OwnStatement, "__init__", lambda own, kept=(None,): _start(own, kept[:1])),
}


def test_seeds():
    assert [line for seed in range(6) if (line := failure(Story, seed))] == []


@pytest.mark.parametrize("plant", PLANTS)
def test_a_planted_bug_is_caught(monkeypatch, plant):
    monkeypatch.setattr(*PLANTS[plant])
    assert any("AssertionError" in (failure(Story, seed) or "") for seed in range(40))
