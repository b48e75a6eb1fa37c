"""Random losses of sites must pass, and must fail once a bug is planted."""

import pytest

from convoy.broker.base.topology import Topology
from convoy.broker.runs import survival
from convoy.broker.upkeep.rereplication import Rereplication
from convoy.wire.messages.peers import Exposure
from sim.admission import WAITING_FROM
from sim.seeds import failure
from sim.sites.story import Sites


@pytest.mark.parametrize("first", range(0, 12, 4))
def test_seeds(first):
    assert [line for seed in range(first, first + 4) if (line := failure(Sites, seed))] == []


def test_a_seed_in_which_runs_wait_for_admission():
    assert not failure(Sites, WAITING_FROM)


def test_a_move_is_counted_before_its_newcomer_has_the_log():
    assert not failure(Sites, 245)


def placement_knows_only_machines(patch):
    fill = Topology.fill
    patch.setattr(
        Topology,
        "fill",
        lambda t, *rest: fill(Topology(t.machines, dict.fromkeys(t.sites), t.replicas), *rest),
    )


def repair_forgets_a_lost_site(patch):
    look = Rereplication._look_at_brokers

    def look_past_the_lost(self):
        look(self)
        staying = self._cluster.directory.staying()
        self._topology = self._cluster.topology({n: staying[n] for n in staying if n not in self._lost})

    patch.setattr(Rereplication, "_look_at_brokers", look_past_the_lost)


def survival_is_judged_by_the_layout(patch):
    async def answer(cluster, question):
        return Exposure(1, set(), {})

    patch.setattr(survival, "answer", answer)


@pytest.mark.parametrize(
    ("plant", "act"),
    [
        (placement_knows_only_machines, "lose_broker"),
        (repair_forgets_a_lost_site, "lose_site"),
        (survival_is_judged_by_the_layout, "regroup"),
    ],
)
def test_a_planted_bug_is_caught(plant, act, monkeypatch):
    class Aimed(Sites):
        def __init__(self, seed):
            super().__init__(seed)
            self.acts[-2:] = [getattr(self, act)]

    plant(monkeypatch)
    assert any("has a majority" in (failure(Aimed, seed) or "") for seed in range(100))
