# Runs at commit 572dd92, where it is bench/handover.py.
"""What stopping a broker costs its runs and their status, and how soon it has its share again.

python bench/handover.py [RUNS]
"""

import os
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable

from convoy.client.api import Client
from convoy.examples.write import make
from convoy.wire.messages.status import RunStatus
from support import convoy, machine, running

STEPS = 100_000


def watch(client: Client, batch: str, done: Callable[[list[RunStatus]], bool]) -> tuple[float, float]:
    """Polls until `done`. Gives the time taken, and the longest answer. No run may stall or go back."""
    start_s, longest_s, saved = time.monotonic(), 0.0, Counter[str]()
    while True:
        asked_s = time.monotonic()
        runs = client.status(batch)
        longest_s = max(longest_s, time.monotonic() - asked_s)
        for run in runs:
            if run.saved_step is None or run.saved_step + 1 < saved[run.id] or run.recoveries:
                raise SystemExit(f"unexpected: {run}")
            saved[run.id] = run.saved_step + 1
        if done(runs):
            return time.monotonic() - start_s, longest_s
        time.sleep(0.02)


def is_even(runs: list[RunStatus]) -> bool:
    counts = Counter(run.master for run in runs).values()
    return len(counts) == 3 and max(counts) - min(counts) < 2 + len(runs) // 30


def main(count: int) -> None:
    print(machine())
    with running(make("exact", count, STEPS)) as fleet, Client(fleet.directory / "profile.toml") as client:
        batch = client.submit(fleet.scenarios, scouts=False).batch
        watch(client, batch, lambda runs: all(run.saved_step and run.saved_step > 0 for run in runs))
        for name in ("broker-1", "broker-2", "broker-3"):
            for how in (signal.SIGTERM, signal.SIGKILL):
                time.sleep(4)
                os.kill(next(node["pids"][0] for node in fleet.nodes() if node["name"] == name), how)
                moved_s, answer_s = watch(
                    client, batch, lambda runs, name=name: name not in {r.master for r in runs}
                )
                time.sleep(1)
                convoy("fleet", "start", name, "--dir", fleet.directory)
                even_s, _ = watch(client, batch, is_even)
                print(
                    f"{how.name} {name}: its runs have new masters after {moved_s:.2f} s, the slowest status "
                    f"took {answer_s:.2f} s; masters are even {even_s:.1f} s after its start",
                    flush=True,
                )


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 60)
