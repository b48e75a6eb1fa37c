"""Runs each kind of model at full length and at ten times that, and fails if a cost outgrows the steps.

python -m bench soak [KIND...] [--steps N]

Each run has a new fleet of three brokers, and two suppliers with two hosts each. A unit of one feeds a unit
of the other, and in a loop is fed by it too. Every row and every count of warnings is checked. Memory, files
and logs count at their largest. Memory is the sum of the processes' PSS.
"""

import math
import socket
import sqlite3
import sys
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain
from pathlib import Path

import psutil
import pyarrow

from bench.support import Fleet, arguments, every, first_difference, machine, scratch_folder
from convoy import Client

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from support import exchange, fmus
from support.lab import Lab, U, Y

STEP_S, LONGER, SLACK = 0.01, 10, 1.5
COSTS = "s", "CPU s", "brokers' MB", "hosts' MB", "suppliers' files, MB", "brokers' logs, MB"
FLOORS = 2, 2, 0, 0, 50, 0  # below these, a cost is mostly chance, such as whether a snapshot was due

TOP = "#include <arpa/inet.h>\n#include <pthread.h>\n#include <time.h>\nvoid *idle(void *p) { return p; }"
LAG = "R[2] += h * (R[1] - R[2] + m->s.k % 1000 / 1000.0);"
LOG = 'if (m->s.k % 100 == 1) { FILE *f = fopen("log", "a"); fprintf(f, "%ld\\n", time(0)); fclose(f); }'
THREAD = "if (m->s.k % 1000 == 1) { pthread_t x; pthread_create(&x, 0, idle, 0); pthread_join(x, 0); }"
HEARTBEAT = """if (m->s.k % 200 == 1) {
    struct sockaddr_in to = {AF_INET, htons(PORT), htonl(INADDR_LOOPBACK)};
    int s = socket(AF_INET, SOCK_STREAM, 0); char granted;
    if (connect(s, (void *)&to, sizeof to) || read(s, &granted, 1) != 1) return 3;
    close(s); }"""
ARRAYS = "char *volatile a = malloc(40 << 20), *volatile b = malloc(40 << 20); *a = *b = 1; free(a); free(b);"
HISTORY = "m->s.p = realloc(m->s.p, m->s.k * 64); memset(m->s.p + m->s.k * 64 - 64, 1, 64);"
SERVER = 'defaults.forward = ["127.0.0.1:PORT"]\ndefaults.seats = 4'
CHECKS = """checks.low = { signal = "b.y", max = 2, longer_than = 0.1 }
figures.both = { expression = "a.y * b.y", take = "integral" }
stops.wild = { signal = "a.y", max = 9 }"""


@dataclass
class Kind:
    step: str = ""  # C, after the lag's own
    supplier: str = ""  # lines of fleet.toml
    scenario: str = ""
    lag: int = 0  # of a wire back, which makes a loop
    warns_every: int = 0
    build: str = "C"
    is_branch: bool = False


KINDS = {
    "pure": Kind(),
    "contained": Kind(LOG),
    "open": Kind(THREAD),
    "exact-state": Kind(THREAD, "exact_state = true"),
    "one-seat": Kind(supplier="defaults.seats = 1"),
    "licence": Kind(HEARTBEAT, SERVER),
    "warning": Kind(warns_every=1),
    "warning-by-turns": Kind(warns_every=2),
    "warning-one-seat": Kind(supplier="defaults.seats = 1", warns_every=1),
    "allocating": Kind(ARRAYS),
    "growing": Kind(HISTORY),
    "python": Kind(build="Python"),
    "solver": Kind(build="exchange"),
    "checks": Kind(scenario=CHECKS),
    "delayed-loop": Kind(lag=1000),
    "scouts": Kind(supplier="scouts = true", lag=1),
    "coupling": Kind("", "scouts = true", "coupling = { within = 1e-5, within_change = 0.1 }", lag=1),
    "branch": Kind(is_branch=True),
}


def plain_loop(kind: Kind, steps: int) -> pyarrow.Table:
    """The rows of the two lags, by nothing of Convoy."""
    a, b = [0.0], [0.0]
    for k in range(1, steps + 1):
        back = -0.5 * b[max(k - kind.lag, 0)] if kind.lag else 0.0
        force = math.sin((k - 1) * STEP_S) if kind.build == "Python" else k % 1000 / 1000
        a.append(a[-1] + STEP_S * (back - a[-1] + force))
        b.append(b[-1] + STEP_S * (a[-2] - b[-1] + force))
    return pyarrow.table({"a.y": a, "b.y": b})


def grant_licences(server: socket.socket) -> None:
    with suppress(OSError):
        while True:
            with server.accept()[0] as model:
                model.send(b"y")


def write(lab: Lab, kind: Kind, steps: int, port: str) -> Path:
    warning = f"if (m->s.k % {kind.warns_every} == 0) return 1;" * bool(kind.warns_every)
    for supplier in "st":
        path = lab.write(f"models/{supplier}/m.fmu", b"")
        if kind.build == "Python":
            fmus.build("python", path.parent, file_name="m")
        elif kind.build == "exchange":
            exchange.build(path, states=1, slopes="dx[0] = u - x[0] + sin(t);")
        else:
            lab.fmu(
                "m", [U, Y], supplier=supplier, top=TOP, step=LAG + kind.step.replace("PORT", port) + warning
            )
    wires = [("a.y", "b.u"), *[("b.y", "a.u", f"factor = -0.5\ndelay_steps = {kind.lag}")] * bool(kind.lag)]
    top = kind.scenario + f"save_at = [{steps // 2 * STEP_S}]" * kind.is_branch
    return lab.scenario("run", {"a": "m", "b": "t/m"}, wires, STEP_S, steps * STEP_S, top=top)


