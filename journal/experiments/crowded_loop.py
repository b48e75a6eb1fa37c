# Runs at the commit that added it, as a hook of loop_world.py.
"""Gives a lone loop the waits of a crowd; see ../cost-of-a-round.md.

    python journal/experiments/loop_world.py FILE... --hook crowded_loop -s LAG=30

LAG is the broker's, and WAIT a scout's mean wait for a core, in ms. GAP, in seconds, makes the run give way.
QUIET makes the groups of the thermal units go in one of so many rounds, whatever the load.
Suppliers are 15 ms further than in the fleet's file, and a pass takes twice its CPU on average.
"""

import os
import sys
import tomllib
from pathlib import Path

from convoy.master.scouts.cadence import Cadence
from convoy.master.scouts.window import Window

THERMAL = {"radiator", "hvac", "cabin", "jacket", "pump", "cold_plate", "cell_plate", "chiller"}


def watch(loop, world):
    lag_ms, gap_s, quiet = (float(os.environ.get(name, 0)) for name in ("LAG", "GAP", "QUIET"))
    fleet = tomllib.loads((Path(sys.argv[1]).parents[1] / "fleet.toml").read_text())
    for name, host in world.hosts.items():
        host.round_trip_s = fleet["suppliers"][name]["round_trip_ms"] / 1000 + 0.015
    group_type = type(next(worker for host in world.hosts.values() for worker in host.workers).group)
    begin, tick, rests = group_type.begin_scouting, world.masters.tick, Cadence.rests

    def begin_late(group, window):
        begin(group, window)
        for mean_s in group.answer.cpu_s, float(os.environ.get("WAIT", 6)) / 1000:
            group.ready_s += mean_s * world.random.expovariate(1)
        world.after(group.ready_s - world.now_s + 1e-9, group.worker._work)

    def tick_late(*arguments):
        tick(*arguments)
        loop._clock.lag_s = lag_ms / 1000

    def rests_longer(cadence, member):
        return bool(loop._rounds % quiet) if set(member.marks.units) <= THERMAL else rests(cadence, member)

    group_type.begin_scouting, world.masters.tick = begin_late, tick_late
    if gap_s:
        Window.give_way = lambda window, *_: setattr(window, "gap_s", gap_s)
    if quiet:
        Cadence.rests = rests_longer
    return lambda: ""
