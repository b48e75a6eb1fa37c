"""Random operations must pass, and must fail once a bug is planted."""

from contextlib import nullcontext

import pytest
from support.front import Cluster, ring

from convoy.log.model import DIRECTORY
from sim import plants
from sim.admission import WAITING_FROM
from sim.checker import Violation
from sim.operations.story import Operations
from sim.seeds import failure


@pytest.mark.parametrize("first", [*range(0, 60, 10), WAITING_FROM])
def test_seeds(first):
    assert [line for seed in range(first, first + 10) if (line := failure(Operations, seed))] == []


@pytest.mark.parametrize("seed", [WAITING_FROM + each for each in (12, 41, 193, 203, 250, 320, 12086)])
def test_seeds_that_once_halted_or_stalled_while_runs_were_admitted(seed):  # journal/late-admission.md
    assert not failure(Operations, seed)


@pytest.mark.parametrize("seed", [546011, 546089])
def test_giving_up_once_covers_the_losses_of_many_sets_of_brokers(seed):  # bug 564
    assert not failure(Operations, seed)


@pytest.mark.parametrize(
    ("plant", "act", "words"),
    [
        (plants.silence_counts_as_nothing_to_move, "remove_several", "was removed with"),
        (plants.a_change_ends_before_newcomers_have_the_log, "remove_several", "was removed with"),
        (plants.a_change_begins_whoever_has_recovered, "replace_beside_dead", "a change beside the dead"),
        (plants.a_merge_waits_for_every_set_that_there_ever_was, "refill_in_turn", "halted in vain"),
        (plants.lost_runs_are_not_ended, "give_up_several", "the end of"),
        (plants.the_date_alone_decides_the_retention, "expire_under_any_clocks", "deleted by the retention"),
    ],
)
def test_a_planted_bug_is_caught(plant, act, words, monkeypatch):
    class Aimed(Operations):
        def __init__(self, seed):
            super().__init__(seed)
            self.acts = [getattr(self, act)]

    plant(monkeypatch)
    assert any(words in (failure(Aimed, seed) or "") for seed in range(300))


@pytest.mark.parametrize("is_planted", [True, False])
def test_keeping_the_worst_copy_is_caught(is_planted, monkeypatch):
    """Of a finished run's five replicas, three are lost and one missed its end."""
    if is_planted:
        plants.the_worst_copy_is_kept(monkeypatch)
    story = Operations(0)
    story.replicas = 5
    story.begin(cluster := Cluster(brokers=8, replicas=5))
    runs = cluster.submit([ring(100)] * 8)
    cluster.run(2.0)
    stores = [machine.logs for machine in cluster.machines.values()]
    members = {run: logs.members(run) for run in runs for logs in stores if logs.holds(run)}
    directory = cluster["b1"].logs.members(DIRECTORY)
    run = next(run for run in runs if set(members[run]) != set(directory))
    *victims, lagging, _ = sorted(members[run], key=directory.__contains__)
    cluster[lagging].kill()
    assert cluster.finish([run])[0].state == "finished"
    story.finished.append(run)
    cluster.run(1.0)
    story.lose(victims)
    cluster[lagging].boot()
    cluster.run(8.0)
    with pytest.raises(Violation, match="were whole") if is_planted else nullcontext():
        story.give_up()
