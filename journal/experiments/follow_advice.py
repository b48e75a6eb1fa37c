# Runs at commit 522a36d.
"""Runs scenarios on a fleet, and again with each table of resolutions that `explain` offers.

python journal/experiments/follow_advice.py STEPS FILE...
"""

import sys

from convoy.client.api import Client, load_scenarios
from msgspec.structs import replace


def follow(client, scenario, offer=None):
    (run,) = client.wait(client.submit(scenario))
    (told,) = client.explain(run).runs
    promise = (
        f", with {offer.bits} bits, for {offer.hoped_s:.0f}-{offer.feared_s:.0f} promised" if offer else ""
    )
    print(f"{run.name}: {run.ended_at - run.started_at:.0f} s{promise}; {told.reason}", flush=True)
    for each in told.resolutions:
        follow(client, replace(scenario, resolutions=scenario.resolutions | each.values), each)


if __name__ == "__main__":
    with Client() as client:
        for scenario in load_scenarios(sys.argv[2:]):
            follow(client, replace(scenario, stop_s=int(sys.argv[1]) * scenario.step_s))
