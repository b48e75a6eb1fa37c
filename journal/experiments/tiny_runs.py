# It runs at commit 79ae902f.
"""Tiny runs a second on the fake clock, where CPU is free, and the CPU that the brokers' code would need.

PYTHONPATH=tests python journal/experiments/tiny_runs.py BROKERS HOSTS SECONDS RUNS

Hosts have two cores, and are 60 ms away. That CPU leaves out sockets, TLS and SQLite.
"""

import gc
import sys
import time
from collections import Counter
from statistics import median

from msgspec.structs import replace
from sim.world import Process
from support import counted, front, toys

spent_s = Counter()
untimed_call = Process.call


def timed_call(process, action, *arguments):
    began_s = time.perf_counter()
    untimed_call(process, action, *arguments)
    spent_s[process] += time.perf_counter() - began_s


class Cluster(counted.Cluster):
    def start_host(self, name, interface, **settings):
        super().start_host(name, interface, cores=2.0)


brokers, hosts, seconds, runs = map(int, sys.argv[1:])
Process.call = timed_call
gc.disable()  # or one broker would pay for the garbage of all
cluster, ring = Cluster(brokers, hosts), toys.ring(front.SUPPLIERS, 10)
tiny = replace(ring, connections=ring.connections[:1])
cluster.run(3)
ids = cluster.submit([replace(tiny, name=f"case {n}") for n in range(runs)])
for second in range(1, seconds + 1):
    spent_s.clear()
    ended = cluster.count(1, with_lines=False)["runs"]
    cores = f"{median(spent_s.values()):.2f}, at most {max(spent_s.values()):.2f}"
    print(f"second {second}: {ended} runs ended; cores a broker: {cores}", flush=True)
    gc.collect(1)
assert all(cluster.rows(run) == toys.lockstep(tiny) for run in ids[:5])
