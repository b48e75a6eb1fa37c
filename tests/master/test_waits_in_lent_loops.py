"""However long a loop is lent for, its master knows of each wait that an open model may have noticed."""

from functools import partial

import pytest
from support import toys
from support.stepping import Host, World

SUPPLIERS = ["ash", "birch"]


class Watchdog(toys.ToyGroup):
    """Once it has waited for 1.1 s after its step 200, it gives other rows."""

    def __init__(self, spec, host):
        super().__init__(spec, host.files, self._shows)
        self.world, self.stepped_s, self.has_tripped = host.world, 0.0, False

    def _shows(self, what, step):
        if what == "step":
            self.has_tripped |= step > 200 and self.world.now_s - self.stepped_s > 1.1
            self.stepped_s = self.world.now_s
        return what == "step" and self.has_tripped


def world_of(monkeypatch):
    """Birch's model has the watchdog. A busy broker is late with its reviews."""
    monkeypatch.setattr(Host, "is_open", True)
    world = World()
    for name in SUPPLIERS:
        world.supplier(name, hosts=3, round_trip_s=0.025)
    for number in (1, 2, 3):
        host = world.hosts[f"birch-{number}"]
        host.make_group = partial(Watchdog, host=host)
    masters = world.masters
    masters.put_off = lambda run: world.after(0.6, lambda: masters.tend(run, world.now_s))
    return world


def freeze(world, seconds):
    """Ash's hosts keep their links, and send everything late."""
    held, hosts = [], [host for name, host in world.hosts.items() if name.startswith("ash")]
    for host in hosts:
        host.send = lambda *message, host=host: held.append((host, message))
    world.run(seconds)
    for host in hosts:
        del host.send
    for host, message in held:
        host.send(*message)


@pytest.mark.parametrize("phase_s", [number / 20 for number in range(16)])
def test_an_outage_of_just_over_a_second_changes_no_row(monkeypatch, phase_s):  # bug 5420
    world, scenario = world_of(monkeypatch), toys.ring(SUPPLIERS, 700)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: (log.status().saved_step or 0) > 250)
    world.run(phase_s)
    assert world.masters.switchboard.routes, "the loop is lent"
    freeze(world, 1.15)
    world.finish()
    assert (log.status().error, log.rows()) == (None, toys.lockstep(scenario))
