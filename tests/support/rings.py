"""A toy loop that is coupled within a band, and a world to run it in. Cedar's model counts as large."""

from support import banded, toys
from support.stepping import Host, World

from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.model.within import Within

SUPPLIERS = ["ash", "birch", "cedar"]
SPAN = 200


def offers(scouts=True):
    return [banded.with_floats(toys.interface(name, scouts or name != "birch")) for name in SUPPLIERS]


def ring(steps=700, suppliers=SUPPLIERS, **parameters):
    """The parameters are the last unit's."""
    units = {f"u{n}": Unit(f"{name}/toy", {"x0": 50 * n, "gain": 10}) for n, name in enumerate(suppliers)}
    units[f"u{len(units) - 1}"].parameters.update(parameters)
    wires = tuple(Wire(f"u{n}.y", f"u{(n + 1) % len(units)}.p") for n in range(len(units)))
    return Scenario("ring", "ring.toml", 1.0, float(steps), units, wires, within=Within(1e-5, 0.1, SPAN))


def world_of(group_type=toys.ToyGroup, seed=0, **settings):
    class Own(Host):
        def make_group(self, spec):
            return group_type(spec, self.files, self.world.flaw)

    world = World(seed)
    for offer in offers():
        for name in (f"{offer.supplier}-{number}" for number in (1, 2)):
            world.hosts[name] = Own(world, name, offer, 0.06, **settings)
    world.run(1)
    return world


def finished(world, log):
    world.finish()
    assert log.status().state == "finished", log.status().error
    return log.rows()
