# Runs at commit 572dd92, where it is bench/saturated.py.
"""Whether brokers with a deep backlog of steps still answer, accept a batch, and keep their runs going.

    python bench/saturated.py [--message-ms 3] [--slice-ms 30] [--longest-wait-s 1.5]

A real backlog of seconds takes tens of thousands of workers. So a few hundred rings run instead, and the
three brokers then burn CPU on each message from a host. The second batch is for suppliers that are dead, so
it stays queued. The last two options try other values of the inbox's constants.
"""

import argparse
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from random import Random

from brokers import CHECKED_RUNS, rings
from convoy.broker import inbox, links
from convoy.broker.cluster.config import load
from convoy.broker.service import serve
from convoy.client.api import Client, load_scenarios
from convoy.errors import Unavailable
from convoy.examples.layout import Supplier
from convoy.fleet.fleet import Fleet
from convoy.web.site import Site
from convoy.wire.messages.hosting import Load
from support import machine, running

RUNNING, SUBMITTED = 240, 4000
SETTLE_S = 8
PATIENCE_S = 60


def slowed_broker(options):
    """SIGUSR1 starts the burning, and stops it."""
    take, burning = links.HostLinks._take, False

    def toggle(*_):
        nonlocal burning
        burning = not burning

    def slow_take(self, arrival, now_s):
        until_s = time.thread_time() + options.message_ms / 1e3
        while burning and type(arrival[1]) is not Load and time.thread_time() < until_s:
            pass
        take(self, arrival, now_s)

    signal.signal(signal.SIGUSR1, toggle)
    links.HostLinks._take = slow_take
    inbox.SLICE_S, inbox.LONGEST_WAIT_S = options.slice_ms / 1e3, options.longest_wait_s
    serve(load(options.broker), Site)


def look(client, batch, times):
    seconds, states = [], Counter()
    for _ in range(times):
        time.sleep(1)
        began_s = time.monotonic()
        states.update(run.state for run in client.status(batch))
        seconds.append(time.monotonic() - began_s)
    print(f"status took {min(seconds):.2f} to {max(seconds):.2f} s, and showed {dict(states)}", flush=True)


def measure(client, batch, second_batch):
    try:
        look(client, batch, 8)
        began_s = time.monotonic()
        client.submit(second_batch, scouts=False)
        print(f"{SUBMITTED:,} more were accepted in {time.monotonic() - began_s:.1f} s")
        look(client, batch, 4)
    except Unavailable as error:
        print(str(error).splitlines()[0])


def main(options):
    live = {f"live{number}": Supplier(1, 1, cores=64) for number in range(4)}
    dead = {f"dead{number}": Supplier(1, 1, cores=64) for number in range(4)}
    example = rings(RUNNING, options.seed, live)
    example.suppliers = live | dead
    example.scenarios += rings(SUBMITTED, options.seed, dead).scenarios
    print(machine())
    with running(example) as fleet, Client(fleet.profile, PATIENCE_S) as client, ExitStack() as stack:
        second_batch, nodes, brokers = load_scenarios(fleet.scenarios[RUNNING:]), Fleet(fleet.directory), []
        client.check(second_batch[:1])
        nodes.kill(*dead)
        for node in [node for node in nodes.status() if node.role == "broker"]:
            nodes.kill(node.name)
            command = [sys.executable, *sys.argv, "--broker", node.config]
            brokers.append(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)))
            stack.callback(brokers[-1].kill)
        time.sleep(SETTLE_S)
        batch = client.submit(fleet.scenarios[:RUNNING], scouts=False).batch

        def toggle():
            for broker in brokers:
                broker.send_signal(signal.SIGUSR1)
            time.sleep(SETTLE_S)

        time.sleep(SETTLE_S)
        toggle()
        measure(client, batch, second_batch)
        toggle()
        pairs = list(zip(client.cancel(batch), fleet.scenarios, strict=False))
        for run, scenario in Random(options.seed).sample(pairs, CHECKED_RUNS):
            fleet.check_saved(client, run, scenario)
    print(f"{CHECKED_RUNS} runs drawn at random equal the reference")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--message-ms", type=float, default=3.0)
    parser.add_argument("--slice-ms", type=float, default=inbox.SLICE_S * 1e3)
    parser.add_argument("--longest-wait-s", type=float, default=inbox.LONGEST_WAIT_S)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--broker", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    (slowed_broker if arguments.broker else main)(arguments)
