"""A run that a host's full disk holds up says so, and goes on once there is room."""

import pytest
from support import stepping, toys

from convoy.host.base.io_interface import DISK_FULL

SUPPLIERS = ["ash", "birch"]


class Homeless(stepping.Worker):
    def _receive(self, message):
        self.events.ended(DISK_FULL)


def fill(host, part, full=True):
    if part == "work":
        host.worker_type = Homeless if full else stepping.Worker
    else:
        host.agent.draining = host.agent.disk_failed = full


@pytest.mark.parametrize("under_way", [False, True])
@pytest.mark.parametrize(
    ("part", "words"),
    [
        ("work", "u1 could not be started on birch-1, as its disk is full."),
        ("audit log", "birch-1 cannot take u1, as its disk is full or failing."),
    ],
)
def test_the_status_names_the_host(under_way, part, words):
    world, scenario = stepping.World(), toys.ring(SUPPLIERS, 300)
    for name in SUPPLIERS:
        world.supplier(name, hosts=1)
    log, host = world.submit(scenario, scouts=False), world.hosts["birch-1"]
    world.until(lambda: not under_way or log.status().saved_step > 50)
    fill(host, part)
    for worker in host.workers:
        worker.events.ended(-9)
    world.run(3)
    for _ in range(700):  # for longer than a model that cannot be loaded is waited for
        status = log.status()
        assert (status.state, status.waiting_for) == ("stalled", ["birch"])
        assert words in " ".join(status.notes)
        world.run(1)
    fill(host, part, False)
    world.finish()
    assert (log.status().state, log.status().notes, log.rows()) == ("finished", [], toys.lockstep(scenario))
