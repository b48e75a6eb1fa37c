"""Random stories must pass, and must fail once a bug is planted."""

import pytest

from convoy.broker.archive import pruning
from sim.archive.story import Archiving
from sim.seeds import failure


@pytest.mark.parametrize("seed", range(10))
def test_seeds(seed):
    assert not failure(Archiving, seed)


def always(value):
    async def answer(*_):
        return value

    return answer


def prune_by(believe):
    """With other tombstones than the cluster's."""
    prune = pruning.prune

    def planted(shelves, ask):
        def mislead():
            answer = ask()
            answer.tombstones = believe(shelves[0], answer.tombstones)
            return answer

        return prune(shelves, mislead)

    return planted


BY_THE_FILES = prune_by(lambda shelf, _: [*shelf.tombstones()])
BY_ANY_RUN = prune_by(lambda _, due: [each.partition("-")[0] for each in due])


@pytest.mark.parametrize(
    ("name", "planted", "act", "words"),
    [
        ("upkeep.reading_back.read_back", always(""), "suffer", "dropped early"),
        ("upkeep.tombstones.Tombstones.review", always(None), "delete_runs", "a tombstone for each"),
        ("archive.shelf.Shelf.require_init", lambda _: b"", "unmount", "under a missing mount"),
        ("archive.shelf.Shelf.remove", lambda *_: None, "expire", "has kept its rows"),
        ("archive.pruning.prune", BY_THE_FILES, "run_a_clone", "finished runs"),
        ("archive.pruning.prune", BY_ANY_RUN, "delete_runs", "whole archives"),
    ],
)
def test_a_planted_bug_is_caught(name, planted, act, words, monkeypatch):
    class Aimed(Archiving):
        def __init__(self, seed):
            super().__init__(seed)
            self.acts = [getattr(self, act)]

    monkeypatch.setattr(f"convoy.broker.{name}", planted)
    assert any(words in (failure(Aimed, seed) or "") for seed in range(30))
