"""Judges a record against the promises. It imports nothing of Convoy.

python -m rig.judge FOLDER...     judges kept records again
"""

import bisect
import hashlib
import itertools
import json
import math
import re
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from rig import excuses, oracle
from rig.more_rules import ENDED, RULES, SETTLE_S, batch_of

WAITS = re.compile("It waits (until|for) earlier runs|has paused its batch")  # a run that has no log yet


def replayed_step(sighting):
    """How far the second copy has come for which the run says that it waits."""
    found = re.search(r"is at step ([\d,]+)", sighting[8].get("second copy", ""))
    return int(found[1].replace(",", "")) if found else -1


class Floor:
    """The highest value among those that had arrived by a given time."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self.times, self.highest = (
            [t for t, _ in pairs],
            np.maximum.accumulate([v for _, v in pairs]).tolist() if pairs else [],
        )

    def at(self, t):
        index = bisect.bisect_left(self.times, t)
        return self.highest[index - 1] if index else -1


class Judge:
    def __init__(self, folder):
        self.folder, self.ops = folder, defaultdict(list)
        for line in (folder / "record.jsonl").open():
            event = json.loads(line)
            self.ops[event["op"]].append(event)
        self.facts, self.faults = self.ops["facts"][0], self.ops["fault"]
        self.zero, self.plan = self.facts["t0"], self.facts["plan"]
        self.violations, self.counts, self.times = [], Counter(), defaultdict(list)
        self.seen = defaultdict(
            list
        )  # run: (t0, t1, state, saved, waiting_for, master, error, event, other fields), by t1
        self.names, self.placed = {}, defaultdict(list)
        self.theirs = defaultdict(list)  # as `seen`, for the runs of a second company
        for op in ("status", "list", "cancel", "final list", "their status"):
            seen = self.theirs if op == "their status" else self.seen
            for event in self.ops[op]:
                for run, name, *rest, more in event.get("runs", ()):
                    seen[run].append((event["t0"], event["t1"], *rest, event, more))
                    self.names[run] = name
        for sightings in self.seen.values():
            sightings.sort(key=lambda s: s[1])
        self.floors = {
            run: Floor([(s[1], s[3]) for s in seen if s[3] is not None]) for run, seen in self.seen.items()
        }
        self.served = {
            run: Floor([(s[1], s[8].get("confirmed_step", s[3])) for s in seen if s[3] is not None])
            for run, seen in self.seen.items()
        }
        self.admitted = Counter()  # what breaks a promise of the design, though a document admits it
        self.acks = [e for op in ("submit", "rerun") for e in self.ops[op] if e["outcome"] == "ok"]

    def broke(self, rule, t, text):
        self.violations.append({"rule": rule, "at": round(t - self.zero, 2), "text": text})

    def scenario(self, run):
        return self.facts["scenarios"][self.names[run].split("~")[-1]]

    def may_lack_second_copy(self, run):
        """Whether one of its models may have only one instance, so that its rows are saved late."""
        suppliers = {model.split("/")[0] for model in self.scenario(run)["units"].values()}
        return not suppliers.isdisjoint(self.facts.get("one instance", ()))

    def has_gone_on(self, run, before, after):
        """Between two of its sightings. With all rows saved, a second copy may still have steps to repeat."""

        def has_risen(key):
            return after[8].get(key, -1) > before[8].get(key, -1)

        return (
            after[3] != before[3]
            or (after[3] == self.scenario(run)["last"] and has_risen("repeated_step"))
            or (self.may_lack_second_copy(run) and has_risen("computed_step"))
        )

    def tried(self, op, run, before):
        """Whether a request that may have had an effect on this run or batch had begun."""
        return any(
            e["t0"] < before
            and e["outcome"] != "refused"
            and (e["target"] in (run, batch_of(run)) or batch_of(e["target"]) == run)
            for e in self.ops[op]
        )

    def no_room(self, event):
        """A batch may be refused while a disk is full."""
        return "disk" in event["text"] and any(
            "full" in f["kind"] and f["began"] < event["t1"] and event["t0"] < f["ended"] + SETTLE_S
            for f in self.faults
        )

    def statuses(self):
        for run, seen in self.seen.items():
            right, end = self.scenario(run), next((s for s in seen if s[2] in ENDED), None)
            steps = right["last"]
            for t0, _t1, state, saved, waiting, _, _error, event, more in seen:
                self.counts["run statuses"] += 1
                said = f"{run} {state} at {saved} via {event['via']}"
                if saved is None:
                    self.counts["null statuses"] += 1
                    if state != "stalled" or not waiting:
                        self.broke("null only when stalled", t0, f"{said}, waiting for {waiting}")
                    continue
                if saved < self.floors[run].at(t0):
                    self.broke("saved_step never falls", t0, f"{said}, after {self.floors[run].at(t0)}")
                served = more.get("confirmed_step", saved)
                if (
                    not -1 <= served <= steps
                    or not served <= saved <= steps
                    or (state == "stalled" and not waiting)
                ):
                    self.broke("statuses make sense", t0, said)
                if state == "finished" and (
                    saved,
                    more["steps"],
                    "stopped_by" in more,
                    served,
                    right["state"],
                ) != (steps, steps, right["stopped"], steps, state):
                    self.broke(
                        "runs end where the plain loop does",
                        t0,
                        f"{said}, {more}, and not {right['state']} at {steps}",
                    )
                if served < self.served[run].at(t0):
                    self.broke(
                        "served rows stay served",
                        t0,
                        f"{said}, confirmed to {served}, after {self.served[run].at(t0)}",
                    )
                self.counts["statuses with rows withheld"] += served < saved
                if "confirmed_step" in more:
                    self.broke("no saved row is withheld", t0, said)
                if end and (state in ENDED or t0 > end[1]) and (state, saved) != end[2:4]:
                    self.broke("ends are final", t0, f"{said}, after {end[2:4]}")
                if (
                    event["op"] == "cancel"
                    and state not in ENDED | {"stalled"}
                    and "is confirming" not in more
                ):
                    self.broke("cancel ends or shows stalled", t0, said)
            if end:
                self.counts[f"runs {end[2]}"] += 1
                self.counts["runs that ended early"] += end[2] == "finished" and right["stopped"]
                if end[2] == "failed" and right["state"] != "failed":
                    self.broke("no fault fails a run", end[0], f"{run} ({self.names[run]}): {end[6]}")
                elif end[2] == "failed" and (
                    end[3] != steps
                    or f'"{right["unit"]}"' not in end[6]
                    or f"step {steps + 1}." not in end[6]
                ):
                    self.broke(
                        "runs end where the plain loop does",
                        end[0],
                        f"{run} failed at {end[3]}, and not {steps}: {end[6]}",
                    )
                if end[2] == "cancelled" and not self.tried("cancel", run, end[1]):
                    self.broke("cancelled only when asked", end[0], run)

    def cancellations(self):
        for event in self.ops["cancel"]:
            for run, _, state, *_ in event.get("runs", ()):
                self.counts["runs whose cancellation was granted"] += 1
                going = [s for s in self.seen[run] if s[0] > event["t1"] and s[2] in ("running", "queued")]
                if any(
                    "is confirming" in s[-1] for s in self.seen[run]
                ):  # it first computes its drafts again
                    if any(s[2] == "finished" for s in self.seen[run]):
                        self.broke("cancellations hold", event["t1"], f"{run} has finished")
                elif going and (
                    state != "stalled" or going[-1][0] - going[0][1] > 2
                ):  # a stalled one ends once its brokers are back
                    self.broke(
                        "cancellations hold",
                        going[0][0],
                        f"{run} is {going[0][2]} via {going[0][7]['via']}, "
                        f"{going[-1][0] - event['t1']:.2f} s after",
                    )

    def misstated(self, event, has_all_rows):
        """Why a manifest's state cannot be true, if it cannot."""
        state, seen = event["state"], self.seen[event["run"]]
        end = next((s for s in seen if s[2] in ENDED), None)
        if (state == "finished" and not has_all_rows) or (state != "finished" and not event["partial"]):
            return "it passed for a whole result"
        if event["given"] in ENDED - {state} or state not in ENDED | {"queued", "running", "stalled"}:
            return f"its status said {event['given']}"
        if end and (state in ENDED or end[1] < event["t0"]) and (state, event["error"]) != (end[2], end[6]):
            return f"it ended {end[2]}, with the error {end[6]}"
        if state in ENDED and any(
            s[0] > event["t1"] and s[2] not in ENDED and s[3] is not None for s in seen
        ):
            return "it went on afterwards"
        return None

    def sites(self):
        """While one site of three is lost, and nothing else, batches are accepted and runs save again
        within 10 s."""
        for event in self.ops["submit"]:
            if event["who"] == "survivor" and event["outcome"] != "ok":
                self.broke("a lost site stops nothing", event["t0"], event["text"])
        self.counts["results read without a site"] = sum(
            e["who"] == "survivor" and e["outcome"] == "ok" for e in self.ops["final rows"]
        )
        for fault in self.faults:
            if (
                not (self.plan["solo"] and fault["kind"].startswith("site"))
                or fault["lifted"] - fault["held"] < SETTLE_S
            ):
                continue
            for run, seen in self.seen.items():
                before = [s for s in seen if s[1] < fault["began"]]
                if not before or before[-1][2] != "running" or self.tried("cancel", run, fault["lifted"]):
                    continue
                # The first answer may show what was saved before the loss, so only a rise beyond it counts.
                after = [s for s in seen if s[0] > fault["held"] and s[3] is not None]
                again = next(
                    (s[1] for s in after if s[2] in ENDED or self.has_gone_on(run, after[0], s)), math.inf
                )
                self.times["(site lost until saving again)"].append(again - fault["held"])
                if again - fault["held"] > SETTLE_S:
                    self.broke(
                        "a lost site stops nothing",
                        fault["held"],
                        f"{run} saved again after {again - fault['held']:.1f} s",
                    )

    def rows(self):
        builds, digests, cache = {}, {}, {}
        for event in self.ops["rows"] + self.ops["final rows"]:
            run, t0, outcome = event["run"], event["t0"], event["outcome"]
            steps, planned, stopped = (
                self.facts["scenarios"][event["base"]][key] for key in ("last", "steps", "stopped")
            )
            if outcome != "ok":
                unfinished = not event["partial"] and "--partial" in event["text"]
                gone = self.tried("delete", run, event["t1"])
                if unfinished and any(s[2] == "finished" and s[1] < t0 for s in self.seen[run]):
                    self.broke("ends are final", t0, f"{run}: {event['text']}")
                if not (unfinished or gone) and (outcome != "unavailable" or event["op"] == "final rows"):
                    self.broke(
                        "saved rows can be read", t0, f"{run} via {event['via']}: {outcome}: {event['text']}"
                    )
                continue
            count, version = event["count"], 0
            self.counts["results"] += 1
            self.counts["rows"] += count
            if event["builds"]:
                version = self.facts["versions"].get(event["builds"][0])
                if version is None or len(event["builds"]) > 1 or builds.setdefault(run, version) != version:
                    self.broke("a run keeps its models", t0, f"{run}: {event['builds']}")
                    continue
            if (key := (version, event["base"], count)) not in cache:
                right = np.load(self.folder / f"v{version}" / f"{event['base']}.npy", mmap_mode="r")[:count]
                cache[key] = hashlib.sha256(right.tobytes()).hexdigest()
            if event["sha"] != cache[key] or not event["columns"] or not event["times"]:
                self.broke("rows are exact", t0, f"{run} ({event['base']}), {count} rows via {event['via']}")
            least = 1 + max(self.served[run].at(t0), -1 if event["upto"] is None else event["upto"])
            if count < least or (not event["partial"] and count != steps + 1):
                self.broke("results hold the saved rows", t0, f"{run}: {count} rows after {least} were shown")
            whole = count == planned + 1 or (count == steps + 1 and bool(event["stopped_by"]))
            if wrong := self.misstated(event, whole):
                self.broke(
                    "an unfinished run's manifest says so",
                    t0,
                    f"{run}, {event['state']} with {count} rows: {wrong}",
                )
            self.counts["results with every row of an unfinished run"] += (
                whole and event["state"] != "finished"
            )
            whole &= event["state"] == "finished"
            if event["state"] == "finished" and bool(event["stopped_by"]) != stopped:
                self.broke("manifests are right", t0, f"{run}: stopped by {event['stopped_by']}")
            if (
                event["manifest"][:2] != [count, not whole]
                or digests.setdefault(key, event["manifest"][2]) != event["manifest"][2]
            ):
                self.broke("manifests are right", t0, f"{run}: {event['manifest']}")
            later = [
                s for s in self.seen[run] if s[0] > event["t1"] and s[3] is not None and s[3] + 1 < count
            ]
            if later:
                self.broke(
                    "saved_step never falls",
                    later[0][0],
                    f"{run} at {later[0][3]} after {count} rows were read",
                )
        self.counts["runs on the second FMU version"] = sum(builds.values())
        for event in self.acks:
            if (
                event["op"] == "rerun"
                and not event["current"]
                and {event["target"], (new := event["ids"][0][0])} <= builds.keys()
            ):
                self.counts["reruns compared"] += 1
                if builds[new] != builds[event["target"]]:
                    self.broke("rerun pins its models", event["t0"], f"{new} from {event['target']}")

    def reports(self):
        """Verdicts, checks and figures against those of FMPy's rows."""
        said = {}
        for event in self.ops["report"]:
            run, right, t0 = event["run"], self.facts["scenarios"][event["base"]], event["t0"]
            if event["outcome"] != "ok":
                if not self.tried("delete", run, event["t1"]) and (
                    event["outcome"] != "unavailable" or event["who"] == "closer"
                ):
                    self.broke(
                        "saved rows can be judged",
                        t0,
                        f"{run} via {event['via']}: {event['outcome']}: {event['text']}",
                    )
                continue
            rules = right["other rules"] if event["other"] else right
            if (event["state"] == "stalled" and not event["checks"]) or (
                "deleted" in (event["reason"] or "") and self.tried("delete", run, event["t1"])
            ):
                if event["passed"]:
                    self.broke("verdicts are right", t0, f"{run} passed with no rows")
                continue
            self.counts["reports"] += 1
            rows, wrong = (
                np.load(self.folder / "v0" / f"{event['base']}.npy", mmap_mode="r")[: event["upto"] + 1],
                [],
            )
            whole, outcomes = event["state"] == "finished", []
            for name, rule in rules["checks"].items():
                first, furthest = oracle.check(rule, rows, right["columns"])
                outcomes.append(
                    False if first is not None else True if whole and furthest is not None else None
                )
                passed, worst, worst_step, first_step = event["checks"].get(name, ["missing"] * 4)
                if (
                    (passed, first_step) != (outcomes[-1], first)
                    or (worst is None) != (furthest is None)
                    or (
                        worst is not None
                        and (
                            oracle.excess(rule, worst) != furthest
                            or oracle.span({**rule, "from": worst_step / 100}, rows, right["columns"])[1][0]
                            != worst
                        )
                    )
                ):
                    wrong.append(
                        f"{name} {rule}: {event['checks'].get(name)}, and not {outcomes[-1]} from "
                        f"{first}, {furthest} out"
                    )
            for name, rule in rules["figures"].items():
                (value, slack), got = (
                    oracle.figure(rule, rows, right["columns"]),
                    event["figures"].get(name, "missing"),
                )
                if (
                    got == "missing"
                    or (got is None) != (value is None)
                    or (got is not None and abs(got - value) > slack)
                ):
                    wrong.append(f"{name} {rule}: {got}, and not {value}")
            self.counts["checks and figures"] += len(rules["checks"]) + len(rules["figures"])
            verdict = (
                "broke a limit"
                if False in outcomes
                else "did not finish"
                if not whole
                else "not judged"
                if None in outcomes
                else "passed"
            )
            self.counts[f"verdicts {verdict}"] += 1
            if (event["verdict"], event["passed"]) != (verdict, verdict == "passed"):
                wrong.append(f"{event['verdict']} ({event['reason']}), and not {verdict}")
            if (
                said.setdefault((event["base"], event["other"], event["upto"]), event["figures"])
                != event["figures"]
            ):
                wrong.append("its figures have other bits than an earlier answer's")
            if wrong:
                self.broke(
                    "verdicts are right",
                    t0,
                    f"{run} ({event['base']}) to {event['upto']} via {event['via']}: {wrong[-1]}; {wrong[0]}",
                )

    def people(self):
        """`last`, a colleague, a second customer, and requests that were overtaken."""

        def person(who):
            return "colleague" if who.startswith("colleague") else "main"

        begun, owner = {}, {}
        for event in sorted(self.ops["submit"], key=lambda e: e["t0"]):
            begun.setdefault(event["tag"], event["t0"])
        for event in self.acks:
            owner[event["batch"]] = person(event["who"])
        shown = {}
        for run, seen in self.seen.items():
            shown[batch_of(run)] = min(shown.get(batch_of(run), math.inf), seen[0][1])
            for s in seen:
                if batch_of(run) in owner and (s[8].get("submitted_by") == "colleague") != (
                    owner[batch_of(run)] == "colleague"
                ):
                    self.broke("statuses name the submitter", s[0], f"{run}: {s[8]}")
                if self.names[run].startswith("rival"):
                    self.broke("customers are kept apart", s[0], f"{run} is the rival's")
        for event in self.ops["last"]:
            if event["outcome"] == "ok":
                self.counts["answers for last"] += 1
                newer = [
                    e["batch"]
                    for e in self.acks
                    if person(e["who"]) == person(event["who"])
                    and e["t1"] < event["t0"]
                    and begun.get(e.get("tag"), e["t0"]) > shown.get(event["batch"], math.inf)
                    and not self.tried("delete", e["batch"], event["t1"])
                ]
                if newer or owner.get(event["batch"], person(event["who"])) != person(event["who"]):
                    self.broke(
                        "last is the asker's newest",
                        event["t0"],
                        f"{event['who']} via {event['via']} got {event['batch']}; newer: {newer}",
                    )
        for event in self.ops["trespass"]:
            self.counts["requests for what is another's"] += 1
            if event["outcome"] == "ok" and not (
                event["who"].startswith("colleague") and self.tried("delete", event["target"], event["t1"])
            ):
                self.broke(
                    "customers are kept apart",
                    event["t0"],
                    f"{event['who']} {event['what']}: {event['said']}",
                )
        for event in self.ops["rival"]:
            if (
                event["outcome"] == "refused"
                or event.get("batch") in shown
                or any(not name.startswith("rival") for name in event.get("names", ()))
                or set(event.get("companies", ())) - {"rival"}
                or set(event.get("suppliers", ())) - set(self.facts["open suppliers"])
            ):
                self.broke("customers are kept apart", event["t0"], f"{event}")
        final = {run[0]: run for event in self.ops["final list"][:1] for run in event.get("runs", ())}
        for event in self.ops["overtaking"]:
            what, target = event["what"], event["target"]
            if event["outcome"] != "refused" or not final:
                continue
            if what == "submit":
                happened = any(name.startswith(f"{target}~") for name in self.names.values())
            elif (
                sum(
                    e["outcome"] != "refused" and e["target"] in (target, batch_of(target))
                    for op in {what, "delete"}
                    for e in self.ops[op]
                )
                == 1
            ):
                happened = target not in final or (what == "cancel" and final[target][2] == "cancelled")
            else:
                continue
            self.counts["late requests that were overtaken"] += 1
            if happened:
                self.broke("an overtaken request has no effect", event["t0"], f"{what} {target}")

    def models(self):
        """What the odd models wrote down themselves."""
        for event in self.ops["models"]:
            self.counts["instances that watched their inputs"] += len(event["stamps"])
            for line in event["stale"][:20]:
                self.broke("no unit gets a wrong input", float(line.split()[0]), line)
            for t, *hosts in map(str.split, event["seats"]):
                self.counts["seats taken"] += 1
                t = float(t)
                silent = {
                    n
                    for f in self.faults
                    if f["effect"] in ("out", "partial", "worker") and f["began"] < t < f["ended"] + 3
                    for n in f["nodes"]
                }
                if sum(host not in silent for host in hosts) > self.facts["seats"]:
                    self.broke("seats are kept", t, f"{hosts}, with {sorted(silent)} in trouble")
                elif len(hosts) > self.facts["seats"]:
                    self.admitted["a host in trouble keeps instances over the seats"] += 1

    def starts(self):
        """Each run of a large batch starts once, unless it is paused or cancelled first."""
        noted = defaultdict(list)
        for event in self.ops["models"]:
            for t, number in map(str.split, event.get("starts", ())):
                noted[int(number)].append(float(t))
        copies = defaultdict(list)
        for copy in (copy for event in self.ops["audit"] for copy in event["copies"]):
            copies[copy["run"]] += [copy] * ("marked" in copy["models"])
        details = {run: each for e in self.ops["status"] for run, each in e.get("details", {}).items()}
        faults = [
            f
            for f in self.faults
            if f["effect"] != "harmless" and any(n.startswith("osprey") for n in f["nodes"])
        ]
        for run, seen in self.seen.items():
            ends = [s for s in seen if s[2] in ENDED]
            if len({(s[8].get("started_at"), s[8].get("ended_at")) for s in ends}) > 1:
                self.broke(
                    "a run starts and ends once", ends[0][0], f"{run}: {ends[0][8]}, then {ends[-1][8]}"
                )
            if not self.plan.get("large_batches"):
                continue
            tag, index, _ = self.names[run].split("~")
            starts = noted[10_000 * int(tag[1:]) + int(index)]
            waits = [
                s for s in seen if s[2] == "queued" and s[5] is None and WAITS.search(str(s[8].get("notes")))
            ]
            self.counts["runs that waited without a log"] += bool(waits)
            self.counts["such runs that finished"] += bool(waits and ends and ends[0][2] == "finished")
            moves = details.get(run, {}).get("moved", []).count("marked")
            most = excuses.most_starts(starts, copies[run], excuses.pauses_of(self.ops, run), faults, moves)
            if ends and (
                any(t > ends[0][1] + 2 * SETTLE_S for t in starts)
                or (ends[0][2] == "finished" and not starts)
                or len(starts) > most
            ):
                self.broke(
                    "a run starts and ends once",
                    ends[0][0],
                    f"{run} started at {[round(t - self.zero, 1) for t in starts]}",
                )
            if waits and starts and min(starts) < waits[-1][0]:
                self.broke("a run starts and ends once", waits[-1][0], f"{run} waits again: {waits[-1][8]}")
            for pause in self.ops["pause"]:
                until = min(e["t0"] for e in self.ops["resume"] if e["t0"] > pause["t0"])
                if (pause["outcome"], pause["target"]) == ("ok", batch_of(run)) and any(
                    pause["t1"] < s[0] and s[1] < until for s in waits
                ):
                    self.counts["waiting runs that were paused"] += 1
                    if starts and min(starts) < until:
                        self.broke("a paused batch starts no run", min(starts), run)

    def others_go_on(self):
        """10 s after the last change, with nothing that it needs in trouble, a running run goes on within
        5 s."""
        for run, seen in (self.seen | self.theirs).items():
            right, since = self.scenario(run), None
            needs = ("broker-", *(model.split("/")[0] for model in right["units"].values()))
            spans = [
                (f["began"], f["ended"] + SETTLE_S)
                for f in self.faults
                if f["effect"] != "harmless" and any(n.startswith(needs) for n in f["nodes"])
            ]
            for s in seen:
                if s[2] not in ("running", "stalled") or any(a < s[1] and s[0] < b for a, b in spans):
                    since = None
                elif since is None or self.has_gone_on(run, since, s):
                    since = s
                elif s[0] - since[1] > 5:
                    text = f"{run} ({self.names[run]}) is {s[2]} at {s[3]}, waiting for {s[4]}: {s[8]}"
                    if "slow" in right["units"]:
                        self.admitted["a run stands while its slow model starts"] += 1
                    elif replayed_step(s) > replayed_step(since):
                        self.admitted["a run stands while its second copy replays"] += 1
                    elif "to replay on" in s[8].get("held_up", ""):
                        self.admitted["a run stands while a unit replays from step 0"] += 1
                    else:
                        self.broke("others go on", since[1], text)
                    break
                self.counts["statuses in calm"] += since is not None

    def submissions(self):
        tries, batches = defaultdict(list), defaultdict(set)
        for event in self.ops["submit"]:
            tries[event["tag"]].append(event)
            self.counts[f"submits {event['outcome']}"] += 1
        reruns = {e["batch"] for e in self.acks if e["op"] == "rerun"}
        doubtful = Counter(e["names"][0] for e in self.ops["rerun"] if e["outcome"] not in ("ok", "refused"))
        held = defaultdict(dict)
        for run in self.seen:
            held[batch_of(run)][run] = self.names[run]
        for event in self.acks:
            held[event["batch"]].update(event["ids"])
            if [name for _, name in event["ids"]] != event["names"]:
                self.broke(
                    "batches are whole and single", event["t0"], f"{event['batch']} answers with other runs"
                )
        answered = {e["batch"] for e in self.acks}
        for batch, runs in sorted(held.items(), key=lambda item: (item[0] not in answered, -len(item[1]))):
            name = next(iter(runs.values()))
            tag = name.split("~")[0]
            if batch in reruns:
                continue
            if batch not in answered and batches[tag] and len(runs) == 1 and doubtful[name]:
                doubtful[name] -= 1  # a rerun that was not answered
                continue
            batches[tag].add(batch)
        self.sizes = {batch: len(tries[tag][0]["names"]) for tag, found in batches.items() for batch in found}
        for tag, events in tries.items():
            first, found = events[0], batches[tag]
            if len(found) > 1:
                self.broke("batches are whole and single", first["t0"], f"{tag} made {sorted(found)}")
            if found and not any(e["outcome"] == "ok" for e in events):
                self.counts["unanswered submits that took effect"] += 1
            for event in events:
                deleted = any(
                    self.tried("delete", batch, event["t1"]) for batch in found
                ) and "deleted" in event.get("text", "")
                # Room comes and goes, so another try with this key may have been accepted.
                cramped = (
                    event["outcome"] == "refused"
                    and self.no_room(event)
                    and (not found or any(e["outcome"] != "refused" for e in events))
                )
                if (
                    event["outcome"] == "refused"
                    and not deleted
                    and not cramped
                    and (found or not event["bad"])
                ):
                    self.broke(
                        "refused means nothing stored" if found else "sound batches are accepted",
                        event["t0"],
                        f"{tag}: {event['text']}",
                    )
            if first["bad"] and found:
                self.broke("bad batches are refused", first["t0"], f"{tag}: {first['bad']}")
        for event in self.ops["rerun"]:
            if (
                event["outcome"] == "refused"
                and not self.tried("delete", event["target"], event["t1"])
                and not self.no_room(event)
            ):
                self.broke(
                    "sound batches are accepted", event["t0"], f"rerun of {event['target']}: {event['text']}"
                )

    def listings(self):
        known = {}  # batch: when it was first shown to exist
        for t, batch in sorted(
            [(e["t1"], e["batch"]) for e in self.acks]
            + [(seen[0][1], batch_of(run)) for run, seen in self.seen.items()]
        ):
            known.setdefault(batch, t)
        doomed = {}
        for event in self.ops["delete"]:
            self.counts[f"deletes {event['outcome']}"] += 1
            if event["outcome"] != "refused":
                doomed.setdefault(event["target"], event["t0"])
        for event in self.ops["list"] + self.ops["final list"] + self.ops["status"]:
            whole = event["op"] != "status"
            if event["outcome"] != "ok":
                continue
            shown = {run[0] for run in event["runs"]}
            batches = (
                {batch_of(run) for run in shown} if whole else {id for id in event["ids"] if "-" not in id}
            )
            if whole and not event["stale"] and not event["older"]:
                batches |= {batch for batch, t in known.items() if t < event["t0"]}
            wanted = [f"{batch}-{i + 1}" for batch in batches for i in range(self.sizes.get(batch, 1))]
            for run in wanted + ([] if whole else [id for id in event["ids"] if "-" in id]):
                if (
                    run not in shown
                    and min(doomed.get(run, math.inf), doomed.get(batch_of(run), math.inf)) > event["t1"]
                ):
                    self.broke(
                        "answered batches exist whole",
                        event["t0"],
                        f"{run} is missing from a {event['op']} via {event['via']}",
                    )
        for event in self.ops["status"] + self.ops["cancel"] + self.ops["delete"] + self.ops["list"]:
            targets = event.get("ids") or [event.get("target", "")]
            if (
                event["outcome"] == "refused"
                and "have not ended" not in event["text"]
                and (
                    "was deleted" not in event["text"]
                    or not any(self.tried("delete", id, event["t1"]) for id in targets)
                )
            ):
                self.broke(
                    "no broker denies a batch",
                    event["t0"],
                    f"{event['op']} via {event['via']}: {event['text']}",
                )
        for event in self.ops["delete"]:
            for run in (
                [run for run in self.seen if event["target"] in (run, batch_of(run))]
                if event["outcome"] == "ok"
                else ()
            ):
                after = [s for s in self.seen[run] if s[0] > event["t1"]]
                if stale := [s for s in after if s[2] in ENDED and not s[7].get("stale")]:
                    self.broke(
                        "deleted runs are not shown",
                        stale[0][0],
                        f"{run} is {stale[0][2]} in a {stale[0][7]['op']} via {stale[0][7]['via']}, "
                        f"{stale[-1][0] - event['t1']:.2f} s after",
                    )
                if bad := [s for s in after if s[7]["op"] == "final list" or s[2] in ("queued", "running")]:
                    self.broke("deletions hold", bad[0][0], f"{run} is {bad[0][2]} via {bad[0][7]['via']}")
        for op, events in list(self.ops.items()):
            for event in events:
                self.counts["answers"] += "outcome" in event
                if event.get("outcome") == "crash" or (event.get("outcome") == "error" and "rows" not in op):
                    self.broke("clients get clean errors", event["t0"], f"{op}: {event['text']}")

    def _spans(self, node):
        return [(f["held"], f["lifted"]) for f in self.faults if f["effect"] == "out" and node in f["nodes"]]

    def outages(self):
        brokers = [
            f
            for f in self.faults
            if f["effect"] == "membership" or any(n.startswith("broker-") for n in f["nodes"])
        ]
        first_change = min([f["began"] for f in self.faults if f["effect"] == "membership"], default=math.inf)
        founders = {f"broker-{i + 1}": self._spans(f"broker-{i + 1}") for i in range(self.plan["brokers"])}
        cuts = [f for f in brokers if f.get("how") == "cut"]
        for run, seen in self.seen.items():
            for t0, t1, state, saved, *_, event, _ in seen:
                if state in ENDED:
                    continue
                alone = any(event["via"] in f["nodes"] and f["held"] < t0 and t1 < f["lifted"] for f in cuts)
                out = sum(any(a < t0 and t1 < b for a, b in spans) for spans in founders.values())
                if alone or (t1 < first_change and self.plan["brokers"] - out <= self.plan["replicas"] // 2):
                    self.counts["statuses that had to be null"] += 1
                    if saved is not None:
                        self.broke("minorities show null", t0, f"{run} {state} at {saved} via {event['via']}")
        for fault in self.faults:
            if not fault["kind"].startswith("supplier"):
                continue
            supplier = fault["nodes"][0].rpartition("-")[0]
            for run, seen in self.seen.items():
                if not any(
                    model.startswith(f"{supplier}/") for model in self.scenario(run)["units"].values()
                ):
                    continue
                during = [
                    s for s in seen if fault["held"] < s[0] and s[1] < fault["lifted"] and s[3] is not None
                ]
                told = [s[1] for s in during if supplier in s[4]]
                if told and self.plan["solo"] and seen[0][1] < fault["began"]:
                    self.times["(supplier lost until shown stalled)"].append(told[0] - fault["held"])
                late = [s for s in during if s[0] > fault["held"] + SETTLE_S and s[2] != "cancelled"]
                if late and late[0][3] != late[-1][3] and late[0][3] >= 0:
                    self.broke(
                        "lost suppliers stall",
                        late[-1][0],
                        f"{run} saved {late[0][3]} to {late[-1][3]} without {supplier}",
                    )
                for s in late:
                    calm = not any(f["began"] < s[1] and (f["ended"] > s[0] - SETTLE_S) for f in brokers)
                    if s[2] not in ENDED and calm and s[0] > seen[0][1] + 3:
                        self.counts["statuses that had to name a supplier"] += 1
                        if s[2] != "stalled" or supplier not in s[4]:
                            self.broke(
                                "lost suppliers stall",
                                s[0],
                                f"{run} is {s[2]} at {s[3]}, waiting for {s[4]}, without {supplier}",
                            )
                            break

    def rebuilds(self):
        hosts, last, rebuilt = defaultdict(set), {}, []
        no_scouts = {e["batch"] for e in self.acks if e["op"] == "submit" and not e["scouts"]}
        cold, reused = {e["batch"] for e in self.acks if e.get("cold")}, set()
        for event in sorted(self.ops["status"], key=lambda e: e["t1"]):
            for run, details in event.get("details", {}).items():
                known = last.get(run, {}).get("recoveries", [])
                new = [r for r in details["recoveries"] if r not in known]
                rebuilt += [(run, r[0], event["t1"]) for r in new]
                last[run] = details | {"recoveries": known + new}
                reused.update([run] if details.get("reused") else [])
                self.placed[run].append((event["t1"], set(details["hosts"].values())))
                for unit, host in details["hosts"].items():
                    hosts[run, unit].add(host)
        self.counts["runs that started from earlier rows"] = len(reused)
        for run in reused:
            if batch_of(run) in cold:
                self.broke("cold runs use no earlier rows", self.seen[run][0][0], run)
        hit = {run for run, _, _ in rebuilt}
        if self.plan["lanes"] == ["runners"] and len(hit) > len(self.faults):
            self.broke(
                "only lost units are rebuilt", self.zero, f"{len(self.faults)} runners cost {len(hit)} runs"
            )
        asked = {e["batch"]: e["t0"] for e in sorted(self.acks, key=lambda e: -e["t0"])}
        unused = {}  # by run and unit: each pause explains one rebuild
        for run, unit, shown in rebuilt:  # a loss may be found long after it, as when no master was there
            supplier = self.scenario(run)["units"][unit].split("/")[0]
            born = asked.get(batch_of(run), self.zero) - SETTLE_S
            blamed = [
                n
                for f in self.faults
                if f["effect"] in ("out", "worker", "partial") and f["began"] < shown and f["ended"] > born
                for n in f["nodes"]
                if n.startswith(supplier)
            ]
            crashes = (
                supplier == "petrel" and self.scenario(run)["units"].get("failing") == "petrel/crashing"
            )  # its own worker
            if blamed or crashes:
                continue
            pauses = unused.setdefault((run, unit), excuses.pauses_of(self.ops, run))
            if fit := [p for p in pauses if p[0] < shown and not excuses.is_spent(p, self.seen[run], shown)]:
                pauses.remove(fit[0])
            else:
                self.broke(
                    "only lost units are rebuilt",
                    shown,
                    f"{run} {unit}, on {sorted(filter(None, hosts[run, unit]))}",
                )
        for run, details in last.items():
            seen = self.seen[run]
            self.counts["recoveries"] += len(details["recoveries"])
            self.counts["recoveries from snapshots"] += sum(r[1] > 0 for r in details["recoveries"])
            self.counts["finished after a recovery from an image"] += any(
                s[2] == "finished" for s in seen
            ) and any(r[4:] == [True] for r in details["recoveries"])
            self.counts["moves"] += details["moves"]
            self.counts["moves from snapshots"] += details.get("moves from snapshots", 0)
            restored = [self.scenario(run)["units"][r[0]] for r in details["recoveries"] if r[1] > 0]
            self.counts["hoarders restored"] += sum("hoarder" in model for model in restored)
            if self.plan["settings"].get("defaults.images", True):  # models that share no path need no word
                restored = [model for model in restored if model.startswith(("osprey/", "petrel/"))]
            if restored and not self.plan["tuned"]:
                self.broke("snapshots need their owner's word", seen[0][0], run)
            for used, off in details["scouts"]:
                if (used and (batch_of(run) in no_scouts or not self.plan["tuned"])) or "disagreed" in (
                    off or ""
                ):
                    self.broke("scouts keep in bounds", seen[0][0], f"{run}: {off}")

    def aftermath(self):
        finals = self.ops["final list"]
        views = {json.dumps([run[:4] for run in e.get("runs", ())]) for e in finals}
        if len(views) != 1 or any(e["outcome"] != "ok" or e["stale"] for e in finals):
            self.broke(
                "brokers agree in the end",
                self.zero,
                f"{[(e['via'], e['outcome'], len(e.get('runs', ()))) for e in finals]}",
            )
        for event in finals[:1]:
            for run in event.get("runs", ()):
                if run[2] not in ENDED:
                    self.broke("runs end", event["t0"], f"{run}")
        for event in self.ops["stuck"]:
            self.broke("stalls end with their faults", event["t0"], event["text"])
        for event in self.ops["sockets"]:
            self.counts["host processes looked at"] += event["processes"]
            if event["listening"]:
                self.broke("hosts do not listen", event["t0"], f"{event['listening']}")
        for fault in self.faults:
            self.counts["faults"] += fault["kind"] != "exit"
            if fault["kind"] == "exit" and not fault["damaged"]:
                self.broke("nodes stay up", fault["began"], f"{fault['nodes']}")
        for event in self.ops["inspection"]:
            for rule, key in (
                ("brokers hold no models", "leaks"),
                ("nodes log no bugs", "tracebacks"),
                ("hosts end empty", "hosts"),
                ("brokers end up", "brokers"),
            ):
                for text in event[key]:
                    self.broke(rule, event["t0"], text)
        if not self.ops["inspection"] or not self.counts["results"]:
            self.broke("the record is whole", self.zero, "it was cut short")
        if not self.counts["runs finished"]:
            self.broke("the record shows something", self.zero, "no run finished")
        if self.plan.get("restores_images") and not self.counts["finished after a recovery from an image"]:
            self.broke(
                "the record shows something", self.zero, "no run finished after a recovery from an image"
            )
        for event in self.ops["harness"]:
            self.broke("the record is whole", event["t0"], event["text"])

    def pauses(self):
        """For faults that came alone: the longest that each run which they hit saved nothing.

        It counts from the fault, or from its end if runs must stall meanwhile. Runs save twice a second
        anyhow.
        """
        rises = {}
        for run, seen in self.seen.items():
            rises[run], top = [], -1
            for s in seen:
                if s[3] is not None and s[3] > top:
                    top = s[3]
                    rises[run].append(s[1])
        for fault in self.faults if self.plan["solo"] else ():
            stalls = (
                fault["kind"].split()[0] in ("majority", "all", "supplier") or fault["kind"] == "worker stop"
            )
            following = min(
                [f["began"] for f in self.faults if f["began"] > fault["began"]], default=fault["ended"] + 8
            )
            start, gaps = fault["ended"] if stalls else fault["began"], []
            for run, seen in self.seen.items():
                before = [s for s in seen if s[1] < fault["began"]]
                if not before or before[-1][2] != "running" or self.tried("cancel", run, following):
                    continue
                uses = next((hosts for t, hosts in reversed(self.placed[run]) if t < fault["began"]), set())
                if fault["kind"].startswith("broker") and before[-1][5] not in fault["nodes"]:
                    continue
                if (
                    not fault["nodes"][0].startswith("broker")
                    and fault["effect"] != "harmless"
                    and uses.isdisjoint(fault["nodes"])
                ):
                    continue
                marks = [start, *(t for t in rises[run] if t > start)]
                if spans := [b - a for a, b in itertools.pairwise(marks) if a < following - 3]:
                    gaps.append(max(spans))
            if gaps and fault["kind"].startswith(("worker", "scout")):
                gaps = [max(gaps)]  # one run was hit
            self.times[fault["kind"]] += gaps
        longest = 0.0
        for seen in self.seen.values():
            since = None
            for earlier, s in itertools.pairwise(seen):
                if (
                    s[2] != "running" or since is None or s[3] > since[3] or s[1] - earlier[1] > 3
                ):  # or nobody answered
                    since = s if s[2] == "running" else None
                else:
                    longest = max(longest, s[0] - since[1])
        self.longest = round(longest, 1)

    def verdict(self):
        for rule in (
            self.statuses,
            self.cancellations,
            self.rows,
            self.reports,
            self.submissions,
            self.listings,
            self.people,
            self.outages,
            self.starts,
            self.others_go_on,
            self.sites,
            self.rebuilds,
            self.models,
            self.aftermath,
            self.pauses,
        ):
            rule()
        for rule in RULES:
            rule(self)
        return {
            "plan": self.plan["name"],
            "seed": self.facts["seed"],
            "violations": self.violations,
            "counts": dict(self.counts),
            "admitted": dict(self.admitted),
            "kinds": Counter(f["kind"] for f in self.faults),
            "longest running without saving": self.longest,
            "times": {kind: [round(t, 2) for t in times] for kind, times in self.times.items() if times},
        }


def show(verdict):
    counts = verdict["counts"]
    print(
        f"{verdict['plan']} seed {verdict['seed']}: {counts.get('faults', 0)} faults, "
        f"{counts.get('answers', 0)} answers, "
        f"{counts.get('runs finished', 0)} runs finished, {counts.get('rows', 0):,} rows, "
        f"{counts.get('recoveries', 0)} recoveries "
        f"({counts.get('recoveries from snapshots', 0)} from snapshots), longest running without saving "
        f"{verdict['longest running without saving']} s: {len(verdict['violations'])} violations",
        flush=True,
    )
    for text, count in verdict["admitted"].items():
        print(f"  BROKEN, as the documents admit: {text}, {count} times", flush=True)
    rules = defaultdict(list)
    for violation in verdict["violations"]:
        rules[violation["rule"]].append(violation)
    for rule, found in rules.items():
        print(f"  BROKEN {rule}, {len(found)} times")
        for violation in found[:3]:
            print(f"    at {violation['at']} s: {violation['text']}", flush=True)


def show_times(verdicts):
    times = defaultdict(list)
    for verdict in verdicts:
        for kind, found in verdict["times"].items():
            times[verdict["plan"], kind] += found
    for (plan, kind), found in sorted(times.items()):
        print(
            f"  {plan:14} {kind:38} {len(found):4} runs, median {statistics.median(found):5.1f} s, "
            f"worst {max(found):5.1f} s"
        )


if __name__ == "__main__":
    verdicts = [Judge(Path(folder)).verdict() for folder in sys.argv[1:]]
    for each in verdicts:
        show(each)
    show_times(verdicts)
    sys.exit(any(each["violations"] for each in verdicts))
