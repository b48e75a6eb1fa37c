# Runs at cbbe42db and later, from here.
"""Runs `python -m bench lockstep` with these arguments, and profiles its fleet once the window has ended.

It prints frames a second, `perf`'s samples by role and library, and the Python calls of brokers' and agents'
main threads, weighted by CPU. Time in C counts for the Python function that runs next.
The fleet's processes import this file as `sitecustomize`.
"""

import os
import signal
import sys
import time
from collections import Counter
from pathlib import Path

SECONDS = 8


def sample_on_request(folder):
    stacks, last = Counter(), []

    def sample(_, frame):
        used_s, names = time.thread_time() - last[0], []
        while frame:
            names.append(frame.f_code.co_qualname)
            frame = frame.f_back
        stacks[";".join(reversed(names))] += used_s
        last[0] = time.thread_time()

    def toggle(*_):
        if last:
            signal.setitimer(signal.ITIMER_PROF, 0)
            Path(folder, str(os.getpid())).write_text("".join(f"{k} {v}\n" for k, v in stacks.items()))
        else:
            last.append(time.thread_time())
            signal.signal(signal.SIGPROF, sample)
            signal.setitimer(signal.ITIMER_PROF, 0.003, 0.003)

    signal.signal(signal.SIGUSR2, toggle)


def by_library(roles, folder):
    cores, data = ",".join(map(str, os.sched_getaffinity(0))), f"{folder}/perf.data"
    shell(f"perf record -q -e cpu-clock -F 499 -C {cores} -o {data} sleep 3")
    samples = {}
    for pid, symbol, library in re.findall(
        r"(\d+) +\w+ (.*) \((.*)\)", shell(f"perf script -i {data} -F pid,ip,sym,dso")
    ):
        libraries, symbols = samples.setdefault(roles.get(int(pid), "others"), (Counter(), Counter()))
        libraries[Path(library).name.partition(".")[0].strip("[")] += 1
        symbols[symbol[:22]] += 1
    for role, counts in samples.items():
        total = counts[0].total()
        shares = (", ".join(f"{k} {100 * v / total:.0f}" for k, v in each.most_common(7)) for each in counts)
        print(f"{role} {total / 499 / 3:.1f} cores:", "; ".join(shares))


def segments(roles):
    found = Counter()
    sockets = shell("ss -tipH")
    for pid, out, into in re.findall(r"pid=(\d+).*\n.*data_segs_out:(\d+) data_segs_in:(\d+)", sockets):
        if roles.get(int(pid)) == "agents":
            found.update({"from hosts": int(out), "to hosts": int(into)})
    return found


def show_calls(title, files):
    tree = Counter()
    for line in (line for file in files for line in file.read_text().splitlines()):
        stack, used_s = line.rsplit(" ", 1)
        names = stack.split("Runner.run")[-1].split(";")
        for depth in range(1, len(names) + 1):
            tree[tuple(names[:depth])] += float(used_s)

    def below(path):
        calls = [k for k, v in tree.most_common() if k[:-1] == path and v > 0.025 * tree["",]]
        shown = " ".join(f"{k[-1].split('.')[-1]} {100 * tree[k] / tree['',]:.0f}{below(k)}" for k in calls)
        return shown and f"({shown})"

    print(f"{title} {tree['',] / SECONDS:.2f} cores", below(("",)))


def profile(fleet, folder):
    roles = lockstep.roles(fleet)
    by_library(roles, folder)
    mains = {node["pids"][0]: node["role"] for node in fleet.nodes() if node["pids"]}
    before = segments(roles)
    for rest_s in SECONDS, 1:
        for pid in mains.keys() & roles.keys():
            os.kill(pid, signal.SIGUSR2)
        time.sleep(rest_s)
    print("frames a second:", {k: v // (SECONDS + 1) for k, v in (segments(roles) - before).items()})
    for role in "broker", "host":
        files = [file for pid in mains if mains[pid] == role and (file := Path(folder, str(pid))).exists()]
        show_calls(f"all {role}s", files)
    busiest = max(files, key=lambda file: sum(float(x.split()[-1]) for x in file.read_text().splitlines()))
    show_calls("the busiest host", [busiest])


if __name__ == "sitecustomize" and "--config" in sys.orig_argv:
    sample_on_request(Path(__file__).parent)
elif __name__ == "__main__":
    import re
    import tempfile
    from subprocess import getoutput as shell

    sys.path.insert(0, ".")
    from bench import lockstep

    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "sitecustomize.py").symlink_to(Path(__file__).absolute())
        os.environ["PYTHONPATH"] = scratch
        floor_us = lockstep.floor_us  # which is called between the window and the cancellation
        lockstep.floor_us = lambda fleet: (print(), profile(fleet, scratch), floor_us(fleet))[-1]
        lockstep.main()
