# Runs at commit 222231f.
"""`bench recovery`, with where each replay's time went: on a core, waiting for one, or asleep.

python journal/experiments/replay_trace.py heavy --no-scouts
"""

import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).parents[2]))
from bench import recovery
from convoy.fleet.fleet import Fleet

REPLAY_NICENESS = 5
replays = {}


def watch(nurseries, began_s):
    def workers():
        for name, pid in nurseries:
            with suppress(OSError):
                yield from (
                    (name, int(each)) for each in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
                )

    old = set(workers())
    while True:
        for name, pid in set(workers()) - old:
            with suppress(OSError, psutil.Error):
                if psutil.Process(pid).nice() == REPLAY_NICENESS:
                    times_s = [
                        int(each) / 1e9 for each in Path(f"/proc/{pid}/schedstat").read_text().split()[:2]
                    ]
                    now_s = time.monotonic() - began_s
                    replays[name, pid] = replays.get((name, pid), [now_s])[0], now_s, *times_s
        time.sleep(0.1)


def kill(fleet, *names, plain=Fleet.kill):
    nurseries = [(node.name, pid) for node in fleet.status(recovery.SUPPLIER) for pid in node.pids[1:3]]
    threading.Thread(target=watch, args=(nurseries, time.monotonic()), daemon=True).start()
    plain(fleet, *names)


Fleet.kill = kill
recovery.main()
for (name, _), (born_s, done_s, ran_s, waited_s) in replays.items():
    if done_s - born_s > 1:
        slept_s = done_s - born_s - ran_s - waited_s
        print(
            f"{name}: {born_s:.1f}-{done_s:.1f} s; ran {ran_s:.1f} waited {waited_s:.1f} slept {slept_s:.1f}"
        )
