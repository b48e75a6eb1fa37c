# Runs at commit 572dd92, where it is bench/dashboard.py.
"""Times the dashboard's endpoints and pages, and how long each holds up the broker's event loop.

python bench/dashboard.py [RUNS...]     (default: 400 4000; needs the dev extras and chromium)

broker-1 runs with a probe that wakes every millisecond and notes the CPU time of its thread in between. The
longest gap bounds the longest turn of its event loop, and does not depend on what else the machine does.
"""

import asyncio
import gzip
import json
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from statistics import median

import msgspec
import psutil

sys.path.append(str(Path(__file__).parent.parent / "tests" / "support"))

from convoy.examples.write import make
from fleets import running
from web import Visitor, chromium, dashboard

REPEATS = 5
RUNNING = 4  # the others queue: status costs the same for them, and the machine stays small


def probed_broker(config):
    """A broker with more pages: the probe's reading, doing nothing, and the design that lost."""
    from convoy.broker.cluster.config import load
    from convoy.broker.service import serve
    from convoy.web.messages import json_response
    from convoy.web.site import Site
    from convoy.wire.formats.blocks import unpack
    from convoy.wire.messages.requests import GetRows, GetStatus
    from convoy.wire.trust.identity import Identity

    longest_s, tasks, who = 0.0, [], Identity("operator", "convoy", "bench")

    async def probe():
        nonlocal longest_s
        while True:
            before_s = time.thread_time()
            await asyncio.sleep(0.001)
            longest_s = max(longest_s, time.thread_time() - before_s)

    def site(credentials, ask, is_revoked):
        real = Site(credentials, ask, is_revoked)
        tasks.append(asyncio.create_task(probe()))

        async def answer(request):
            nonlocal longest_s
            if request.path == "/probe":
                reading, longest_s = longest_s, 0.0
                return json_response(reading)
            if request.path == "/idle":
                return json_response(await asyncio.sleep(1))
            if request.path == "/inside/night":
                return json_response((await ask(who, GetStatus([request.query["id"]]))).runs)
            if request.path == "/inside/rows":
                step = 0
                while (page := await ask(who, GetRows(request.query["id"], step))).blocks:
                    step += sum(unpack(block).count for block in page.blocks)
                return json_response(step)
            return await real(request)

        return answer

    serve(load(Path(config)), site)


def measure(visitor, label, path, repeats=REPEATS, rest_s=0.0, **query):
    times_s, turns_s = [], []
    for _ in range(repeats):
        time.sleep(rest_s)
        visitor.request("/probe")
        began_s = time.perf_counter()
        response = visitor.request(path, headers={"Accept-Encoding": "gzip"}, **query)
        times_s.append(time.perf_counter() - began_s)
        assert response.status == 200, response.body
        turns_s.append(json.loads(visitor.request("/probe").body))
    print(
        f"{label:<44} {median(times_s) * 1e3:7.0f} ms {len(response.body) / 1e3:9.1f} kB   longest turn"
        f" {median(turns_s) * 1e3:5.1f} ms (worst {max(turns_s) * 1e3:.1f})",
        flush=True,
    )
    return gzip.decompress(response.body) if response.headers["Content-Encoding"] else response.body


def time_page(page, label, address, selector):
    times_s = []
    for _ in range(REPEATS):
        page.goto("about:blank")
        began_s = time.perf_counter()
        page.goto(address, wait_until="commit")
        page.wait_for_function("(selector) => document.querySelector(selector)", arg=selector)
        times_s.append(time.perf_counter() - began_s)
    print(f"page: {label:<38} {median(times_s) * 1e3:7.0f} ms", flush=True)


