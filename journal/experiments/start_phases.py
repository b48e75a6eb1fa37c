"""How long an `exported` batch takes from its files to its first saved step, and who spends the CPU.

PYTHONPATH=. python journal/experiments/start_phases.py RUNS BROKERS SEED
"""

import sys
import time

from bench.lockstep import check, cpu_s, roles, statuses
from bench.support import Fleet, scratch_folder
from bench.vehicles import edited
from convoy.client.api import Client
from convoy.client.api.submitting import load_scenarios
from convoy.examples.write import make, save

runs, brokers, seed = map(int, sys.argv[1:])
with scratch_folder() as folder:
    fleet = Fleet(folder, save(make("exported", runs, 180_000, seed), folder))
    with edited(folder / "fleet.toml") as description:
        description["brokers"] = {"count": brokers}
        for supplier in description["suppliers"].values():
            supplier |= {"hosts": 1, "cores": 16}
    with fleet.up(), Client(fleet.profile) as client:
        pids = {pid: role for pid, role in roles(fleet).items() if role in ("brokers", "agents")}
        before, began_s = cpu_s(pids), time.monotonic()
        scenarios = load_scenarios(fleet.scenarios)
        print(f"loaded {time.monotonic() - began_s:.1f} s", end=", ")
        batch = client.submit(scenarios, scouts=False).batch
        print(f"accepted {time.monotonic() - began_s:.1f} s", end=", ")
        while min(run.saved_step or 0 for run in client.status(batch)) < 1:
            time.sleep(1)
        used = {role: round(each, 1) for role, each in (cpu_s(pids) - before).items()}
        print(f"all saved {time.monotonic() - began_s:.1f} s; seconds of CPU: {used}")
        client.cancel(batch)
        check(fleet, statuses(fleet, batch)[1][0])
        print("the first run's rows equal the reference")
