"""At e5f0d26a: one story on the fake clock, with three seeds. Run: PYTHONPATH=tests python THIS NAME

It prints the steps a second of all runs and of the slowest, early and late, and the copies started.
"""

import sys

from support.loaded import Loaded


def start(seed, runs, cost_s, **layout):
    world = Loaded(seed, **layout)
    for _ in range(runs):
        world.loop(10**6, cost_s * world.random.uniform(0.5, 1.5))
    world.run(10)
    return world


def siblings(seed):
    world = start(seed, 24, 0.005, hosts=1)
    return world, lambda: [world.add_host() for _ in range(2)]


def joiner(seed):
    world = start(seed, 24, 0.005, hosts=3)
    return world, world.add_host


def stopped(seed):
    world = start(seed, 24, 0.0005, hosts=4)
    return world, lambda: world.ash[0].slow("stopped")


def throttled(seed):
    world = start(seed, 24, 0.002, hosts=4)
    return world, lambda: world.ash[0].slow("throttled")


def costly(seed):
    world = start(seed, 40, 0.0003, hosts=6)
    there = [log.job.id for log in world.logs if world.host_of(log) is world.ash[0]]
    return world, lambda: world.costs_s.update(dict.fromkeys(there, 0.01))


def night(seed):
    """No fault, but each run's cost changes every 20 s."""
    world = start(seed, 40, 0.001, hosts=6)

    def change():
        world.costs_s.update({run: 0.0006 * world.random.lognormvariate(0, 1) for run in world.costs_s})
        world.after(20, change)

    return world, change


for seed in range(3):
    world, fault = globals()[sys.argv[1]](seed)
    made, figures = world.traffic["Start"], []
    fault()
    for _ in range(2):
        world.run(15)
        paces = world.paces(15).values()
        figures.append(f"{sum(paces):.0f} ({min(paces):.1f})")
    print(sys.argv[1], *figures, world.traffic["Start"] - made, "starts", sep="  ")