def time_run(visitor, page, link, run):
    origin = link.partition("#")[0]
    measure(visitor, "first request, which starts the analyst", "/api/batches", 1)
    measure(visitor, "static file", "/static/app.css")
    measure(visitor, "batches", "/api/batches")
    measure(visitor, "load", "/api/load")
    measure(visitor, "run", "/api/run", id=run)
    outline = msgspec.json.decode(measure(visitor, "outline", "/api/outline", id=run))
    names = [signal["name"] for signal in outline["signals"]]
    print(f"the run has {len(names)} signals and {outline['steps'] + 1:,} rows")
    plot = {"id": run, "signals": json.dumps(names[:4]), "points": 1500}
    measure(visitor, "plot of 4 signals, first", "/api/series", 1, **plot)
    measure(visitor, "plot of 4 signals, again", "/api/series", **plot)
    measure(visitor, "plot of 24 signals", "/api/series", **plot | {"signals": json.dumps(names[-24:])})
    measure(visitor, "zoom to 1,000 rows", "/api/series", first=90_000, last=90_999, **plot)
    for format in ("parquet", "csv"):
        measure(visitor, f"download as {format}", "/api/download", 3, id=run, format=format)
    measure(visitor, "(unpacking its rows inside the broker)", "/inside/rows", 3, id=run)
    page.goto(link)
    page.wait_for_selector("#top")
    time_page(page, "signals", f"{origin}#/run/{run}", ".legend b:not(:empty)")
    time_page(page, "coupling", f"{origin}#/run/{run}?tab=coupling", ".node")
    time_page(page, "suppliers", f"{origin}#/suppliers", ".host")


def time_night(night, visitor, page, origin, files):
    batch, runs = night.client.submit(files, scouts=False).batch, len(files)
    time.sleep(10)
    measure(visitor, f"({runs} open runs, a second of no request)", "/idle")
    measure(visitor, f"night of {runs} open runs", "/api/night", rest_s=1 + runs / 800, id=batch)
    measure(visitor, f"night of {runs} open runs, second viewer", "/api/night", 1, id=batch)
    measure(visitor, f"(the status of {runs} inside the broker)", "/inside/night", 3, id=batch)
    time_page(page, f"night of {runs} open runs", f"{origin}#/batch/{batch}", "a.run-row")
    page.goto("about:blank")
    night.client.cancel(batch)
    time.sleep(10)
    measure(visitor, f"night of {runs} ended runs, first", "/api/night", 1, id=batch)
    measure(visitor, f"night of {runs} ended runs, again", "/api/night", id=batch)


def main(sizes):
    folder = Path(tempfile.mkdtemp(prefix="convoy-bench-"))
    example = make("delayed", max(sizes), steps=2000)
    example.brokers = 3
    example.suppliers = {name: replace(s, hosts=1) for name, s in example.suppliers.items()}
    fleet_text = example.fleet_text()
    seats = f'[suppliers.voltcell]\ndefaults = {{ parameters = ["*"], seats = {RUNNING} }}'
    example.fleet_text = lambda: fleet_text.replace("[suppliers.voltcell]", seats)
    (folder / "full.toml").write_text(example.scenarios[0].text(180_000))
    print(f"{len(psutil.Process().cpu_affinity())} cores, load {psutil.getloadavg()[0]:.0f} at the start")
    with running(folder, example) as night, chromium() as browser:
        (run,) = night.client.wait(night.client.submit(folder / "full.toml").batch)
        night.fleet.kill("broker-1")
        command = [sys.executable, __file__, "--broker", night.fleet.status("broker-1")[0].config]
        broker = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        try:
            time.sleep(8)
            visitor, page = Visitor(night.fleet.profile, "broker-2").sign_in(), browser.new_page()
            visitor.broker = "broker-1"  # whose analyst has yet to start
            with dashboard(night.fleet.profile, "--broker", "broker-1") as link:
                origin = link.partition("#")[0]
                time_run(visitor, page, link, run.id)
                for runs in sizes:
                    time_night(night, visitor, page, origin, night.scenarios[:runs])
            (analyst,) = psutil.Process(broker.pid).children()
            status = Path(f"/proc/{analyst.pid}/status").read_text().splitlines()
            print(
                "the analyst:", *(" ".join(line.split()) for line in status if line[:5] in ("VmHWM", "VmRSS"))
            )
        finally:
            broker.kill()
            broker.wait()
    shutil.rmtree(folder)


if __name__ == "__main__":
    if sys.argv[1:2] == ["--broker"]:
        probed_broker(sys.argv[2])
    else:
        main([int(argument) for argument in sys.argv[1:]] or [400, 4000])
