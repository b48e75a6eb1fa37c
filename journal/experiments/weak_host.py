# Runs at the commit that added it.
"""A busy supplier with a host that gets only part of its cores, on a fake clock.

PYTHONPATH=tests python journal/experiments/weak_host.py LOAD PART SEED...

See journal/placement-and-moves.md.
"""

import sys
from statistics import median

from support.loaded import Loaded

from convoy.master.copies import repeats

repeats._EARLY_FROM_S = float("inf")
load, part = map(float, sys.argv[1:3])
for seed in map(int, sys.argv[3:]):
    world = Loaded(seed, masters=1, hosts=3, round_trip_s=0.2, exact_state=False)
    world.most_replayed = 10
    for _ in range(24):
        world.loop(10**6, load * 3 / 24 / 4.5 * world.random.uniform(0.5, 1.5))
    world.ash[0].cores.count = part
    world.masters.validate = lambda: None
    paces = [world.paces(10) for _ in range(40)]
    world.check_rows()
    means = [sum(each[log] for each in paces) / len(paces) for log in paces[0]]
    print(
        f"{world.moves()} moves; steps a second: median {median(means):.2f}, slowest {min(means):.2f},",
        f"in the worst 10 s {min(min(each.values()) for each in paces):.1f}",
    )
