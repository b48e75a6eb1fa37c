"""Random histories must pass, and must fail once a bug is planted."""

import pytest

from convoy.broker.directory.entries import Abandoned
from sim.archive.test_seeds import always
from sim.histories.story import History
from sim.seeds import failure


async def take_any(_, listings, troubles):
    return dict.fromkeys(listings, "unmarked")


@pytest.mark.parametrize("seed", range(8))
def test_seeds(seed):
    assert not failure(History, seed)


@pytest.mark.parametrize(
    ("name", "planted", "acts"),
    [
        ("retrieval.Retriever.retrieve", always(False), "cut_short work restore"),
        ("ownership.Ownership._right", lambda *_: "owner", "work work back_up trial"),
        ("intake.Intake._take_in", always(None), "work work restore"),
        ("ownership.Vouched", lambda _: Abandoned("none"), "work move_unnoticed"),
        ("ownership.Ownership._begin", take_any, "work work back_up upgrade"),
    ],
    ids=["2002", "2003", "2005", "2363", "2366"],
)
def test_a_planted_bug_is_caught(name, planted, acts, monkeypatch):
    class Aimed(History):
        def __init__(self, seed):
            super().__init__(seed)
            self.acts = [getattr(self, act) for act in acts.split()]

    monkeypatch.setattr(f"convoy.broker.upkeep.{name}", planted)
    assert any(" lost: " in (failure(Aimed, seed) or "") for seed in range(30))
