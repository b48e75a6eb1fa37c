# Runs at commit 572dd92, where it is bench/submission.py.
"""How long the brokers take to accept a batch and to tell its status, and whether they stay responsive.

    python bench/submission.py [RUNS...]

The night's scenarios go to a fleet whose hosts are dead, so the figures are the brokers' own. `first` is the
status right after the submission, `ended` that of the cancelled batch, and `probe` the longest that a trivial
request took meanwhile.
"""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from statistics import median

import psutil
from convoy.client.api import Client, load_scenarios
from convoy.examples.write import make
from convoy.wire.messages import requests as rq
from support import convoy, every, machine, running


def timed_s(action: Callable[[], object], repeats: int = 1) -> float:
    times_s = []
    for _ in range(repeats):
        start_s = time.perf_counter()
        action()
        times_s.append(time.perf_counter() - start_s)
    return median(times_s)


@contextmanager
def probing(client: Client) -> Iterator[list[float]]:
    """The times that a trivial request takes meanwhile, which show how long a broker's loop is held up."""
    times_s: list[float] = []
    with every(0.005, lambda: times_s.append(timed_s(lambda: client.request(rq.GetHosts())))):
        yield times_s


def measure(client: Client, packed: bytes) -> list[float]:
    replies: list[rq.Submitted] = []
    request = rq.Submit(str(time.time()), packed)
    with probing(client) as held_s:
        submit_s = timed_s(lambda: replies.append(client.session.ask(request, rq.Submitted)))
        status = rq.GetStatus([replies[0].batch])
        first_s = timed_s(lambda: client.request(status))
    status_s = timed_s(lambda: client.request(status), 5)
    cancel_s = timed_s(lambda: client.request(rq.Cancel(replies[0].batch)))
    ended_s = timed_s(lambda: client.request(status), 5)
    delete_s = timed_s(lambda: client.request(rq.Delete(replies[0].batch)))
    return [submit_s, first_s, status_s, cancel_s, ended_s, delete_s, max(held_s, default=0)]


def main(counts: list[int]) -> None:
    print(f"{machine()}; median ms")
    print(" runs brokers   submit    first   status   cancel    ended   delete    probe")
    example = make("night", runs=max(counts), steps=1000)
    example.brokers = 3
    example.suppliers = {name: replace(supplier, hosts=1) for name, supplier in example.suppliers.items()}
    with running(example) as fleet, Client(fleet.directory / "profile.toml", timeout_s=120) as client:
        scenarios = load_scenarios(fleet.scenarios)
        time.sleep(1)  # until the directory has the models
        convoy("fleet", "kill", *example.suppliers, "--dir", fleet.directory)
        for dead in (False, True):
            if dead:
                convoy("fleet", "kill", "broker-1", "--dir", fleet.directory)
                time.sleep(3)
            for count in counts:
                packed = rq.pack_scenarios(scenarios[:count])
                rounds = [measure(client, packed) for _ in range(max(1, min(9, 1200 // count)))]
                medians_ms = [f"{1000 * median(times_s):>8.0f}" for times_s in zip(*rounds, strict=True)]
                print(f"{count:>5} {3 - dead:>7}", *medians_ms, flush=True)
            pids = [node["pids"][0] for node in fleet.nodes() if node["role"] == "broker" and node["pids"]]
            print("broker memory, MB:", *(psutil.Process(pid).memory_info().rss // 10**6 for pid in pids))


if __name__ == "__main__":
    main([int(count) for count in sys.argv[1:]] or [1, 400, 4000])
