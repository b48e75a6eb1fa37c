"""The recorder: concurrent clients that write down all that they ask and are told. They judge nothing."""

import itertools
import json
import random
import re
import threading
import time

import numpy as np
from msgspec import convert
from msgspec.structs import replace

from convoy import Client
from convoy.client.api.submitting import load_scenarios
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.scenario.model.rules import Rules
from rig import excuses
from rig.fleet import ENDED, matrix, sha
from rig.odd import SWAPPED

now = time.monotonic
SAME = "again-"  # begins the names that are used again
SECOND_COPY = re.compile("only one instance|second computation|computed a second time")  # in a run's notes


class Record:
    """One JSON object a line."""

    def __init__(self, path):
        self._file, self._lock = path.open("w"), threading.Lock()

    def add(self, op, **fields):
        line = json.dumps({"op": op, **fields}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")
            self._file.flush()


def brief(run):
    second = next(filter(SECOND_COPY.search, run.notes), None)
    return [
        run.id,
        run.name,
        run.state,
        run.saved_step,
        run.waiting_for,
        run.master,
        run.error,
        {
            key: value
            for key in (
                "confirmed_step",
                "computed_step",
                "repeated_step",
                "steps",
                "stopped_by",
                "held_up",
                "submitted_by",
                "started_at",
                "ended_at",
            )
            if (value := getattr(run, key)) is not None
        }
        | ({"notes": run.notes} if run.state == "stalled" or run.master is None else {})
        | ({"is confirming": True} if any(note.startswith("It is cancelled") for note in run.notes) else {})
        | ({"second copy": second} if second else {}),
    ]


def person_of(who):
    """`colleague` is of the same company as all other clients, and `rival` of another."""
    return next((name for name in ("colleague", "rival") if who.startswith(name)), "profile")


class Clients:
    def __init__(self, fleet, record, facts, plan, seed):
        self.fleet, self.record, self.facts, self.plan, self.seed = fleet, record, facts, plan, seed
        self.members = fleet.named("broker")  # the nemesis keeps it up to date
        self.scenarios = {s.name: s for s in load_scenarios(fleet.folder / "scenarios")}
        self.runs = {}  # id: its newest status
        self.doomed = set()  # runs and batches that somebody has tried to delete
        self.aliases = {}  # by the id of a run whose name is used again: a name that tells its scenario
        self.large, self.last_night, self.began = [], None, now()
        self.submitting, self.done = True, threading.Event()
        self._clients, self._lock, self._tags = {}, threading.Lock(), itertools.count(1)
        self._threads, self._details, self._rows_left = [], {}, plan.most_rows

    def client(self, via, who, timeout_s=4.0):
        """`via` is one broker, dialled directly so that a cut one still answers, or None for all of them."""
        brokers = (via,) if via else tuple(self.members)
        with self._lock:
            if (key := (brokers, who, timeout_s)) not in self._clients:
                self._clients[key] = Client(
                    self.fleet.profile_of(brokers, bool(via), f"{who}{timeout_s}", person_of(who)), timeout_s
                )
            return self._clients[key]

    def call(self, op, via, who, work, timeout_s=4.0, **fields):
        """Records one request. `work` is given a client, and returns the fields of the answer."""
        client, t0 = self.client(via, who, timeout_s), now()
        try:
            fields |= work(client) | {"outcome": "ok"}
        except ConvoyError as error:
            outcome = (
                "refused"
                if isinstance(error, Refused)
                else "unavailable"
                if isinstance(error, Unavailable)
                else "error"
            )
            fields |= {"outcome": outcome, "text": str(error)[:400]}
        except Exception as error:
            fields |= {"outcome": "crash", "text": repr(error)[:400]}
        self.record.add(op, via=via, who=who, t0=t0, t1=now(), **fields)
        return fields

    def note(self, runs):
        runs = [
            replace(run, name=self.aliases.get(run.id, run.name))
            for run in runs
            if run.id in self.aliases or not run.name.startswith(SAME)
        ]
        for run in runs:
            if ((known := self.runs.get(run.id)) is None or known.state not in ENDED) and (
                run.units or known is None or not known.units or run.state in ENDED
            ):
                self.runs[run.id] = run
        return {"runs": [brief(run) for run in runs]}

    def live(self, ended):
        return [
            run
            for run in list(self.runs.values())
            if (run.state in ENDED) == ended and not {run.id, run.batch} & self.doomed
        ]

    # Requests

    def list_all(self, via, who, op="list"):
        def work(client):
            reply = client.statuses(brief=True)
            return self.note(reply.runs) | {"stale": reply.stale, "older": reply.older_runs}

        return self.call(op, via, who, work)

    def status(self, via, who, ids, full=False):
        def work(client):
            runs, details = client.statuses(ids, brief=not full).runs, {}
            for run in runs if full else ():
                seen = {
                    "hosts": {name: unit.host for name, unit in run.units.items()},
                    "recoveries": [
                        [r.unit, r.from_step * r.is_restore, r.to_step, r.seconds, r.from_image]
                        for r in run.recoveries
                    ],
                    "moves": len(run.moves),
                    "moved": excuses.moved_units(run),
                    "moves from snapshots": sum(r.is_restore for r in run.moves),
                    "reused": any(loop.reused_steps for loop in run.loops),
                    "scouts": [[loop.scout_bytes > 0, loop.scouts_off] for loop in run.loops],
                }
                if run.saved_step is not None and self._details.get(run.id) != seen:
                    details[run.id] = self._details[run.id] = seen
            return self.note(runs) | {"details": details}

        return self.call("status", via, who, work, ids=ids, full=full)

    def submit(
        self, via, who, tag, scenarios, key, scouts=True, priority=0, timeout_s=4.0, bad=None, cold=None
    ):
        """Unless `cold` is None, the runs have the same names as before, and the record has their aliases."""

        def work(client):
            sent = (
                scenarios
                if cold is None
                else [replace(s, name=f"{SAME}{i}") for i, s in enumerate(scenarios)]
            )
            reply = client.submit(sent, key=key, scouts=scouts, priority=priority, cold=bool(cold))
            if cold is not None:
                self.aliases.update({run.id: s.name for run, s in zip(reply.runs, scenarios, strict=True)})
            ids = [[run.id, self.aliases.get(run.id, run.name)] for run in reply.runs]
            return {"batch": reply.batch, "ids": ids, "cold": cold}

        answer = self.call(
            "submit",
            via,
            who,
            work,
            timeout_s,
            tag=tag,
            key=key,
            bad=bad,
            scouts=scouts,
            names=[s.name for s in scenarios],
        )
        if answer["outcome"] == "ok":  # at once, and wherever: no broker may deny it
            self.status(random.choice(self.members), who, [answer["batch"]])
        return answer

    def fetch(self, via, who, run, partial, given=False, op="rows", timeout_s=4.0):
        """With `given`, the rows are read up to a step that another broker may have shown."""
        base = run.name.split("~")[-1]
        columns = self.facts["scenarios"][base]["columns"]

        def work(client):
            table = client.result(run if given else run.id, partial=partial).table()
            manifest = json.loads(table.schema.metadata[b"convoy.manifest"])
            builds = {
                unit["sha256"] for unit in manifest["scenario"]["units"].values() if unit["model"] == SWAPPED
            }
            rows = matrix(table, columns) if len(table) else np.zeros((0, len(columns)))
            version = self.facts["versions"].get(min(builds), 0) if builds else 0
            right = np.load(self.fleet.folder / f"v{version}" / f"{base}.npy", mmap_mode="r")[: len(rows)]
            if rows.tobytes() != right.tobytes():  # evidence only; the judge goes by the digest
                np.save(self.fleet.folder / f"wrong-{run.id}.npy", rows)
            return {
                "count": len(rows),
                "sha": sha(rows.tobytes()),
                "builds": sorted(builds),
                "columns": sorted(table.column_names) == sorted(["time", *columns]),
                "times": table["time"].to_numpy().tobytes() == (np.arange(len(rows)) * 0.01).tobytes(),
                "manifest": [manifest["rows"], manifest["partial"], manifest["digest"]],
                "stopped_by": manifest.get("stopped_by"),
                "state": manifest.get("state"),
                "error": manifest.get("error"),
            }

        return self.call(
            op,
            via,
            who,
            work,
            timeout_s,
            run=run.id,
            base=base,
            partial=partial,
            upto=run.served_step if given else None,
            given=run.state if given else None,
        )

    def report(self, via, who, run, other, timeout_s=4.0):
        """An ended run is asked about by its id, and another up to the step that some broker has shown."""
        base = run.name.split("~")[-1]
        rules = convert(self.facts["scenarios"][base]["other rules"], Rules) if other else None

        def work(client):
            (each,) = (
                client.report(run.id, checks=rules) if run.state in ENDED else client.verdicts([run])
            ).runs
            return {
                "state": each.state,
                "passed": each.passed,
                "verdict": each.verdict,
                "reason": each.reason,
                "checks": {c.name: [c.passed, c.worst, c.worst_step, c.first_step] for c in each.checks},
                "figures": {f.name: f.value for f in each.figures},
            }

        return self.call(
            "report", via, who, work, timeout_s, run=run.id, base=base, other=other, upto=run.served_step
        )

    def cancel(self, via, who, target):
        return self.call(
            "cancel", via, who, lambda client: self.note(client.cancel(target, not_mine=True)), target=target
        )

    # The clients

    def _any(self, rng):
        return rng.choice([None, None, *self.members])

    def _watcher(self, rng, who):
        if ids := [run.id for run in self.live(ended=False)]:
            self.status(None, who, ids, full=True)
        return 0.15

    def _poller(self, rng, who):
        """Each sticks to one broker."""
        index = int(who.rpartition("-")[2])
        if index >= len(members := list(self.members)):
            return 1.0
        ended = self.live(ended=True)
        ids = [run.id for run in self.live(ended=False) + rng.sample(ended, min(len(ended), 5))]
        if ids and rng.random() < 0.8:
            self.status(members[index], who, ids)
        else:
            self.list_all(members[index], who)
        return 0.3

    def _draw(self, rng, count):
        tag = f"s{next(self._tags)}"
        names = rng.choices(list(self.scenarios), k=count)
        return tag, [replace(self.scenarios[name], name=f"{tag}~{i}~{name}") for i, name in enumerate(names)]

    def _rests(self):
        return self.plan.burst_gap_s and (now() - self.began) % self.plan.burst_gap_s > 3

    def _insist(self, who, tag, scenarios, **how):
        while True:
            answer = self.submit(None, who, tag, scenarios, f"key-{tag}", timeout_s=20.0, **how)
            if answer["outcome"] != "unavailable" or self.done.is_set():
                return answer

    def _nightly(self, rng, who):
        """Submits the same names again, as they were, changed late or changed wholly. It may then delete
        the batch whose rows they start from."""
        if not self.submitting or len(self.live(ended=False)) > self.plan.open_runs // 2:
            return 0.5
        tag, scenarios = self._draw(rng, 3)
        batch, earlier = self.last_night or (None, [])
        for i, old in enumerate(earlier):
            twin = old.removesuffix("-late") if old.endswith("-late") else f"{old}-late"
            if (name := rng.choice([old, old, twin, twin, None])) in self.scenarios:
                scenarios[i] = replace(self.scenarios[name], name=f"{tag}~{i}~{name}")
        answer = self._insist(who, tag, scenarios, cold=rng.random() < 0.15)
        if answer["outcome"] == "ok":
            self.last_night = answer["batch"], [s.name.split("~")[-1] for s in scenarios]
        if batch and rng.random() < 0.5 and not self.done.wait(rng.uniform(0, 3)):
            for run in self.live(ended=True):
                if run.batch == batch:
                    self.fetch(None, who, run, True)
            self._delete(rng, who, batch)
        return 1.0

    def _campaigner(self, rng, who):
        """Submits large batches, in which each run notes its number when it starts. The first two only
        crowd the brokers, so that most runs of the others wait. Those are paused now and then."""
        if len(self.large) < self.plan.large_batches:
            is_last = len(self.large) == self.plan.large_batches - 1
            tag, scenarios = self._draw(rng, self.plan.last_batch_runs if is_last else 600)
            for i, each in enumerate(scenarios):
                unit = replace(each.units["marked"], parameters={"at": 1e4 * int(tag[1:]) + i})
                scenarios[i] = replace(each, units=each.units | {"marked": unit})
            self.large.append(self._insist(who, tag, scenarios)["batch"])
            return 0.1
        if not self.submitting:
            return 1.0
        for batch in self.large[:2]:
            if any(run.batch == batch for run in self.live(ended=False)):
                self.cancel(None, who, batch)
        self._pause(rng, who, rng.choice(self.large[2:]), rng.uniform(2, 7))
        return 10.0

    def _submitter(self, rng, who):
        room = self.plan.open_runs - len(self.live(ended=False))
        if not self.submitting or room <= 0 or self._rows_left <= 0 or self._rests():
            return 0.5
        tag, scenarios = self._draw(rng, rng.randint(1, max(2, min(room // 2, 12))))
        how = {"scouts": rng.random() > self.plan.scoutless, "priority": rng.choice([0, 0, 0, 5, -5])}
        key, kind = (
            f"key-{tag}",
            rng.choices(["plain", "hasty", "keyed", "twice", "bad", "misused"], [3, 2, 3, 4, 1, 1])[0],
        )
        if kind == "bad":
            last = scenarios[-1]
            name, unit = next(iter(last.units.items()))
            scenarios[-1] = replace(
                last, units=last.units | {name: replace(unit, parameters={"no_such_thing": 1.0})}
            )
            self.submit(self._any(rng), who, tag, scenarios, rng.choice([key, None]), bad="parameter")
            return 0.2
        self._rows_left -= sum(round(s.stop_s / s.step_s) for s in scenarios)
        if kind in ("plain", "hasty"):
            self.submit(
                self._any(rng), who, tag, scenarios, None, timeout_s=0.3 if kind == "hasty" else 4.0, **how
            )
            return 0.4
        twin = threading.Thread(
            target=self.submit,
            args=(rng.choice(self.members), f"{who}-twin", tag, scenarios, key),
            kwargs=how,
        )
        if kind == "twice":
            twin.start()
        for _ in range(6):
            answer = self.submit(
                self._any(rng), who, tag, scenarios, key, timeout_s=rng.choice([0.3, 4.0]), **how
            )
            if answer["outcome"] != "unavailable" and rng.random() < 0.7:
                break
        if kind == "twice":
            twin.join()
        if kind == "misused" and answer["outcome"] == "ok":
            self.submit(self._any(rng), who, *self._draw(rng, 2), key, bad="key")
        return 0.4

    def _fetcher(self, rng, who):
        if runs := self.live(ended=rng.random() < 0.3):
            run = rng.choice(runs)
            given = rng.random() < 0.5 and run.saved_step is not None
            self.fetch(self._any(rng), who, run, rng.random() < 0.85, given)
        return 0.25

    def _reporter(self, rng, who):
        if runs := [run for run in self.live(ended=rng.random() < 0.6) if run.saved_step is not None]:
            run = rng.choice(runs)
            self.report(self._any(rng), who, run, run.state in ENDED and rng.random() < 0.5)
        return 0.3

    def _colleague(self, rng, who):
        """Submits now and then, asks for its `last`, and tries to delete what is not its own."""
        if self.submitting and self._rows_left > 0 and rng.random() < 0.15:
            tag, scenarios = self._draw(rng, 1)
            self.submit(self._any(rng), who, tag, scenarios, None)
        for asker in who, "last-asker":
            self.call(
                "last",
                self._any(rng),
                asker,
                lambda client: {"batch": client.status("last", brief=True)[0].batch},
            )
        if theirs := [run for run in self.live(ended=True) if run.submitted_by != "colleague"]:
            run = rng.choice(theirs)
            self.call(
                "trespass",
                self._any(rng),
                who,
                lambda client: {"said": client.delete(run.id)},
                what="delete",
                target=run.id,
            )
        return 1.0

    def _rival(self, rng, who):
        """Another company: it uses the same keys, and asks for runs and models that are not its own."""
        via, mine = self._any(rng), self.facts["open to all"]
        if self.submitting and rng.random() < 0.2:
            own = replace(self.scenarios[mine], name=f"rival~0~{mine}")
            self.call(
                "rival",
                via,
                who,
                lambda client: {"batch": client.submit([own], key=f"key-s{rng.randrange(1, 60)}").batch},
                what="submit",
            )
        self.call(
            "rival",
            via,
            who,
            lambda client: {
                "names": sorted({run.name for run in client.status(brief=True)}),
                "companies": sorted({batch.customer for batch in client.batches(deleted=True)}),
                "suppliers": sorted({model.supplier for model in client.models().models}),
            },
            what="list",
        )
        if runs := [run for run in list(self.runs.values()) if run.saved_step is not None]:
            run = rng.choice(runs)
            tries = {
                "status": lambda c: c.status(run.id),
                "batch": lambda c: c.status(run.batch),
                "cancel": lambda c: c.cancel(run.id),
                "delete": lambda c: c.delete(run.batch, not_mine=True),
                "job": lambda c: c.job(run.id),
                "report": lambda c: c.verdicts([run]),
                "rows": lambda c: next(c.blocks_of(run.id)(0), None),
                "submit": lambda c: c.submit(
                    [self.scenarios[rng.choice([name for name in self.scenarios if name != mine])]]
                ),
            }
            what = rng.choice(list(tries))
            self.call(
                "trespass",
                via,
                who,
                lambda client: {"said": repr(tries[what](client))[:200]},
                what=what,
                target=run.id,
            )
        return 0.7

    def _archivist(self, rng, who):
        """Notes which batches have moved, and reads one of them."""
        answer = self.call(
            "batches",
            self._any(rng),
            who,
            lambda client: {"archived": [batch.id for batch in client.batches() if batch.is_archived]},
        )
        if runs := [run for run in self.live(ended=True) if run.batch in answer.get("archived", ())]:
            self.fetch(self._any(rng), who, rng.choice(runs), True)
        return 0.4

    def _pauser(self, rng, who):
        runs = [run for run in self.live(ended=False) if run.state == "running"]
        if self.submitting and runs:
            self._pause(rng, who, rng.choice(runs).batch, rng.choice([0, rng.uniform(0, 4), 14]))
        return 2.0

    def _pause(self, rng, who, batch, seconds):
        self.call("pause", self._any(rng), who, lambda c: {"said": c.pause(batch)}, target=batch)
        self.status(None, who, [batch])
        self.done.wait(seconds)
        answer = {"outcome": "unavailable"}
        while answer["outcome"] == "unavailable":
            answer = self.call("resume", None, who, lambda c: {"said": c.resume(batch)}, target=batch)

    def _rival_at_work(self, rng, who):
        """Another company keeps a batch going. In some runs, a model that does not repeat itself stands
        in for the pure one."""
        if not self.submitting:
            return 1.0
        tag, scenarios = self._draw(rng, 3)
        if "pure" in (last := scenarios[-1]).units:
            at = float(rng.randrange(500, round(last.stop_s / last.step_s) // 3))  # before any stop
            unit = replace(last.units["pure"], model="heron/fickle", parameters={"at": at})
            scenarios[-1] = replace(last, name=f"fickle-{last.name}", units=last.units | {"pure": unit})
        answer, runs = {"outcome": "unavailable"}, []
        while answer["outcome"] == "unavailable":
            answer = self.call(
                "their submit", None, who, lambda c: {"id": c.submit(scenarios, key=tag).batch}
            )

        def look(client):
            runs[:] = client.status(answer["id"], brief=True)
            return {"runs": [brief(run) for run in runs]}

        while answer["outcome"] == "ok" and not (runs and all(run.state in ENDED for run in runs)):
            self.call("their status", None, who, look)
            if self.done.is_set():  # a loop that has lost its scouts would take minutes
                self.call("their cancel", None, who, lambda c: {"count": len(c.cancel(answer["id"]))})
            time.sleep(0.3)
        for run in runs:
            if run.state == "finished":
                self.fetch(None, who, run, False, op="their rows")
        return 0.1

    def _delete(self, rng, who, target):
        self.doomed.add(target)
        answer = self.call(
            "delete",
            self._any(rng),
            who,
            lambda client: {"said": client.delete(target, not_mine=True)},
            target=target,
        )
        if answer["outcome"] == "ok":
            self.status(rng.choice(self.members), who, [target])
        elif answer["outcome"] == "refused":
            self.doomed.discard(target)

    def _meddler(self, rng, who):
        """Cancels, deletes and reruns."""
        going, ended, dice = self.live(ended=False), self.live(ended=True), rng.random()
        if not self.submitting:
            return 1.0
        if not self.plan.cancels and len(going) >= self.plan.open_runs:
            return 1.0
        if dice < 0.25 * self.plan.cancels and going:
            run = rng.choice(going)
            whole = rng.random() < 0.15 and not self.large
            self.cancel(self._any(rng), who, run.batch if whole else run.id)
        elif dice < 0.75 and ended:
            early = going and rng.random() < 0.35  # it should be refused, and so must change nothing
            run = (
                max(rng.sample(going, min(len(going), 5)), key=lambda r: (r.saved_step or 0) / r.steps)
                if early
                else rng.choice(ended)
            )
            target = run.batch if rng.random() < 0.3 else run.id
            self.fetch(None, who, run, True)
            self._delete(rng, who, run.id if self.large else target)
        elif ended and self._rows_left > 0 and not (self.large or self.aliases or self._rests()):
            run, current = rng.choice(ended), rng.random() < 0.3
            self._rows_left -= run.steps

            def work(client):
                reply = client.rerun(run.id, current_models=current)
                return {"batch": reply.batch, "ids": [[each.id, each.name] for each in reply.runs]}

            self.call("rerun", self._any(rng), who, work, target=run.id, names=[run.name], current=current)
        return 1.0

    def start(self):
        def loop(step, who):
            rng = random.Random(f"{self.seed}/{who}")
            while not self.done.is_set():
                try:
                    pause_s = step(rng, who)
                except Exception as error:
                    self.record.add("harness", t0=now(), text=f"{who}: {error!r}")
                    pause_s = 1.0
                if self.large and step in (self._watcher, self._poller):  # their answers are long
                    pause_s = 2.5
                self.done.wait(pause_s * rng.uniform(0.5, 1.5))

        kinds = [
            (self._watcher, 1),
            (self._poller, self.plan.brokers + 1),
            (self._nightly, 1)
            if self.plan.same_names
            else (self._campaigner, 1)
            if self.plan.large_batches
            else (self._submitter, 2),
            (self._fetcher, 2),
            (self._meddler, 1),
        ]
        kinds += [(self._reporter, 2)] * bool(self.plan.extras) + [
            (self._colleague, 1),
            (self._rival, 1),
        ] * self.plan.others
        kinds += [
            (self._archivist, self.plan.archives),
            (self._pauser, self.plan.pauses),
            (self._rival_at_work, self.plan.competitor),
        ]
        for step, count in kinds:
            for index in range(count):
                self._threads.append(
                    threading.Thread(target=loop, args=(step, f"{step.__name__[1:]}-{index}"), daemon=True)
                )
                self._threads[-1].start()

    def stop(self):
        self.done.set()
        for thread in self._threads:
            thread.join(160)

    def close(self):
        for client in list(self._clients.values()):
            client.close()
