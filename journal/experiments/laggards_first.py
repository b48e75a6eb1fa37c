"""A night of synchronous rounds on crowded hosts, under several orders of service. See ../laggards-first.md.

python journal/experiments/laggards_first.py HOSTS_CORES COSTLY_PACKS_US

A round asks every supplier and waits for all. A host's scouts share its cores equally. Costs and steps a
round are those of a coupled `exported` night on separate machines.
"""

import heapq
import sys
from random import Random

RUNS, STEPS, DISPATCH_S = 400, 12_000, 0.001
# Round trip in ms, and a step's CPU in us, over all passes of a dry run.
SUPPLIERS = [(35, 330), (25, 290), (55, 235), (60, 150), (75, 150), (40, 35), (50, 45), (70, 45), (30, 45)]
SUPPLIERS += [(45, 30), (50, 70), (65, 25), (80, 35), (20, 45)]
PACK = 3


class Host:
    def __init__(self, cores):
        self.cores, self.work_s, self.at_s, self.version = cores, 0.0, 0.0, 0
        self.running, self.waiting = [], []

    def advance(self, now_s):
        if self.running:
            self.work_s += (now_s - self.at_s) * min(self.cores / len(self.running), 1)
        self.at_s = now_s


def night(policy, slots, cores, costly_us, seed=1):
    random = Random(seed)
    icy = [run % 4 == 2 for run in range(RUNS)]
    cost_s = [
        [
            (us + costly_us * (at == PACK and run % 5 == 4)) * (1.35e-6 if icy[run] else 1e-6)
            for at, (_, us) in enumerate(SUPPLIERS)
        ]
        for run in range(RUNS)
    ]
    sums_s = [sum(each) for each in zip(*cost_s, strict=True)]
    hosts = []
    for at, total_s in enumerate(sums_s):  # cores in proportion, and runs dealt by their costs
        own = cores * total_s / sum(sums_s)
        count = max(round(own / 3.5), 2)
        some, order = (
            [Host(own / count) for _ in range(count)],
            sorted(range(RUNS), key=lambda r: cost_s[r][at]),
        )
        hosts.append({run: some[place % count] for place, run in enumerate(order)})
    done, out, ends_s, events = [0] * RUNS, [0] * RUNS, [], []
    count = iter(range(10**9))

    def later(at_s, action, *words):
        heapq.heappush(events, (at_s, next(count), action, words))

    def begin(now_s, run):
        if done[run] >= STEPS:
            ends_s.append(now_s)
            return
        steps = (35 if icy[run] else 80) * random.uniform(0.6, 1.4)
        out[run] = len(SUPPLIERS)
        for at, (ms, _) in enumerate(SUPPLIERS):
            job = done[run] if policy != "arrival" else now_s, run, ms / 2e3
            later(
                now_s + ms / 2e3,
                arrive,
                hosts[at][run],
                job,
                steps * cost_s[run][at] * random.uniform(0.7, 1.3),
            )
        done[run] += steps

    def deal(now_s, host):
        most = slots * host.cores
        while host.waiting:
            job, work_s = host.waiting[0]
            rivals = [each for _, each in host.running if policy != "overtaking" or each[0] <= job[0]]
            if policy != "kernel" and len(rivals) >= most:
                break
            heapq.heappop(host.waiting)
            heapq.heappush(host.running, (host.work_s + work_s, job))
        host.version += 1
        if host.running:
            rest_s = (host.running[0][0] - host.work_s) / min(host.cores / len(host.running), 1)
            later(now_s + rest_s, finish, host, host.version)

    def arrive(now_s, host, job, work_s):
        host.advance(now_s)
        heapq.heappush(host.waiting, (job, work_s))
        deal(now_s, host)

    def finish(now_s, host, version):
        if version == host.version:
            host.advance(now_s)
            _, (_, run, back_s) = heapq.heappop(host.running)
            later(now_s + back_s + DISPATCH_S, answer, run)
            deal(now_s, host)

    def answer(now_s, run):
        out[run] -= 1
        if not out[run]:
            begin(now_s, run)

    for run in range(RUNS):
        later(random.random(), begin, run)
    while events:
        now_s, _, action, words = heapq.heappop(events)
        action(now_s, *words)
    return ends_s[RUNS // 2], ends_s[-1], STEPS * sum(sums_s) / cores


if __name__ == "__main__":
    cores, costly_us = float(sys.argv[1]), float(sys.argv[2])
    for policy, slots in (
        ("kernel", 0),
        ("arrival", 1.5),
        ("laggards", 1),
        ("laggards", 1.5),
        ("laggards", 3),
        ("overtaking", 1),
    ):
        times_s = night(policy, slots, cores, costly_us)
        print(
            cores,
            costly_us,
            policy,
            slots,
            "median, last, CPU floor in minutes:",
            *(f"{each * 180_000 / STEPS / 60:.1f}" for each in times_s),
        )
