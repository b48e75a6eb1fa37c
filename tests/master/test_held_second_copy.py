"""No row is saved on the word of two copies of an open model that were both held before it."""

from functools import partial

import pytest
from msgspec.structs import replace
from support import rings, toys
from support.stepping import Host, World

from convoy.scenario.model.definition import Unit, Wire

SUPPLIERS = ["ash", "birch"]


class Timeout(toys.ToyGroup):
    """Once it has waited for too long between two steps, it gives other rows."""

    def __init__(self, spec, host, timeout_s):
        super().__init__(spec, host.files, self._shows)
        self.world, self.timeout_s, self.stepped_s, self.has_tripped = host.world, timeout_s, None, False

    def _shows(self, what, step):
        now_s = self.world.now_s
        self.has_tripped |= now_s - (self.stepped_s or now_s) > self.timeout_s
        self.stepped_s = now_s
        self.world.trips += self.has_tripped
        return self.has_tripped


def give_timeouts(world, supplier, timeout_s):
    """Its hosts share a machine, so their copies are kept 2 s apart."""
    world.trips = 0
    hosts = [host for host in world.hosts.values() if host.config.supplier == supplier]
    for host in hosts:
        host.make_group = partial(Timeout, host=host, timeout_s=timeout_s)
        host.agent.surroundings = ("one machine",)
    return hosts


@pytest.fixture(autouse=True)
def _open_models(monkeypatch):
    monkeypatch.setattr(Host, "is_open", True)


@pytest.mark.parametrize("outage_s", [each / 4 for each in range(9, 20)])
def test_not_if_an_outage_ends_as_a_new_second_copy_starts(outage_s):  # bug 5447
    world, scenario = World(), toys.ring(SUPPLIERS, 300)
    for name in SUPPLIERS:
        world.supplier(name, hosts=3)
    hosts = give_timeouts(world, "birch", 1.2)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step > 50)
    for host in set(world.hosts.values()) - set(hosts):
        host.cut = True
        host.hang_up()
        world.after(outage_s, setattr, host, "cut", False)
    (second,) = (host for host in hosts for copy in host.agent.copies.values() if copy.is_second)
    second.kill()
    world.finish()
    assert world.trips and (log.status().error, log.rows()) == (None, toys.lockstep(scenario))


def behind_a_coupled_loop(timeout_s, slower_from_step):
    """A span takes just over a second, and then three times as long."""
    ring = rings.ring(2000, SUPPLIERS)
    units, wire = ring.units | {"meter": Unit("cedar/toy", {})}, Wire("u0.y", "meter.p")
    world = rings.world_of()
    give_timeouts(world, "cedar", timeout_s)
    log = world.submit(replace(ring, units=units, connections=(*ring.connections, wire)))
    world.until(lambda: log.status().computed_step >= slower_from_step)
    for host in world.hosts.values():
        host.round_trip_s *= 1 if host.config.supplier == "cedar" else 3
    world.finish()
    return log.status().state, log.rows(), world.trips


@pytest.mark.parametrize("timeout_s", [1.5, 2, 3, 4])
@pytest.mark.parametrize("slower_from_step", [0, 1000], ids=["at once", "after many spans"])
def test_nor_if_it_waits_for_each_span_of_a_coupled_loop(slower_from_step, timeout_s):  # bug 5448
    state, right, trips = behind_a_coupled_loop(3600, slower_from_step)
    assert (state, trips) == ("finished", 0)
    _, rows, trips = behind_a_coupled_loop(timeout_s, slower_from_step)
    assert trips and rows == right[: len(rows)]
