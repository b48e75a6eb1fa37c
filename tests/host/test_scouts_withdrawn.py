"""A change of policy reaches the scouts of copies that already run."""

from msgspec.structs import replace
from support import toys
from support.stepping import World


def test_an_owner_who_switches_scouts_off_ends_those_at_work():
    world, scenario = World(), toys.ring(["ash", "birch"], 3000)
    for name in "ash", "birch":
        world.supplier(name, hosts=1, round_trip_s=0.06)
    world.run(2)
    log, agent = world.submit(scenario), world.hosts["birch-1"].agent
    world.until(lambda: agent.meter.scout_cpu_s > 0)
    before, agent.config.scouts = replace(agent.config), False
    agent.policy_changed(before)
    world.run(1)
    used_s = agent.meter.scout_cpu_s
    world.finish()
    assert agent.meter.scout_cpu_s == used_s and log.rows() == toys.lockstep(scenario)
    assert log.status().loops[0].scouts_off == "birch: not switched on"
