"""Gives a broker's memory, and the time of its restart, after very many ended runs.

python -m bench years --runs 10000 1000000

One real batch of tiny runs is copied under new ids into the stopped brokers' stores, with its entries of the
directory, dated a month ago. The first start after that reads every head, as after an upgrade. A reboot loses
the witness, so the broker merges with its peers. Each time is from the start until all brokers are up and a
new run has finished. Old results drawn by lot are compared with the reference.
"""

import random
import shutil
import sqlite3
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

import psutil
from msgspec import msgpack, structs

from bench.backlog import tiny
from bench.support import Fleet, add_program, arguments, first_difference, machine, running
from convoy.broker.storage.sqlite_store import IS_NO_SPARE, _crc, _record_crc
from convoy.client.api import Client
from convoy.client.api.submitting import load_scenarios
from convoy.errors import Unavailable
from convoy.log.model import DIRECTORY, Head, Record
from convoy.wire.messages.requests import BrokerList, GetBrokers

SHELVED_A_SECOND = 3500  # at least, after the first start
_PUT_RECORD = "INSERT OR REPLACE INTO records VALUES (?, ?, ?, ?, ?, ?, ?)"


def copy_id(number: int) -> str:
    return f"b{random.Random(number).getrandbits(40):010x}"


def age(batch: str, copies: range, store: Path) -> None:
    """Ids keep their length, so they can be replaced in the encoded records."""
    with closing(sqlite3.connect(store)) as db, db:
        db.execute("PRAGMA synchronous = OFF")

        def put(log: str, record: Record) -> None:
            fields = record.index, record.epoch, record.kind, record.mark
            db.execute(_PUT_RECORD, (log, *fields, _record_crc(log, record), record.data))

        def put_row(table: str, name: str, data: bytes) -> None:
            db.execute(f"REPLACE INTO {table} VALUES (?, ?, ?)", (name, _crc(name.encode(), data), data))

        def read(pattern: str) -> list[tuple[str, Record]]:
            sql = "SELECT log, idx, epoch, kind, mark, data FROM records WHERE log GLOB ? ORDER BY log, idx"
            return [(log, Record(*fields)) for log, *fields in db.execute(sql, (pattern,))]

        records = read(f"{batch}-*")
        entries = [each for _, each in read(DIRECTORY) if batch.encode() in each.data]
        heads = db.execute("SELECT name, data FROM heads WHERE name GLOB ?", (f"{batch}-*",)).fetchall()
        [(encoded,)] = db.execute("SELECT data FROM heads WHERE name = ?", (DIRECTORY,))
        directory = msgpack.decode(encoded, type=Head)
        for new in map(copy_id, copies):
            db.commit()  # or the write-ahead log grows as large as the store
            for log, record in records:
                data = record.data.replace(batch.encode(), new.encode())
                put(log.replace(batch, new), structs.replace(record, data=data))
            for log, head in heads:
                put_row("heads", log.replace(batch, new), head)
            for record in entries:
                entry = msgpack.decode(record.data.replace(batch.encode(), new.encode()))
                if entry["type"] == "Decided":
                    entry["claim"] |= {"id": new, "subject": new, "version": directory.length}
                    entry["effect"] |= {"key": new, "disk_use": None}
                    entry["effect"]["submitted_at"] -= 30 * 86_400
                directory.saved = directory.length = directory.length + 1
                position = directory.length, directory.epochs[-1][0]
                put(DIRECTORY, Record(*position, record.kind, record.mark, msgpack.encode(entry)))
        put_row("heads", DIRECTORY, msgpack.encode(directory))
        count = db.execute(f"SELECT count(*) FROM heads WHERE {IS_NO_SPARE}").fetchone()
        put_row("broker", "logs", b"%d" % count)


def brokers(fleet: Fleet) -> dict[str, dict[str, Any]]:
    return {node["name"]: node for node in fleet.nodes() if node["role"] == "broker"}


def memory(fleet: Fleet) -> str:
    """Of the largest broker: now, and its peak."""
    statuses = [Path(f"/proc/{node['pids'][0]}/status").read_text() for node in brokers(fleet).values()]
    now, peak = (
        max(int(status.split(key)[1].split()[0]) for status in statuses) >> 10 for key in ("VmRSS:", "VmHWM:")
    )
    return f"{now} MB, at most {peak}"