def total(read: Callable, things: Iterable) -> float:
    """Leaves out those that go meanwhile."""
    found = 0
    with suppress(OSError):
        for each in things:
            with suppress(psutil.Error, OSError):
                found += read(each)
    return found


def family(nodes: list[dict], *roles: str) -> set[psutil.Process]:
    mains = {psutil.Process(node["pids"][0]) for node in nodes if node["role"] in roles}
    return mains.union(*(each.children(recursive=True) for each in mains))


def cpu_s(nodes: list[dict]) -> float:
    return total(lambda each: sum(each.cpu_times()[:4]), family(nodes, "broker", "host"))


def sizes(fleet: Fleet, nodes: list[dict]) -> list[float]:
    """The brokers' memory, the hosts', and the suppliers' files."""
    memory = [
        total(lambda each: each.memory_full_info().pss, family(nodes, role)) for role in ("broker", "host")
    ]
    files = chain(fleet.directory.glob("nodes/[st]-*/data/**/*"), fleet.directory.glob("vaults/**/*"))
    return [*memory, total(lambda file: file.lstat().st_blocks * 512, files)]


def database_bytes(file: Path) -> int:
    """Its files' sizes would count the write-ahead log, which hides the growth of a short run."""
    with closing(sqlite3.connect(file)) as database:
        query = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
        return database.execute(query).fetchone()[0]


def measure(kind: Kind, steps: int, most_s: float) -> list[float]:
    """Gives the COSTS of one run. Wrong rows, or a run that does not finish, end the soak."""
    with ExitStack() as stack:
        lab = Lab(stack.enter_context(scratch_folder()))
        server = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        threading.Thread(target=grant_licences, args=[server], daemon=True).start()
        port = str(server.getsockname()[1])
        fleet = Fleet(lab.folder, [file := write(lab, kind, steps, port)])
        stack.callback(lab.down)
        lab.up(2, 3, 2, kind.supplier.replace("PORT", port))
        client, submitted = stack.enter_context(Client(fleet.profile)), file
        submit = partial(fleet.convoy, "submit", "--profile", fleet.profile, "--wait", "--timeout", most_s)
        if kind.is_branch:
            submit(file)
            start = f'start_from = {{ run = "run", at = {steps // 2 * STEP_S} }}'
            submitted = lab.write("branch.toml", f'base = "run.toml"\nremove = ["save_at"]\n{start}')
        nodes, samples = fleet.nodes(), []
        began_s, used_s = time.monotonic(), cpu_s(nodes)
        with every(0.5, lambda: samples.append(sizes(fleet, nodes))):
            submit(submitted)
        times_s = [time.monotonic() - began_s, cpu_s(nodes) - used_s]
        peaks = list(map(max, zip(sizes(fleet, nodes), *samples, strict=True)))
        (run,) = client.status("last")
        is_plain = kind.build != "exchange" and "coupling" not in kind.scenario
        right = plain_loop(kind, steps) if is_plain else fleet.reference(file)
        rows = client.result(run).table().select(right.column_names).cast(right.schema)
        if difference := first_difference(rows, right):
            raise SystemExit(f"the rows are wrong: {difference}")
        warned = [each.steps for each in run.warnings.values()]
        if warned != ([steps // kind.warns_every] * 2 if kind.warns_every else []):
            raise SystemExit(f"the counts of warnings are wrong: {warned}")
        lab.down()
        stored = sum(map(database_bytes, fleet.directory.glob("nodes/*/data/logs.sqlite")))
        return times_s + [size / 1e6 for size in (*peaks, stored)]


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("kinds", nargs="*", metavar="KIND", help=", ".join(KINDS))
    parser.add_argument("--steps", type=int, default=180_000, help="of the shorter run")
    parser.add_argument("--most-s", type=float, default=1800, help="the time after which a run has hung")
    parser.add_argument("--rows-only", action="store_true", help="judge no cost")
    options = parser.parse_args()
    if unknown := set(options.kinds) - set(KINDS):
        parser.error(f"there is no kind {min(unknown)}")
    print(f"{machine()}; {options.steps:,} steps, and then {LONGER * options.steps:,}\n")
    print("| Kind |", " | ".join(COSTS), "| Outgrows the steps |\n|" + " --- |" * (len(COSTS) + 2))
    failed = []
    for name in options.kinds or KINDS:
        kind = KINDS[name]
        short, long = (measure(kind, options.steps * times, options.most_s) for times in (1, LONGER))
        costs = list(zip(COSTS, short, long, FLOORS, strict=True))
        grown = [cost for cost, one, ten, floor in costs if ten > SLACK * LONGER * max(one, floor)]
        print(f"| {name} |", *(f"{one:.1f}, {ten:.1f} |" for _, one, ten, _ in costs), "; ".join(grown), "|")
        failed += [name] * bool(grown and not options.rows_only)
    print("\nevery row is right")
    if failed:
        raise SystemExit(f"costs outgrow the steps of: {', '.join(failed)}")
