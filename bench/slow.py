"""Slows one broker under runs that wait for every round trip, and gives the pace of the runs that it led.

Its processes or its traffic are held for 90% of the time. With `all`, every broker's processes are, each by
itself, and none should give way. The pace is of steps saved in 8 s, before the fault and from 15 s into it.
Every saved row is checked.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from math import nan

from bench.support import add_program, arguments, machine, running
from convoy.client.api import Client
from convoy.examples.write import make
from convoy.fleet.fleet import Fleet as Nodes
from convoy.wire.messages.requests import BrokerList, GetBrokers

SPAN_S = 8.0


def main() -> None:
    parser = arguments(__doc__)
    add_program(parser)
    parser.add_argument("what", choices=("processes", "traffic", "all"))
    parser.add_argument("--runs", type=int, default=6)
    parser.add_argument("--after", type=float, default=15.0, help="seconds into the fault")
    options = parser.parse_args()
    print(machine())
    with (
        running(make("ring", options.runs, 20_000), options.convoy) as fleet,
        Client(fleet.profile) as client,
    ):
        batch, nodes = client.submit(fleet.scenarios, scouts=False).batch, Nodes(fleet.directory)
        while not all((run.saved_step or 0) > 20 for run in client.status(batch)):
            time.sleep(0.5)
        victim = str(client.status(batch)[0].master)
        theirs = [run.id for run in client.status(batch) if run.master == victim]

        def paces() -> list[float]:
            first, began_s = client.status(*theirs), time.monotonic()
            time.sleep(SPAN_S)
            pairs = zip(first, client.status(*theirs), strict=True)
            return [
                ((b.saved_step or 0) - (a.saved_step or 0)) / (time.monotonic() - began_s) for a, b in pairs
            ]

        before, named_s = paces(), dict[str, float]()
        brokers = list(nodes.layout.brokers) if options.what == "all" else [victim]
        with ThreadPoolExecutor() as pool:
            began_s, lasts_s = time.monotonic(), options.after + SPAN_S + 2
            held = [
                pool.submit(nodes.slow, [name], lasts_s, 0.9, options.what == "traffic") for name in brokers
            ]
            while time.monotonic() < began_s + options.after:
                for each in client.session.ask(GetBrokers(), BrokerList).brokers:
                    if each.slow:
                        named_s.setdefault(each.name, round(time.monotonic() - began_s, 1))
                time.sleep(0.25)
            shares = [now / then for now, then in zip(paces(), before, strict=True) if then]
            for each in held:
                each.result()
        print(f"{len(theirs)} runs of {victim}, at {min(before):.1f} steps a second; named slow: {named_s}")
        print(f"the slowest has {min(shares, default=nan):.0%} of its pace")
        client.cancel(batch)
        for run, scenario in zip(client.status(batch), fleet.scenarios, strict=True):
            fleet.check_saved(client, run, scenario)
        print("every saved row equals the reference")
