# Runs at commit 572dd92, where it is bench/forecast_trace.py.
"""Records a batch's statuses on any cluster until it ends, for bench/forecast_score.py.

python bench/forecast_trace.py night.trace --profile profile.toml --gap-s 5
"""

import argparse
import gzip
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
from convoy import Client
from convoy.client.progress.overview import overview
from convoy.errors import Unavailable
from convoy.wire.messages.status import ENDED, HostStatus, RunStatus

SHARES = (0.02, 0.1, 0.25, 0.5)


class Sample(msgspec.Struct):
    now_s: float  # a Unix time
    runs: list[RunStatus]  # in the file, only those that had not ended in the sample before
    hosts: list[HostStatus]
    explained_s: float | None = None  # what `explain` gave the batch, as it passed one of the shares


def record(client: Client, batch: str, path: Path, gap_s: float) -> list[RunStatus]:
    """Gives the runs at their end."""
    runs, shares = {run.id: run for run in client.status(batch)}, list(SHARES)
    open_ids, batch = list(runs), next(iter(runs.values())).batch
    with gzip.open(path, "wb", compresslevel=3) as file:
        while open_ids:
            try:
                sample = Sample(time.time(), client.statuses(open_ids).runs, client.hosts())
                runs.update((run.id, run) for run in sample.runs)
                done = overview(list(runs.values())).done
                if shares and done >= shares[0]:
                    sample.explained_s = client.explain(batch).remaining_s
                    shares = [share for share in shares if share > done]
            except Unavailable:
                continue
            file.write(msgspec.json.encode(sample) + b"\n")
            open_ids = [run.id for run in runs.values() if run.state not in ENDED]
            time.sleep(max(sample.now_s + gap_s - time.time(), 0.0))
    return list(runs.values())


def replay(path: Path) -> Iterator[Sample]:
    runs: dict[str, RunStatus] = {}
    with gzip.open(path) as file:
        for line in file:
            sample = msgspec.json.decode(line, type=Sample)
            runs.update((run.id, run) for run in sample.runs)
            yield msgspec.structs.replace(sample, runs=list(runs.values()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trace", type=Path)
    parser.add_argument("--profile", type=Path)
    parser.add_argument("--batch", default="last")
    parser.add_argument("--gap-s", type=float, default=5.0)
    options = parser.parse_args()
    with Client(options.profile) as client:
        record(client, options.batch, options.trace, options.gap_s)


if __name__ == "__main__":
    main()
