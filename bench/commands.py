"""Times an engineer's commands and the dashboard's requests on a cluster that is already there.

    python -m bench commands PROFILE [--batch ID] [--before ID] [--scratch DIR]

It only reads. While the batch runs, it times what one does in the evening; once it has finished, the export
and `compare` too. Exported files are deleted as they appear, so a small disk will do.
A command's line has its median and worst seconds, its peak memory, and after the bar the seconds
of the same API call. The dashboard's have a first request, then the median and the worst of five.
"""

import json
import math
import statistics
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from bench.stopwatch import Stopwatch, median_s
from bench.support import arguments, every, machine

sys.path.append(str(Path(__file__).parent.parent / "tests" / "support"))

from web import Visitor

REPEATS = 6
SHARED_S = 1.1  # the dashboard shares a status between viewers for a second


def commands(watch, batch):
    client = watch.client
    watch.time("--help", ["--help"], repeats=7)
    watch.statuses(batch)
    watch.time("hosts", ["hosts"], client.hosts)
    watch.time("batches", ["batches"], client.batches)
    watch.time("models", ["models"], client.models)
    watch.command("explain", f"{batch}-1")
    watch.time("explain RUN", ["explain", f"{batch}-1"], lambda: client.explain(f"{batch}-1"))
    watch.time("explain BATCH", ["explain", batch], lambda: client.explain(batch))


def dashboard(visitor, batch, run):

    def measure(label, path, rest_s=0.0, **query):
        seconds = []
        for _ in range(REPEATS):
            time.sleep(rest_s)
            began_s = time.monotonic()
            response = visitor.request(f"/api/{path}", headers={"Accept-Encoding": "gzip"}, **query)
            seconds.append(time.monotonic() - began_s)
            if response.status != 200:
                raise SystemExit(f"{path}: HTTP {response.status}")
        first_s, *later_s = seconds
        print(
            f"web: {label:17} {first_s:.3f} {statistics.median(later_s):.3f} {max(later_s):.3f}", flush=True
        )

    measure("batches", "batches")
    measure("the night", "night", SHARED_S, id=batch)
    measure("load", "load")
    measure("a run", "run", id=run.id)
    names = [signal["name"] for signal in visitor.get("outline", id=run.id)["signals"]]
    plot = {"id": run.id, "signals": json.dumps(names[:4]), "points": 1500}
    print(f"the plotted run has {len(names)} signals and {run.saved_step + 1:,} rows")
    measure("plot of 4", "series", **plot)
    measure("plot of 24", "series", **plot | {"signals": json.dumps(names[-24:])})
    measure("zoom to 1,000", "series", first=run.saved_step // 2, last=run.saved_step // 2 + 999, **plot)


def results(watch, batch, before, run):
    for suffix in ("parquet", "csv", "mf4"):
        words = ["results", run.id, "-o", f"run.{suffix}"]
        watch.command(*words)
        watch.time(f"results RUN, {suffix}", words)
        print(f"  {(watch.folder / words[-1]).stat().st_size / 1e6:.0f} MB")
    print(f"{'dataframe':22} | {median_s(watch.client.result(run).dataframe, 3):.3f}")
    sizes_bytes = {}

    def count_files():
        for file in (watch.folder / "all").glob("[!.]*.parquet"):
            sizes_bytes[file.name] = file.stat().st_size
            file.unlink()

    with every(0.5, count_files):
        watch.time("results BATCH", ["results", batch, "-o", "all"], repeats=1)
    count_files()
    print(f"  {len(sizes_bytes)} files, {sum(sizes_bytes.values()) / 1e9:.2f} GB")
    if before:
        earlier = next(each for each in watch.client.status(before) if each.name == run.name)
        watch.command("compare", earlier.id, run.id)
        watch.time("compare RUN", ["compare", earlier.id, run.id])
        watch.time("compare BATCH", ["compare", before, batch], repeats=1)


def main():
    parser = arguments(__doc__)
    parser.add_argument("profile", type=lambda path: Path(path).resolve())
    parser.add_argument("--batch", default="last")
    parser.add_argument("--before", help="the batch to compare with [default: `compare` is not timed]")
    parser.add_argument("--scratch", help="where files are written [default: the temporary folder]")
    parser.add_argument("--once", action="store_true", help="repeat no command")
    options = parser.parse_args()
    print(machine())
    with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
        watch = Stopwatch(options.profile, Path(folder).resolve(), 1 if options.once else math.inf)
        with watch.client:
            runs = watch.client.status(options.batch)
            batch, states = runs[0].batch, Counter(run.state for run in runs)
            print(f"{batch}: {dict(states)}, {sum(run.saved_step + 1 for run in runs):,} rows saved")
            largest = max(runs, key=lambda run: (run.saved_step + 1) * len(run.units))
            latest = max((run for run in runs if run.master), key=lambda run: run.ended_at or math.inf)
            commands(watch, batch)
            dashboard(Visitor(options.profile, latest.master).sign_in(), batch, largest)  # a live broker
            if set(states) == {"finished"}:
                results(watch, batch, options.before, largest)
