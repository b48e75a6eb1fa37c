"""Random stories must pass, and must fail once a bug is planted."""

import pytest

from sim.archive.story import Archiving
from sim.seeds import failure


@pytest.mark.parametrize("seed", range(10))
def test_seeds(seed):
    assert not failure(Archiving, seed)


def always(value):
    async def answer(*_):
        return value

    return answer


@pytest.mark.parametrize(
    ("names", "planted", "act", "words"),
    [
        ("reading_back.read_back", "", "suffer", "dropped early"),
        ("removal.find_again retrieval.Retriever.retrieve", False, "forget_seals", "denied"),
        ("retrieval.Retriever.retrieve", False, "go_back_past_deletions", "the finished runs"),
        ("tidying.Tidier._is_void", False, "delete_run", "not deleted, only"),
    ],
)
def test_a_planted_bug_is_caught(names, planted, act, words, monkeypatch):
    class Aimed(Archiving):
        def __init__(self, seed):
            super().__init__(seed)
            self.acts = [getattr(self, act)]

    for name in names.split():
        monkeypatch.setattr(f"convoy.broker.upkeep.{name}", always(planted))
    assert any(words in (failure(Aimed, seed) or "") for seed in range(30))


def test_ownership_that_is_lost_for_no_cause_is_caught():
    def restart():
        story.finish(story.work())
        story.check_sound()
        story.reboot({})

    def disown():
        for store in story.cluster.stores:
            store.objects = store.files()
        story.cluster.run(10)

    story = Archiving(0)
    story.acts = [restart, disown]
    assert "asked for in vain" in (failure(lambda seed: story, 0) or "")
    assert story.claimed_after == (1, 0)


@pytest.mark.xfail(strict=False, reason="bug 3590, which is a race")
def test_a_deletion_does_not_wait_for_an_unanswered_read_back():
    assert not failure(Archiving, 64)
