"""The judge's rules for archives, pauses, a second company's runs, second computations and keys."""

import hashlib
import math
from collections import defaultdict

import numpy as np

ENDED = {"finished", "failed", "cancelled"}
SETTLE_S = 10.0  # the documents allow 3 s to notice a lost supplier; `convoy fleet chaos` allows 10


def batch_of(run):
    return run.split("-")[0]


def archives(judge):
    moved, going = {}, defaultdict(float)  # by batch: first shown archived, last shown under way
    for event in sorted(judge.ops["batches"], key=lambda e: e["t1"]):
        for batch in event.get("archived", ()):
            moved.setdefault(batch, event["t1"])
    for run, seen in judge.seen.items():
        times = [s[0] for s in seen if s[2] in ("queued", "running")]
        going[batch_of(run)] = max([going[batch_of(run)], *times])
    judge.counts["batches archived"] = len(moved)
    for op, key in ("rows", "run"), ("report", "run"), ("delete", "target"), ("rerun", "target"):
        judge.counts[f"{op} of archived batches"] = sum(
            e["outcome"] == "ok" and moved.get(batch_of(e[key]), math.inf) < e["t0"] for e in judge.ops[op]
        )
    for fault in judge.faults:
        for batch, t in moved.items() if fault["kind"].endswith("archives down") else ():
            if fault["held"] < going[batch] and t < fault["lifted"]:
                judge.broke("a batch moves only to every archive", t, batch)
    for event in judge.ops["archives"]:
        left = {run[0] for final in judge.ops["final list"][:1] for run in final.get("runs", ())}
        for run in sorted(left - set(event["sound"])):
            judge.broke("ended runs are archived", event["t0"], run)
        for run in sorted({*event["sound"], *event["damaged"]} & judge.seen.keys() - left):
            if batch_of(run) not in set(map(batch_of, left)):  # a run's bytes go with its batch's
                judge.broke("deleting reaches the archives", event["t0"], run)


def pauses(judge):
    """10 s into a pause, and after the last fault, its runs are queued, save nothing and have no copy."""
    for pause in judge.ops["pause"]:
        if pause["outcome"] != "ok":
            continue
        batch, began = pause["target"], pause["t1"]
        until = min(e["t0"] for e in judge.ops["resume"] if e["t0"] > began and e["target"] == batch)
        faults = [f for f in judge.faults if f["effect"] != "harmless" and f["began"] < until]

        def calm(*needs, began=began, faults=faults):
            ends = [f["ended"] for f in faults if any(n.startswith(needs) for n in f["nodes"])]
            return max([began, *ends]) + SETTLE_S

        since = calm("broker-")
        for run in (run for run in judge.seen if batch_of(run) == batch):
            held = [s for s in judge.seen[run] if since < s[0] and s[1] < until and s[2] not in ENDED]
            judge.counts["runs paused under way"] += any(
                began < s[0] < until and s[2] == "queued" and s[3] > 0 for s in judge.seen[run]
            )
            judge.counts["statuses that had to be paused"] += len(held)
            if wrong := [s for s in held if s[2:4] != ("queued", held[0][3])]:
                judge.broke("a pause holds its runs", wrong[0][0], f"{run} is {wrong[0][2:5]}")
        for copy in _copies(judge):
            if batch_of(copy["run"]) == batch:
                since = max(copy["started"], calm("broker-", copy["host"]))
                if since < min(copy["ended"], until):
                    judge.broke("a pause frees hosts", since, f"{copy}")


def competitor(judge):
    """The second company's runs end rightly. Those whose model does not repeat itself never finish."""
    for event in judge.ops["their submit"]:
        if event["outcome"] == "refused":
            judge.broke("sound batches are accepted", event["t0"], event["text"])
    for run, seen in judge.theirs.items():
        t0, _, state, _, _, _, error, *_ = seen[-1]
        if "fickle" in judge.names[run]:
            judge.counts[f"runs that do not repeat, {state}"] += 1
            if state == "finished":
                judge.broke("a model that does not repeat never finishes", t0, run)
        elif state == "failed" and judge.scenario(run)["state"] != state:
            judge.broke("no fault fails a run", t0, f"{run}: {error}")
    for event in judge.ops["their rows"]:
        if event["outcome"] == "ok":
            judge.counts["results of the second company"] += 1
            judge.counts["rows"] += event["count"]
            right = np.load(judge.folder / "v0" / f"{event['base']}.npy")
            if event["sha"] != hashlib.sha256(right.tobytes()).hexdigest():
                judge.broke("rows are exact", event["t0"], event["run"])


def repeats(judge):
    """A run finishes only once a copy that shares no snapshot with the first has taken all its steps."""
    for run, seen in judge.seen.items():
        finished = [s for s in seen if s[2] == "finished" and s[3] is not None]
        if early := [s for s in finished if s[8].get("repeated_step", -1) < s[3]]:
            judge.broke("every step is computed twice", early[0][0], f"{run} at {early[0][3]}: {early[0][8]}")


def keys(judge):
    for event, last in zip(judge.ops["keys"], judge.ops["rotation"][-1:], strict=False):
        if set(event["intermediates"].values()) != {last["number"]}:
            judge.broke("every broker gets the new intermediate", event["t0"], f"{last}: {event}")


def _copies(judge):
    return [copy for event in judge.ops["audit"] for copy in event["copies"]]


RULES = archives, pauses, competitor, repeats, keys