def start(fleet: Fleet, what: str, names: list[str], limit_s: float) -> None:
    began_s = time.monotonic()
    fleet.convoy("fleet", "start", *names, "--dir", fleet.directory)
    while True:
        try:
            with Client(fleet.profile, limit_s) as client:
                states = [each.state for each in client.session.ask(GetBrokers(), BrokerList).brokers]
                if set(states) == {"up"}:
                    (run,) = client.wait(client.submit(fleet.scenarios[0], scouts=False))
                    break
        except Unavailable:
            pass
        if time.monotonic() > began_s + limit_s:
            raise SystemExit(f"{what}: the brokers were not up within {limit_s:.0f} s")
        time.sleep(0.1)
    print(f"  {what}: {run.state} after {time.monotonic() - began_s:.1f} s; {memory(fleet)}", flush=True)


def idle_cores(fleet: Fleet, seconds: float) -> float:
    processes = [psutil.Process(node["pids"][0]) for node in brokers(fleet).values()]
    before = [sum(each.cpu_times()[:2]) for each in processes]
    time.sleep(seconds)
    return (
        max(sum(each.cpu_times()[:2]) - then for each, then in zip(processes, before, strict=True)) / seconds
    )


def check(fleet: Fleet, batches: list[str]) -> None:
    reference = fleet.reference(fleet.scenarios[0])
    with Client(fleet.profile) as client:
        for batch in (drawn := random.sample(batches, min(len(batches), 20))):
            runs = client.status(batch, brief=True)
            if {run.state for run in runs} != {"finished"}:
                raise SystemExit(f"not all runs of {batch} are finished")
            if difference := first_difference(client.result(random.choice(runs)).table(), reference):
                raise SystemExit(f"a run of {batch} differs from the reference: {difference}")
    print(f"  {len(drawn)} old results equal the reference", flush=True)


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int, nargs="+", default=[10_000, 100_000])
    parser.add_argument("--batch", type=int, default=400, help="runs in each")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--limit-s", type=float, default=600, help="for each start")
    parser.add_argument("--wipe", action="store_true", help="also time the refill of an emptied broker")
    add_program(parser)
    options = parser.parse_args()
    print(machine())
    with running(tiny(), options.convoy) as fleet:
        (first,) = load_scenarios(fleet.scenarios)
        with Client(fleet.profile) as client:
            same = [structs.replace(first, name=f"case-{number}") for number in range(options.batch)]
            batches = [client.wait(client.submit(same, scouts=False))[0].batch]
        nodes = brokers(fleet)
        names, stores = list(nodes), [Path(node["data"], "logs.sqlite") for node in nodes.values()]
        kill = partial(fleet.convoy, "fleet", "kill", "--dir", fleet.directory)
        for runs in options.runs:
            time.sleep(5)  # until the logs rest, and all have the same directory
            kill(*names)
            copies = range(len(batches), runs // options.batch)
            with ProcessPoolExecutor(len(stores)) as pool:
                list(pool.map(partial(age, batches[0], copies), stores))
            batches += map(copy_id, copies)
            print(f"{len(batches) * options.batch:,} runs, {stores[0].stat().st_size / 1e6:,.0f} MB")
            start(fleet, "the first start", names, options.limit_s)
            time.sleep(runs / SHELVED_A_SECOND)
            for _ in range(options.repeats):
                kill(names[0])
                start(fleet, "one restarts", names[:1], options.limit_s)
                kill(names[1], "--lose-memory")
                start(fleet, "one reboots", names[1:2], options.limit_s)
                kill(*names, "--lose-memory")
                start(fleet, "all reboot", names, options.limit_s)
            cores = idle_cores(fleet, min(runs / 1000, 35))
            print(f"  idle, with the scrub: {cores:.2f} cores; {memory(fleet)}")
            if options.wipe:
                kill(names[2])
                shutil.rmtree(stores[2].parent)
                start(fleet, "one is emptied", names[2:], options.limit_s)
            check(fleet, batches)
