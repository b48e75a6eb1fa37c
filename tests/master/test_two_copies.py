"""Through random faults and errors, a saved row is right, and two independent computations have given it."""

from collections import defaultdict
from random import Random

import pytest
from support import toys
from support.stepping import Host, World

from convoy.host.owner.config import HostConfig, Policy
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch", "cedar"]
STEPS = 500


class Takes:
    """Which instances and which computations from step 0 have taken each step of each unit."""

    def __init__(self, monkeypatch, wrong=None):
        self.instances, self.ancestors = defaultdict(set), defaultdict(set)
        self.wrong = wrong  # a unit, a step, and how many of its takes go right first
        advance = toys.ToyGroup.advance

        def noting(group, inputs, count, budget_s, what="step"):
            group.flaw = lambda what, step: what == "step" and self._take(group, step)
            return advance(group, inputs, count, budget_s, what)

        monkeypatch.setattr(toys.ToyGroup, "advance", noting)

    def _take(self, group, step):
        is_wrong = False
        for unit in group.spec.units:
            if group not in self.instances[unit.name, step]:
                is_wrong |= self.wrong == (unit.name, step, len(self.instances[unit.name, step]))
            self.instances[unit.name, step].add(group)
            self.ancestors[unit.name, step].add(group.toys[0].ancestor)
        return is_wrong


def strike(world, random):
    host = world.hosts[random.choice(sorted(world.hosts))]
    fault = random.choice(["kill", "kill", "hang up", "worker", "worker", "fail over", "fail over", "drain"])
    world.befall(host, fault, random)


def vaults_of_their_own(monkeypatch):
    monkeypatch.setattr(HostConfig, "shares_vault", False)
    for name in "store", "fetch", "find":
        shared = getattr(Host, name)
        monkeypatch.setattr(
            Host, name, lambda host, run, *more, call=shared: call(host, host.name + run, *more)
        )


@pytest.mark.parametrize("seed", range(120))
def test_whatever_befalls_a_run_its_saved_rows_are_right_and_were_given_twice(monkeypatch, seed):
    random, world = Random(seed), World(seed)
    kind = random.choice(["pure", "pure", "contained", "open"])
    monkeypatch.setattr(Host, "has_images", kind != "open")
    monkeypatch.setattr(Host, "is_open", kind == "open")
    monkeypatch.setattr(Host, "is_pure", kind == "pure")
    if random.random() < 0.5:
        vaults_of_their_own(monkeypatch)
    scenario = toys.random_scenario(random, SUPPLIERS, STEPS) if seed % 2 else toys.ring(SUPPLIERS[:2], STEPS)
    rows = toys.lockstep(scenario)
    wrong = random.choice(sorted(scenario.units)), random.randint(1, STEPS), random.choice([0, 0, 1, 2])
    takes = Takes(monkeypatch, wrong if random.random() < 0.6 else None)
    for name in SUPPLIERS:
        seats = random.choice([None, None, None, len(scenario.units), 1 if seed % 2 == 0 else None])
        world.supplier(
            name, random.choice([1, 2, 3]), random.choice([0.01, 0.06]), defaults=Policy(seats=seats)
        )
    log, faults, saved_step = (
        world.submit(scenario, scouts=random.random() < 0.3),
        random.choice([0, 3, 10]),
        -1,
    )
    while not log.last(Kind.END):
        assert world.now_s < 700, log.status()
        if faults and random.random() < 0.2:
            faults -= 1
            strike(world, random)
        world.run(random.uniform(0.1, 1.5))
        saved = log.rows()
        assert saved == rows[: len(saved)] and len(saved) > saved_step
        saved_step = len(saved) - 1
        assert saved_step < 1 or all(len(takes.instances[unit, saved_step]) >= 2 for unit in scenario.units)
    assert (log.status().state, log.status().error, log.rows()) == ("finished", None, rows)
    assert all(len(each) >= 2 for each in takes.ancestors.values())
