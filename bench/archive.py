"""Times how long an ended batch takes to reach a folder, and to be read from there, and checks every row.

python -m bench archive --runs 2000 --steps 100          # small runs
python -m bench archive --runs 8 --steps 5000000         # large ones
python -m bench archive --runs 200 --load --kills 3      # beside a second batch, while brokers are killed

The runs are two units in a chain. The folder appears only once the batch has ended and has been read from
the logs, so the time to archive it includes a wait of up to 7 s for the brokers' next try.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psutil
from msgspec.structs import replace

from bench.support import Fleet, arguments, machine, scratch_folder
from convoy.client.api import Client, load_scenarios
from convoy.examples.write import make, save
from convoy.wire.messages import requests as rq

_KINDS = 4  # of scenario. Each is compared with the reference, and the other runs by their digests.


def read(client: Client, batch: str, source: str) -> list[str]:
    began_s = time.monotonic()
    runs = client.status(batch)
    listed_s = time.monotonic()
    with ThreadPoolExecutor(4) as pool:
        digests = list(pool.map(lambda run: client.result(run).manifest().digest, runs))
    print(f"from {source}: status {listed_s - began_s:.2f} s, all rows {time.monotonic() - listed_s:.1f} s")
    return digests


def brokers_cpu_s(fleet: Fleet) -> float:
    pids = [node["pids"][0] for node in fleet.nodes() if node["role"] == "broker"]
    return sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int, default=200)
    parser.add_argument("--steps", type=int, default=2000)
    parser.add_argument("--load", action="store_true", help="run the batch again meanwhile")
    parser.add_argument("--kills", type=int, default=0, help="of a broker, once the first file is there")
    options = parser.parse_args()
    example = make("exact", _KINDS, options.steps)
    for scenario in example.scenarios:
        del scenario.connections[0]
    print(machine())
    with scratch_folder() as folder:
        fleet, archive, file = Fleet(folder, save(example, folder)), folder / "archive", folder / "fleet.toml"
        file.write_text(file.read_text().replace("[brokers]", '[brokers]\narchive = "archive"'))
        with fleet.up(), Client(fleet.profile) as client:
            away = archive.rename(folder / "away")
            kinds = load_scenarios(fleet.scenarios)
            scenarios = [replace(kinds[n % _KINDS], name=f"run-{n}") for n in range(options.runs)]
            runs = client.wait(batch := client.submit(scenarios, cold=True).batch)
            expected = read(client, batch, "the logs")
            batches = [batch, client.rerun(batch).batch] if options.load else [batch]
            cpu_s, began_s = brokers_cpu_s(fleet), time.monotonic()
            away.rename(archive)
            while not any(archive.glob("*/*/*.zip")):
                time.sleep(0.02)
            first_s = time.monotonic()
            for number in range(options.kills):
                for action in "kill", "start":
                    fleet.convoy("fleet", action, f"broker-{number % 3 + 1}", "--dir", fleet.directory)
                time.sleep(5)
            while not client.batches()[0].is_archived:
                time.sleep(0.1)
            now_s, sizes = time.monotonic(), [path.stat().st_size for path in archive.glob(f"*/{batch}/*")]
            print(f"{sum(sizes) / 1e6:.1f} MB in {len(sizes)} files", end=", ")
            print(f"archived after {now_s - began_s:.1f} s, {now_s - first_s:.1f} s from the first file")
            if not (options.kills or options.load):
                print(f"the brokers took {brokers_cpu_s(fleet) - cpu_s:.1f} s of CPU")
            client.wait(batches[-1])
            while any(each.logs != 0 for each in client.session.ask(rq.GetBrokers(), rq.BrokerList).brokers):
                time.sleep(0.2)
            for each in batches:
                if read(client, each, "the archive") != [expected[n % _KINDS] for n in range(options.runs)]:
                    raise SystemExit(f"{each} has other rows")
            for run, scenario_file in zip(runs, fleet.scenarios, strict=False):
                fleet.check_saved(client, run, scenario_file)
    print("every row equals the reference")
