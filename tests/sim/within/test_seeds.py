"""Random stories of coupled runs must pass, and must fail once anything but the scenario sways a band."""

from random import Random

import pytest

from convoy.host.admission.turns import Turns
from convoy.master.hindmost import Hindmost
from convoy.master.within.errand import Errand
from convoy.wire.messages.stepping import Scouted
from sim.seeds import failure
from sim.within import story
from sim.within.story import Coupled


@pytest.mark.parametrize("first", range(0, 20, 4))
def test_seeds(first):
    assert [line for seed in range(first, first + 4) if (line := failure(Coupled, seed))] == []


def a_lost_scout_counts_as_a_failure(patch):
    take = Errand.take

    def take_as_failed(errand, scouted: Scouted, *rest):
        if scouted.failed == "lost" and scouted.count:
            scouted.failed, errand._failed_count = True, errand._kept_count + scouted.count
        return take(errand, scouted, *rest)

    patch.setattr(Errand, "take", take_as_failed)


def test_a_planted_bug_is_caught(monkeypatch):
    a_lost_scout_counts_as_a_failure(monkeypatch)
    assert any("took step" in (failure(Coupled, seed) or "") for seed in range(30))


@pytest.mark.parametrize("is_shared", [False, True])
def test_giving_way_at_any_moment_changes_no_bit_and_is_not_done_to_other_accounts(monkeypatch, is_shared):
    random, told = Random(0), set()
    monkeypatch.setattr(Hindmost, "gives_way", lambda *_, **__: random.random() < 0.8)
    monkeypatch.setattr(Turns, "is_shared", is_shared)
    monkeypatch.setattr(story.Scouted, "let_scouts_give_way", lambda _, gives_way: told.add(gives_way))
    assert [line for seed in range(2) if (line := failure(Coupled, seed))] == []
    assert told == {False, not is_shared}
