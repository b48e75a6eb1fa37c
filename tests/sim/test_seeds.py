"""Random stories must pass, and must fail once a bug is planted."""

import pytest

from sim import plants
from sim.checker import Violation
from sim.seeds import failure
from sim.story import Story

SEEDS = 300


@pytest.mark.parametrize("first", range(0, SEEDS, 20))
def test_seeds(first):
    assert [line for seed in range(first, first + 20) if (line := failure(Story, seed))] == []


def test_a_log_goes_on_though_a_broker_is_lost_while_another_joins():
    assert not failure(Story, 5043576)


def test_a_seed_repeats_itself():
    first, second = (Story(7).run().cluster for _ in range(2))
    assert first.checker.truth == second.checker.truth
    assert first.network._last_arrival_s == second.network._last_arrival_s


def test_more_traffic_moves_no_fault(capsys):
    def faults(chatter):
        story = Story(7, trace=True)
        for _ in range(chatter):
            story.network.send("a", "nobody", b"")
        story.suffer()
        return capsys.readouterr().out

    assert faults(0) == faults(100)


PLANTED = [
    plants.no_fsync, plants.acknowledging_before_the_fsync, plants.no_merge_at_start, plants.no_fencing,
    plants.voting_for_any_log, plants.a_witness_that_passes_any_disk,
]  # fmt: skip


@pytest.mark.parametrize("plant", PLANTED)
def test_a_planted_bug_is_caught_breaking_safety(plant, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(Violation):
        for seed in range(5000):
            try:
                Story(seed).suffer()
            except AssertionError as error:
                if isinstance(error, Violation):  # otherwise the log's own invariant came first
                    raise
