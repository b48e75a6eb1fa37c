"""A group that loses both its copies goes on from its two lines' snapshots, as far as that is safe."""

import pytest
from master.test_repeats import SUPPLIERS
from master.test_two_copies import vaults_of_their_own
from support import toys
from support.stepping import Host, World

from convoy.errors import Refused

SCENARIO = toys.ring(SUPPLIERS, 2000)


def pause_and_resume(world, log):
    world.masters.pause(log.job.id, world.now_s)
    world.until(lambda: world.masters.has_paused(log.job.id))
    world.masters.set_aside(log.job.id, world.now_s)
    world.masters.epoch_if_placeless = lambda run: log.epoch
    world.until(lambda: not any(host.agent and host.agent.copies for host in world.hosts.values()))
    world.masters.epoch_if_placeless = lambda run: None
    world.masters.lead(log.job, log.epoch, log, world.now_s)


class Story:
    """It is well under way."""

    def __init__(self, seed, hosts):
        self.world = world = World(seed)
        for name in SUPPLIERS:
            world.supplier(name, hosts=hosts)
        self.log = world.submit(SCENARIO, scouts=False)
        self.save(700 + 37 * seed)
        self.steps = []
        world.flaw = lambda what, step: bool(what == "step" and self.steps.append(step))

    def save(self, steps):
        last = (self.log.status().saved_step or 0) + steps
        self.world.until(lambda: (self.log.status().saved_step or 0) >= last)

    def holders(self):
        return [h for h in self.world.hosts.values() if h.config.supplier == "birch" and h.agent.copies]

    def pause(self):
        pause_and_resume(self.world, self.log)

    def restarts(self, away_s=(1, 3)):
        for host, each_s in zip(self.holders(), self.world.random.sample(away_s, 2), strict=True):
            host.kill()
            self.world.after(each_s, host.start)

    def workers(self):
        for host in self.holders():
            self.world.befall(host, "worker", self.world.random)

    def replays(self):
        self.world.finish()
        assert (self.log.status().state, self.log.rows()) == ("finished", toys.lockstep(SCENARIO))
        return self.steps.count(1)


@pytest.fixture(autouse=True)
def _pure_models(monkeypatch):
    monkeypatch.setattr(Host, "has_images", True)
    monkeypatch.setattr(Host, "is_pure", True)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("hosts", [2, 3])
@pytest.mark.parametrize("shares_vault", [True, False], ids=["shared", "own"])
@pytest.mark.parametrize("fault", ["pause", "restarts", "workers"])
def test_neither_copy_replays(monkeypatch, fault, shares_vault, hosts, seed):  # bugs 4801 and 4902
    if not shares_vault:
        vaults_of_their_own(monkeypatch)
    story = Story(seed, hosts)
    for _ in range(2):
        getattr(story, fault)()
        story.save(300)
    assert story.replays() == 0


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("hosts", [2, 3])
@pytest.mark.parametrize("has_images", [True, False], ids=["contained", "exact_state"])
@pytest.mark.parametrize("fault", ["pause", "restarts", "workers"])
def test_only_one_does_if_the_model_is_not_pure(monkeypatch, fault, has_images, hosts, seed):  # bug 4160
    monkeypatch.setattr(Host, "has_images", has_images)
    monkeypatch.setattr(Host, "is_pure", False)
    story = Story(seed, hosts)
    getattr(story, fault)()
    assert story.replays() == (len(SUPPLIERS) if fault == "pause" else 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4902: one host has had both lines")
def test_nor_if_only_one_host_is_up_for_a_while():
    story = Story(0, hosts=2)
    story.restarts(away_s=(1, 20))
    assert story.replays() == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2284: an image fits only its own build")
def test_nor_after_an_upgrade_of_both_hosts(monkeypatch):
    """The refusal is a stand-in, so this shows only the master's side."""

    def restore(group, path):
        raise Refused("the image is from a host with another runner")

    story = Story(0, hosts=2)
    monkeypatch.setattr(toys.ToyGroup, "restore", restore)
    story.restarts()
    assert story.replays() == 0
