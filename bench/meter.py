"""Records where a machine's time goes, for `python -m bench timetable`. Start one on each machine.

python -m bench meter FILE &

Every few seconds it adds a line of JSON with running totals: the kernel's for each core, the network and the
disks, and the CPU of each broker or host on this machine. It goes on until it is stopped.
"""

import json
import os
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import psutil

from bench.support import arguments

_TICK_S = 1 / os.sysconf("SC_CLK_TCK")


def processes() -> dict[int, tuple[int, str, float]]:
    """Each one's parent, name and CPU, with that of its children that have ended."""
    found = {}
    for pid in psutil.pids():
        with suppress(OSError):
            name, _, rest = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
            fields = rest.split()
            found[pid] = int(fields[1]), name, sum(map(int, fields[11:15])) * _TICK_S
    return found


def node(pid: int, table: dict[int, tuple[int, str, float]], children: dict[int, list[int]]) -> dict | None:
    """None unless this is the main process of a broker or a host."""
    process = psutil.Process(pid)
    words = process.cmdline()
    if "--config" not in words or not {"broker", "host"} & set(words):
        return None
    below_s, count, family = 0.0, 0, list(children[pid])
    while family:
        child = family.pop()
        below_s, count = below_s + table[child][2], count + 1
        family += children[child]
    own = process.cpu_times()
    running_ns, queued_ns, _ = map(int, Path(f"/proc/{pid}/schedstat").read_text().split())
    return {
        "name": Path(words[words.index("--config") + 1]).parent.name,
        "role": "broker" if "broker" in words else "host",
        "cores": process.cpu_affinity(),
        "own_s": own.user + own.system,
        "below_s": below_s + own.children_user + own.children_system,
        "loop_s": running_ns / 1e9,  # its event loop on a core
        "queued_s": queued_ns / 1e9,  # and waiting for one
        "processes": count,
        "rss": process.memory_info().rss,
    }


def reading() -> dict:
    table, children, nodes, others = processes(), defaultdict(list), [], Counter()
    for pid, (parent, _, _) in table.items():
        children[parent].append(pid)
    family = [*children[0]]
    while family:
        pid = family.pop()
        with suppress(psutil.Error, OSError):
            if table[pid][1].startswith("python") and (found := node(pid, table, children)):
                nodes.append(found)
                continue
        others[table[pid][1]] += table[pid][2]
        family += children[pid]
    network, disks = psutil.net_io_counters(pernic=True), psutil.disk_io_counters()
    return {
        "at": time.time(),
        "cores": [each._asdict() for each in psutil.cpu_times(percpu=True)],
        "sent": {name: (each.bytes_sent, each.packets_sent) for name, each in network.items()},
        "disk": disks and (disks.write_bytes, disks.busy_time / 1000),
        "memory": psutil.virtual_memory().percent,
        "nodes": nodes,
        "others": dict(others.most_common(6)),
    }


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--gap-s", type=float, default=5)
    options = parser.parse_args()
    with options.file.open("a", buffering=1) as file:
        while True:
            print(json.dumps(reading()), file=file)
            time.sleep(options.gap_s)
