# Runs at commit 572dd92, where it is bench/recovery_fleets.py.
"""Runs the host deaths and the snapshots' cost of recovery.py side by side, each fleet on cores of its own.

python bench/recovery_fleets.py exact replay crowded      # each line needs at most 32 cores
python bench/recovery_fleets.py four-packs many-packs
python bench/recovery_fleets.py snapshots no-snapshots
"""

import argparse
import os
import subprocess
import sys
from itertools import islice
from pathlib import Path

from support import machine

FLEETS = {  # cores, and the arguments of recovery.py
    "exact": (8, "host"),
    "replay": (8, "host --replay"),
    "crowded": (16, "crowded"),
    "four-packs": (8, "heavy --runs 4 --together --round-trip-ms 150"),
    "many-packs": (16, "heavy"),
    "snapshots": (16, "snapshots"),
    "no-snapshots": (16, "snapshots --replay"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="+", choices=FLEETS)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    fleets = {name: FLEETS[name] for name in options.names}
    available = sorted(os.sched_getaffinity(0))
    if (needed := sum(count for count, _ in fleets.values())) > len(available):
        parser.error(f"these fleets need {needed} cores, and there are {len(available)}; name fewer")
    print(machine())
    free, children = iter(available), {}
    for name, (count, arguments) in fleets.items():
        command = ["taskset", "-c", ",".join(map(str, islice(free, count))), sys.executable, "-u"]
        command += [str(Path(__file__).with_name("recovery.py")), *arguments.split(), "--no-scouts"]
        children[name] = subprocess.Popen(
            [*command, f"--seed={options.seed}"], stdout=subprocess.PIPE, text=True
        )
    for name, child in children.items():
        _machine, *lines = child.communicate()[0].splitlines()
        print(f"{name}: {'; '.join(lines)}", flush=True)
    raise SystemExit(any(child.returncode for child in children.values()))


if __name__ == "__main__":
    main()
