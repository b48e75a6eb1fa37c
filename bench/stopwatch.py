"""Times `convoy` commands from start to exit, and the same API calls on an open client."""

import os
import statistics
import subprocess
import sys
import time

from convoy import Client

# A child's peak memory starts from that of the process that forked it, so a small one does that.
TIMER = (
    "import os, sys, time; began = time.monotonic();"
    "pid = os.posix_spawn(sys.executable, [sys.executable, '-m', 'convoy', *sys.argv[1:]], os.environ);"
    "_, status, usage = os.wait4(pid, 0); print(status, time.monotonic() - began, usage.ru_maxrss / 1024)"
)
GAP_S = 0.2  # so that one question does not find the brokers still awake from the last


class Stopwatch:
    """Commands run in `folder`, which also takes their bytecode: an installed package has that."""

    def __init__(self, profile, folder, most_repeats):
        self.most_repeats = most_repeats
        self.folder = folder
        self.client = Client(profile)
        self._environment = os.environ | {"CONVOY_PROFILE": str(profile)}
        self._environment.pop("PYTHONDONTWRITEBYTECODE", None)
        self._environment["PYTHONPYCACHEPREFIX"] = str(folder / "bytecode")
        self.command("status")

    def command(self, *words):
        """Its seconds and its peak megabytes."""
        time.sleep(GAP_S)
        command = [sys.executable, "-c", TIMER, *map(str, words)]
        done = subprocess.run(command, env=self._environment, cwd=self.folder, capture_output=True, text=True)
        status, seconds, peak_mb = map(float, done.stdout.splitlines()[-1].split())
        if status:
            raise SystemExit(f"{words[0]}: {done.stderr}")
        return seconds, peak_mb

    def time(self, label, words, call=None, repeats=3):
        """Prints the command's median and worst seconds and its peak memory, then the call's median."""
        repeats = min(repeats, self.most_repeats)
        seconds, peak_mb = zip(*(self.command(*words) for _ in range(repeats)), strict=True)
        line = f"{label:22} {statistics.median(seconds):.2f} {max(seconds):.2f} {max(peak_mb):.0f} MB"
        print(line + (f" | {median_s(call, min(repeats, 5)):.3f}" if call else ""), flush=True)

    def statuses(self, batch):
        client = self.client
        self.time("status", ["status"], lambda: client.status(brief=True), repeats=15)
        self.time("status last", ["status", "last"], lambda: client.status("last", brief=True), repeats=7)
        self.time("status --json", ["status", "--json"], client.status, repeats=7)
        self.time("status RUN", ["status", f"{batch}-1"], lambda: client.run(f"{batch}-1"), repeats=7)


def median_s(call, repeats):
    seconds = []
    for _ in range(repeats):
        time.sleep(GAP_S)
        began_s = time.monotonic()
        call()
        seconds.append(time.monotonic() - began_s)
    return statistics.median(seconds)
