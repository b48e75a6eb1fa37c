"""Random histories must pass, and must fail once a bug is planted."""

from dataclasses import replace

import pytest

from convoy.broker.archive.shelf import clusters_in
from convoy.broker.recover import old_directory, recovery, sources
from sim.histories.story import History
from sim.seeds import failure

_shelves, _merge, _worth = sources._shelves, old_directory.merge, recovery._worth


def read_every_folder(archives, held, wanted, found):
    return _shelves(
        archives, held, [each for store in archives.values() for each in clusters_in(store)], found
    )


def forget_deletions(histories):
    return {name: old_directory.Known(known.record) for name, known in _merge(histories).items()}


def forget_keeps(held, found, take=sources._take):
    held.kept &= held.batches.keys()
    take(held, found)


def forget_beginnings(histories):
    return {name: replace(known, begun=set()) for name, known in _merge(histories).items()}


@pytest.mark.parametrize("seed", range(8))
def test_seeds(seed):
    assert not failure(History, seed)


@pytest.mark.parametrize(
    ("name", "planted", "acts", "complaint"),
    [
        ("sources._shelves", read_every_folder, "work work trial recover", " lost: "),
        ("sources._take", lambda *_: None, "work work recover", " lost: "),
        ("recovery._worth", lambda version: -_worth(version)[2], "cut_short recover recover", " lost: "),
        ("old_directory.merge", forget_deletions, "work back_up delete_some recover", " are back: "),
        ("sources._take", forget_keeps, "keep_under_way", "a keep is lost"),
        ("old_directory.merge", forget_beginnings, "lose_logs", "lost in silence"),
        ("recovery.Recovery._lose", lambda *_: None, "hear_wrong_answers", "lost in silence"),
    ],
    ids=[
        "a trial's deletions count",
        "archives are ignored",
        "the emptier version wins",
        "deletions are undone",
        "only archived batches stay kept",
        "a run that had waited seems to wait",
        "wrong answers go unreported",
    ],
)
def test_a_planted_bug_is_caught(name, planted, acts, complaint, monkeypatch):
    class Aimed(History):
        def __init__(self, seed):
            super().__init__(seed)
            self.acts = [getattr(self, act) for act in acts.split()]

    monkeypatch.setattr(f"convoy.broker.recover.{name}", planted)
    assert any(complaint in (failure(Aimed, seed) or "") for seed in range(30))
