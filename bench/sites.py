"""Loses each site in turn while all of a batch's runs step, and times what customers wait for.

python -m bench sites 3 3 3
python -m bench sites 4 2 1
python -m bench sites 3 2 2 --replicas 5

Every time counts from just before the fault. A run `saves again` when a client, which asks every 50 ms, is
shown a later step than in its first answer from a master outside the lost site. Meanwhile a second client
submits a short batch. While the site is still gone, that batch must finish, and it and all the earlier ones
are compared with the reference. The long runs are cancelled in the end, and their rows compared too.
Leave room for the short batch: on a fleet that the long runs fill, it stays queued behind them.
"""

import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from statistics import median

import msgspec
import tomli_w

from bench.recovery import Night, all_stepping
from bench.support import Fleet, arguments, machine, scratch_folder
from bench.takeover import CURES, REST_S
from convoy.client.api import Client
from convoy.examples.write import make, save
from convoy.wire.messages.status import RunStatus

LONG_STEPS = 180_000
SHORT_RUNS = 2


def lose(fleet: Fleet, short: Fleet, night: Night, kind: str, site: str, finished: list[RunStatus]) -> None:
    lost = {node.name for node in night.nodes.layout.sites()[site]}
    runs = night.until(all_stepping)
    first_steps: dict[str, int] = {}

    def saves_again(run: RunStatus) -> bool:
        if run.saved_step is None or run.master in lost:
            return False
        return run.saved_step > first_steps.setdefault(run.id, run.saved_step)

    with Client(fleet.profile) as client, ThreadPoolExecutor(1) as pool:
        began_s = time.monotonic()
        getattr(night.nodes, kind)(site)
        pauses = pool.submit(night.times_s, began_s, {run.id for run in runs}, saves_again)
        batch = client.submit(short.scenarios).batch
        accepted_s = time.monotonic() - began_s
        pauses_s = pauses.result()
        finished += client.wait(batch)
    short.check(msgspec.to_builtins(finished))
    print(
        f"{kind:5} {site}, which led {sum(run.master in lost for run in runs)} of {len(runs)} runs: they all",
        f"save again after a median of {median(pauses_s):.1f} s, worst {max(pauses_s):.1f} s;",
        f"a batch is accepted after {accepted_s:.1f} s; {len(finished)} results equal the reference",
    )
    getattr(night.nodes, CURES[kind])(site)
    night.nodes.wait_ready(site)
    time.sleep(REST_S)


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("sizes", type=int, nargs="*", default=[3, 3, 3], help="the brokers of each site")
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--round-trip-ms", type=float, default=20, help="between sites")
    parser.add_argument("--example", default="demo", choices=["demo", "night"])
    parser.add_argument("--runs", type=int, default=40)
    parser.add_argument("--steps", type=int, default=100, help="of the short runs")
    parser.add_argument("--faults", type=int, default=9, help="9 give each of 3 sites each kind")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-scouts", action="store_true")
    options = parser.parse_args()
    print(machine())
    example, sizes = make(options.example, options.runs, LONG_STEPS, options.seed), options.sizes
    with scratch_folder() as folder:
        fleet = Fleet(folder, save(example, folder))
        short = Fleet(folder, [file.with_stem(f"short-{file.stem}") for file in fleet.scenarios[:SHORT_RUNS]])
        for file, scenario in zip(short.scenarios, example.scenarios, strict=False):
            file.write_text(scenario.text(options.steps))
        brokers = {"count": sum(sizes), "sites": sizes, "replicas": options.replicas}
        brokers["round_trip_ms"] = options.round_trip_ms
        description = tomllib.loads(example.fleet_text()) | {"brokers": brokers}
        (folder / "fleet.toml").write_text(tomli_w.dumps(description))
        with fleet.up(), Client(fleet.profile) as client:
            night, finished = Night(fleet, client, not options.no_scouts, crowded=False), list[RunStatus]()
            for number in range(options.faults):
                turn, index = divmod(number, len(sizes))
                kind = list(CURES)[(turn + index + options.seed) % len(CURES)]
                lose(fleet, short, night, kind, f"site-{index + 1}", finished)
            client.cancel(night.batch)
            for run, file, scenario in zip(night.runs(), fleet.scenarios, example.scenarios, strict=True):
                fleet.check_saved(client, run, file, scenario)
    print("every saved row equals the reference")
