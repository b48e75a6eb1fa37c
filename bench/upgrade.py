"""A rolling upgrade from an earlier release to this checkout, with runs under way and every row checked.

python -m bench upgrade OLD_CONVOY brokers|hosts

OLD_CONVOY is the `convoy` program of that release. The second word says which nodes go first.
Both must speak the same protocol version.
"""

import filecmp
import json
import os
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

from bench.support import arguments, convoy, machine, scratch_folder
from convoy.fleet.fleet import Fleet

RUNS = 4


def upgrade(fleet: Fleet, name: str) -> None:
    """As the manual says. A fleet starts a node with the program that commands it."""
    (node,) = fleet.status(name)
    if node.role == "host":
        convoy("host", "drain", "--config", node.config)
    os.kill(node.pids[0], signal.SIGTERM)
    while fleet.status(name)[0].state != "dead":
        time.sleep(0.1)
    fleet.start(name)
    fleet.wait_ready(name)
    if node.role == "host":
        convoy("host", "undrain", "--config", node.config)


def roll(program: str, first: str, steps: int, seed: int, folder: Path) -> None:
    def old(*arguments: object) -> str:
        return subprocess.check_output([program, *map(str, arguments)], text=True)

    print(machine())
    old("example", "demo", folder, "--runs", RUNS, "--steps", steps, "--seed", seed)
    old("fleet", "up", folder / "fleet.toml", "--dir", folder / "fleet")
    with Fleet(folder / "fleet") as fleet:
        os.environ["CONVOY_PROFILE"] = str(fleet.profile)
        old("submit", folder / "scenarios")
        time.sleep(4)
        while any((run["saved_step"] or 0) < 1 for run in json.loads(old("status", "--json"))["runs"]):
            time.sleep(0.5)
        saved = Counter[str]()
        for node in sorted(fleet.status(), key=lambda node: f"{node.role}s" != first):
            upgrade(fleet, node.name)
            for client in old, convoy:
                runs = json.loads(client("status", "--json"))["runs"]
                for run in runs:
                    if run["saved_step"] is None or run["saved_step"] < saved[run["id"]] or run["recoveries"]:
                        raise SystemExit(f"unexpected: {run}")
                    saved[run["id"]] = run["saved_step"]
            print(f"{node.name}: {dict(Counter(run['state'] for run in runs))}", flush=True)
        old("status", "last", "--wait")
        old("results", "last", "-o", folder / "old", "--format", "csv")
        convoy("results", "last", "-o", folder / "new", "--format", "csv")
    convoy("reference", folder / "scenarios", "-o", folder / "expected", "--format", "csv")
    names = [path.name for path in (folder / "expected").glob("*.csv")]
    for client_name in "old", "new":
        equal = filecmp.cmpfiles(folder / "expected", folder / client_name, names, shallow=False)[0]
        print(f"{len(equal)} of {RUNS} results from the {client_name} client equal the reference")
        if len(equal) != RUNS:
            raise SystemExit(1)


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("old_convoy")
    parser.add_argument("first", choices=("brokers", "hosts"))
    parser.add_argument("--steps", type=int, default=150_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with scratch_folder() as folder:
        roll(options.old_convoy, options.first, options.steps, options.seed, folder)
