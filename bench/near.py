"""Times a batch on three sites, of which one is nearest to all suppliers, and checks every result.

python -m bench near --example ring --runs 6 --steps 300 --no-scouts
python -m bench near --example hard --runs 3 --steps 6000
"""

import time
import tomllib
from collections import Counter

import tomli_w

from bench.night import duration_s
from bench.support import Fleet, arguments, machine, scratch_folder
from convoy.examples.write import make, save

SETTLING_S = 25  # new brokers even their runs out for a while, whatever the distances


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--example", default="hard")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--steps", type=int, default=6000)
    parser.add_argument("--round-trip-ms", type=float, default=40, help="between sites")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-scouts", action="store_true")
    options = parser.parse_args()
    print(machine())
    example = make(options.example, options.runs, options.steps, options.seed)
    description = tomllib.loads(example.fleet_text())
    description["brokers"] = {"count": 3, "sites": 3, "round_trip_ms": options.round_trip_ms}
    for supplier in description["suppliers"].values():
        supplier["site"] = "site-2"
    with scratch_folder() as folder:
        fleet = Fleet(folder, save(example, folder))
        (folder / "fleet.toml").write_text(tomli_w.dumps(description))
        with fleet.up():
            time.sleep(SETTLING_S)
            batch = fleet.submit(scouts=not options.no_scouts)
            fleet.check(batch.runs)
    print("masters:", dict(Counter(run["master"] for run in batch.runs)))
    print("runs:", *(f"{seconds:.1f}" for seconds in sorted(map(duration_s, batch.runs))), "s")
    print(f"every result equals the reference; the batch took {batch.seconds:.1f} s")
