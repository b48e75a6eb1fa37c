# Runs at commit 572dd92, where it is bench/move_world.py.
"""Ways of moving groups between one supplier's hosts, on a fake clock, under several masters.

python bench/move_world.py uneven --rules chance --seeds 1 2 3     # the load of bench/balance.py
python bench/move_world.py night --rules never                     # costs that wander, on crowded cores

Masters, agents and steppers are the package's. The models are toys whose steps are charged a cost, and every
run's rows are checked. See journal/placement-and-moves.md.
"""

import argparse
import math
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from statistics import mean, median

from convoy.wire.formats.records import Kind
from support.loaded import Loaded

import scout_world  # noqa: F401  (it makes `support` the tests' package)
from move_rules import RULES

ENDLESS = 10**6


def uneven(seed, options):
    """The busiest host over the mean, and then how soon the runs of a slowed host have their pace back."""
    world, random = Loaded(seed, options.masters, hosts=5, cores=2.0), Random(seed)
    for _ in range(300):
        size = random.lognormvariate(3.0, 1.5)
        substeps = sum(min(max(round(size * random.lognormvariate(0, 0.5)), 1), 1200) for _ in range(5))
        world.loop(ENDLESS, substeps * options.substep_us / 1e6)
    world.run(5)
    ratios = [world.spread(10), world.spread(10)]
    moves, usual = world.moves(), world.paces(4)
    host = max(world.ash, key=lambda host: len(host.agent.tenants))
    hit = [log for log in world.logs if world.host_of(log) is host]
    host.slow(options.slowed)
    worst = [min(now[log] / usual[log] for log in hit) for now in (world.paces(2) for _ in range(18))]
    back_s = 2 + 2 * max((n + 1 for n, share in enumerate(worst) if share < 0.9), default=0)
    world.check_rows()
    return {"first": ratios[0], "then": ratios[1], "moves": moves, "back_s": back_s}


def night(seed, options):
    """Loops whose cost wanders as that of scouts does, and a few costly models downstream of a cheap one."""
    world, random = Loaded(seed, options.masters, hosts=10, cores=1.0, round_trip_s=0.12), Random(seed)
    for number in range(120):
        steps = round(options.seconds * 9 * random.uniform(0.8, 1.0))
        cost_s = options.load * 10 / 120 / 9 * random.lognormvariate(-0.5, 1.0)
        if number < options.hungry:
            world.reader(steps, 0.05, "elm")
        elif number < options.hungry + options.costly:
            world.reader(steps, 0.05, "elm", "oak")
        else:
            world.loop(steps, min(cost_s, 0.04))
    drifts = dict.fromkeys(world.costs_s, 0.0)
    usual_s = dict(world.costs_s)
    while not all(log.last(Kind.END) for log in world.logs):
        for run in drifts:
            drifts[run] += random.gauss(0, 0.15) - drifts[run] / 20
            world.costs_s[run] = usual_s[run] * math.exp(drifts[run] - 0.12)
        world.run(1)
    world.check_rows()
    seconds = [log.status().ended_at - log.status().started_at for log in world.logs]
    return {"batch_s": max(seconds), "median_s": median(seconds), "moves": world.moves()}


def measure(options, seed):
    RULES[options.rules]()
    return {"uneven": uneven, "night": night}[options.load_kind](seed, options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("load_kind", choices=["uneven", "night"])
    parser.add_argument("--rules", choices=RULES, default="package")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--masters", type=int, default=3)
    parser.add_argument("--substep-us", type=float, default=0.7, help="uneven: the cost of a pack's substep")
    parser.add_argument("--slowed", choices=["stopped", "throttled"], default="stopped", help="uneven")
    parser.add_argument("--load", type=float, default=0.55, help="night: of the cores, that loops want")
    parser.add_argument("--hungry", type=int, default=0, help="night: runs that take all the CPU they get")
    parser.add_argument("--costly", type=int, default=0, help="night: those that want half a core")
    parser.add_argument("--seconds", type=float, default=300, help="night: about how long its runs take")
    options = parser.parse_args()
    with ProcessPoolExecutor() as pool:
        results = list(pool.map(partial(measure, options), options.seeds))
    for name in results[0]:
        values = [result[name] for result in results]
        print(f"{name}: mean {mean(values):.4g}, worst {max(values):.4g};", *(f"{v:.3g}" for v in values))


if __name__ == "__main__":
    main()
