"""The nemesis. It stays inside the fault model: at most a minority of the brokers lacks data at one time.

Each fault is recorded with four times: it was surely in force from `held` to `lifted`, and maybe from
`began` to `ended`.
"""

import contextlib
import itertools
import os
import random
import re
import resource
import shutil
import signal
import threading
import time
from pathlib import Path

from msgspec import structs
from support.waiting import find

from convoy.wire.formats.packed_batch import pack_scenarios
from convoy.wire.messages import requests
from rig.fleet import ARCHIVES, stat
from rig.odd import SWAPPED

now = time.monotonic
BROKER_FAULTS = {
    "broker_out": 8,
    "broker_term": 1,
    "broker_reboot": 2,
    "broker_disk": 8,
    "broker_disk_fails": 2,
    "majority_out": 2,
    "all_brokers": 2,
    "membership": 1,
}
HOST_FAULTS = {
    "host_out": 8,
    "host_disk": 2,
    "supplier_out": 3,
    "worker": 5,
    "drain": 2,
    "round_trip": 1,
    "agent": 1,
}
STORE_FAULTS = {"vault": 4, "replace_fmu": 1}


class Busy(Exception):
    """The fault's victims are taken by another."""


def flip(paths, rng, count):
    paths = [path for path in paths if path.is_file() and path.stat().st_size]
    for path in rng.choices(paths, [p.stat().st_size ** 0.5 for p in paths], k=count) if paths else ():
        with contextlib.suppress(OSError, IndexError, ValueError), path.open("r+b") as file:
            at = rng.randrange(path.stat().st_size)
            byte = os.pread(file.fileno(), 1, at)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1 << rng.randrange(8)]), at)


class Nemesis:
    def __init__(self, fleet, clients, record, plan, seed):
        self.fleet, self.clients, self.record, self.plan, self.seed = fleet, clients, record, plan, seed
        self.members, self.minority = clients.members, plan.replicas // 2
        self.hosts = {}
        for name in fleet.named("host"):
            self.hosts.setdefault(fleet.nodes[name]["company"], []).append(name)
            shutil.copytree(
                fleet.data(name),
                fleet.folder / "first-disks" / name,
                ignore=shutil.ignore_patterns("status.*", ".*"),
            )
        self.taken, self.lock = set(), threading.Lock()
        self.refilling, self.flipped = set(), set()  # the brokers that lack data
        self.backups, self.turns, self.version, self.changes = {}, {}, 0, 0
        self.over, self.finished, self.threads = threading.Event(), threading.Event(), []

    @contextlib.contextmanager
    def claim(self, names, wait_s=0.0):
        deadline = now() + wait_s
        while True:
            with self.lock:
                gone = [name for name in names if name.startswith("broker-") and name not in self.members]
                if not gone and self.taken.isdisjoint(names):
                    self.taken.update(names)
                    break
            if now() >= deadline:
                raise Busy
            time.sleep(0.05)
        try:
            yield
        finally:
            self.taken.difference_update(names)

    def fault(self, kind, effect, nodes, begin, seconds=0.0, lift=lambda: None, **more):
        began = now()
        begin()
        held = now()
        try:
            self.over.wait(seconds)
        finally:
            lifted = now()
            lift()
            self.record.add(
                "fault",
                kind=kind,
                effect=effect,
                nodes=list(nodes),
                began=began,
                held=held,
                lifted=lifted,
                ended=now(),
                **more,
            )

    def out(self, kind, how, nodes, seconds, meanwhile=lambda: None):
        verb, undo = {
            "kill": ("kill", "start"),
            "reboot": ("kill", "start"),
            "pause": ("pause", "resume"),
            "cut": ("cut", "heal"),
        }[how]

        def begin():
            self.fleet.do(verb, *nodes, *["--lose-memory"] * (how == "reboot"))

        def lift():
            try:
                meanwhile()
            finally:
                self.fleet.do(undo, *nodes)

        self.fault(kind, "out", nodes, begin, seconds, lift, how=how)

    def span(self, rng):
        return (
            rng.uniform(8, 10)
            if self.plan.solo
            else rng.choice([rng.uniform(0, 1), rng.uniform(1, 4), rng.uniform(4, 9)])
        )

    def pick(self, rng, options):
        """By lot; but in turn for faults that come alone, so that each kind gets timed."""
        if not self.plan.solo:
            return rng.choice(options)
        return next(self.turns.setdefault(tuple(options), itertools.cycle(options)))

    def some_master(self, rng):
        masters = [run.master for run in self.clients.live(ended=False) if run.master in self.members]
        return rng.choice(masters or self.members)

    def some_host(self, rng):
        units = [unit for run in self.clients.live(ended=False) for unit in run.units.values() if unit.host]
        costly = [
            unit
            for unit in units
            if unit.model.startswith(("voltcell/cells_", "osprey/", "petrel/", "heron/"))
        ]
        return (
            rng.choice(costly if costly and rng.random() < 0.5 else units).host
            if units
            else rng.choice(self.fleet.named("host"))
        )

    # Brokers

    def broker_out(self, rng):
        how, names = self.pick(rng, ["kill", "cut", "pause"]), {self.some_master(rng)}
        if self.minority > 1 and rng.random() < 0.5:
            names.add(rng.choice(self.members))
        with self.claim(names):
            self.out(f"broker {how}", how, names, self.span(rng))

    def any_broker_killed(self, rng):
        """Status does not name the directory's master, so all take turns."""
        with self.claim([name := next(self.turns.setdefault("brokers", itertools.cycle(self.members)))]):
            self.out("broker kill", "kill", [name], rng.uniform(1, 4))

    def broker_crawls(self, rng):
        """It excuses nothing, as it never holds the broker for a quarter of a second."""
        words = ["--seconds", rng.randrange(12, 22), *["--network"] * rng.randrange(2)]
        with self.claim([name := self.some_master(rng)]):
            self.fault("broker crawl", "harmless", [name], lambda: self.fleet.do("slow", name, *words))

    def broker_reboot(self, rng):
        with self.claim(names := [rng.choice(self.members)]):
            self.out("broker reboot", "reboot", names, self.span(rng))

    def broker_term(self, rng):
        def begin():
            os.kill(pid := self.fleet.pid(name), signal.SIGTERM)
            for _ in range(300):
                if stat(pid):
                    time.sleep(0.05)

        with self.claim([name := self.some_master(rng)]):
            if stat(self.fleet.pid(name)):
                self.fault(
                    "broker SIGTERM",
                    "out",
                    [name],
                    begin,
                    self.span(rng) / 2,
                    lambda: self.fleet.do("start", name),
                    how="kill",
                )

    def broker_disk(self, rng):
        lacking = (self.refilling | self.flipped) & set(self.members)
        name = rng.choice(sorted(lacking) if len(lacking) >= self.minority else self.members)
        data, backup = self.fleet.data(name), self.fleet.folder / f"backup-{name}"
        what = self.pick(rng, ["empty", "old", "old", "flipped"][: 4 if self.plan.flips else 3])
        if name in self.flipped and rng.random() < 0.6:
            what = "empty"
        if what == "old" and name not in self.backups:
            what = "backed up"

        def change():
            if what == "backed up":
                shutil.copytree(data, backup)
                self.backups[name] = name in self.flipped
                return
            if what == "flipped":
                flip(list(data.glob("logs.sqlite*")), rng, rng.choice([1, 5, 30, 200]))
                self.flipped.add(name)
                return
            shutil.rmtree(data)
            self.flipped.discard(name)
            if what == "old":
                backup.rename(data)
                if self.backups.pop(name):
                    self.flipped.add(name)

        with self.claim([name]):
            with self.lock:
                if what != "backed up":
                    if len((self.refilling | self.flipped | {name}) & set(self.members)) > self.minority:
                        raise Busy
                    self.refilling.add(name)
            how = rng.choice(["kill", "reboot"])
            self.out(
                "broker kill" if what == "backed up" else f"broker disk {what}",
                how,
                [name],
                self.span(rng) / 4,
                change,
            )

    def broker_disk_fails(self, rng):
        """Writes beyond some offset fail, so that a commit is torn."""

        def limit(size_bytes):
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))

        with self.claim([name := self.some_master(rng)]):
            if not stat(pid := self.fleet.pid(name)):
                raise Busy
            size_bytes = os.path.getsize(self.fleet.nodes[name]["log"]) + rng.randrange(100_000, 600_000)
            self.fault(
                "broker disk fails",
                "partial",
                [name],
                lambda: limit(size_bytes),
                self.span(rng),
                lambda: limit(resource.RLIM_INFINITY),
            )

    def broker_full(self, rng):
        """One disk, or most of them, has next to no room. It needs `shrink_disks`."""

        def begin():
            for name in names:
                with contextlib.suppress(OSError), (self.fleet.data(name) / "filler").open("wb") as filler:
                    os.posix_fallocate(
                        filler.fileno(),
                        0,
                        max(
                            shutil.disk_usage(self.fleet.data(name)).free - rng.choice([0, 65536, 2 << 20]), 1
                        ),
                    )

        names = rng.sample(self.members, rng.choice([1, 1, 2, 3]))
        with self.claim([f"disk of {name}" for name in names]):
            self.fault(
                f"{len(names)} broker disks full",
                "partial",
                names,
                begin,
                self.span(rng) * 1.5,
                lambda: [(self.fleet.data(name) / "filler").unlink(missing_ok=True) for name in names],
            )

    def two_disks(self, rng):
        """Two of three start with empty data, as when no volume was mounted, and later get theirs back."""
        with self.claim(list(self.members), 10):
            *two, whole = rng.sample(self.members, 3)
            if self.refilling or any(self.fleet.health(name) != "up" for name in self.members):
                raise Busy
            aside = {name: self.fleet.folder / f"aside-{name}" for name in two}

            def begin():
                self.fleet.do("kill", *two, *["--lose-memory"] * rng.randrange(2))
                for name in two:
                    self.fleet.data(name).rename(aside[name])
                self.fleet.do("start", *two)

            def lift():
                self.fleet.do("kill", *two)
                for name in two:
                    shutil.rmtree(self.fleet.data(name), ignore_errors=True)
                    aside[name].rename(self.fleet.data(name))
                self.fleet.do("start", *two)

            self.fault("two disks mislaid", "partial", list(self.members), begin, 8, lift, whole=whole)

    def give_up(self, rng):
        """One of three is gone for good, and another reboots. The operator vouches, and replaces one."""
        if self.changes:
            raise Busy
        with self.claim([*self.members, "membership"], 10):
            lost, rebooted = rng.sample(self.members, 2)
            if any(self.fleet.health(name) != "up" for name in self.members):
                raise Busy
            self.changes, began = 2, now()
            self.fleet.do("kill", lost, rebooted, "--lose-memory")
            self.fleet.do("start", rebooted)
            self.members.remove(lost)
            for words in ["vouch"], ["give-up", lost, "--accept-loss"]:
                time.sleep(rng.uniform(4, 6))
                if (done := self.fleet.admin(*words)).returncode:
                    raise RuntimeError(f"convoy broker {words[0]}: {done.stderr.strip()[-400:]}")
            known = set(self.fleet.nodes)
            self.fleet.convoy("fleet", "add-broker", "--dir", self.fleet.dir, timeout=25)
            self.members.extend(sorted(set(self.fleet.refresh()) - known))
            self.record.add(
                "fault",
                kind="a broker given up",
                effect="membership",
                nodes=[lost, rebooted],
                began=began,
                held=began,
                lifted=now(),
                ended=now(),
            )

    def late_request(self, rng):
        """A broker is paused between a request's ticket and the request. Another request on that subject
        is then answered elsewhere."""
        clients, what, who = self.clients, rng.choice(["delete", "delete", "cancel", "submit"]), "straggler"
        runs = [run for run in clients.live(ended=what == "delete") if run.submitted_by != "colleague"]
        if not runs or len(self.members) < 3:
            raise Busy
        run, (late, other) = rng.choice(runs), rng.sample(self.members, 2)
        tag, scenarios = clients._draw(rng, 1)
        with self.claim([late]):
            ticket = clients.call(
                "ticket",
                late,
                who,
                lambda client: {"ticket": list(structs.astuple(client.request(requests.GetTicket()).ticket))},
                0.6,
            )
            if ticket["outcome"] != "ok" or not stat(pid := self.fleet.pid(late)):
                raise Busy
            ticket = requests.Ticket(*ticket["ticket"])
            if what != "submit":
                clients.doomed.add(run.batch)  # so that no other client meddles with it

            def begin():
                os.kill(pid, signal.SIGSTOP)
                if what == "submit":
                    request = requests.Submit(f"key-{tag}", pack_scenarios(scenarios), ticket=ticket)
                    clients.call(
                        "submit",
                        late,
                        who,
                        lambda c: {
                            "batch": (r := c.request(request)).batch,
                            "ids": [[x.id, x.name] for x in r.runs],
                        },
                        0.6,
                        tag=tag,
                        key=request.key,
                        bad=None,
                        scouts=True,
                        names=[s.name for s in scenarios],
                    )
                else:
                    request = (requests.Delete if what == "delete" else requests.Cancel)(
                        run.id, ticket=ticket
                    )
                    clients.call(
                        what, late, who, lambda c: {"said": repr(c.request(request))[:80]}, 0.6, target=run.id
                    )
                if rng.random() < 0.25:
                    return  # then it may take effect
                name, unit = next(iter(scenarios[0].units.items()))
                wrong = structs.replace(
                    scenarios[0],
                    units=scenarios[0].units
                    | {name: structs.replace(unit, parameters={"no_such_thing": 1.0})},
                )
                clients.call(
                    "overtaking",
                    other,
                    who,
                    lambda c: {
                        "said": repr(
                            c.submit([wrong], key=f"key-{tag}")
                            if what == "submit"
                            else c.delete(f"{run.batch}-999")
                        )
                    },
                    what=what,
                    target=tag if what == "submit" else run.id,
                )

            self.fault(
                "broker pause",
                "out",
                [late],
                begin,
                self.span(rng) / 3,
                lambda: os.kill(pid, signal.SIGCONT),
                how="pause",
            )

    def judge(self, rng):
        """A broker's judge is killed, or its notes are damaged."""

        def begin():
            notes = [path for path in find(self.fleet.data(name) / "notes") if path.is_file()]
            for path in notes if what == "notes emptied" else ():
                path.unlink(missing_ok=True)
            flip(notes * (what == "notes flipped"), rng, len(notes))
            for pid in self.fleet.tree(name)["fork server"] if what == "judge kill" else ():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)

        what = rng.choice(["judge kill", "notes emptied", "notes flipped"])
        with self.claim([name := rng.choice(self.members)]), contextlib.suppress(OSError):
            self.fault(what, "harmless", [f"judge of {name}"], begin)

    def partition(self, rng):
        """Some links fail, maybe one way. It needs the splitter."""
        master, host = self.some_master(rng), self.some_host(rng)
        others = [name for name in self.members if name != master]
        rng.shuffle(others)
        supplier = self.hosts[self.fleet.nodes[host]["company"]]
        shapes = {
            "bridge": [(master, other) for other in others[: len(others) // 2]],
            "master from peers": [(master, other) for other in others],
            "master from host": [(master, host)],
            "master from supplier": [(master, name) for name in supplier],
            "master from all hosts": [(master, name) for name in self.fleet.named("host")],
            "split brain with hosts": [(master, other) for other in others]
            + [(other, host) for other in others],
        }
        shape, way = (
            self.pick(rng, list(shapes)),
            rng.choice(["both ways", "both ways", "outbound", "inbound"]),
        )
        pairs = shapes[shape] * (way != "inbound") + [pair[::-1] for pair in shapes[shape]] * (
            way != "outbound"
        )
        with self.claim(["links"]):
            self.fault(
                f"partition {shape}",
                "partial",
                sorted({name for pair in pairs for name in pair}),
                lambda: self.fleet.hold(pairs),
                self.plan.partition_s or self.span(rng),
                lambda: self.fleet.hold([]),
                way=way,
                master=master,
            )

    def majority_out(self, rng):
        names, how = (
            rng.sample(self.members, len(self.members) - self.minority),
            self.pick(rng, ["kill", "pause", "cut", "reboot"]),
        )
        with self.claim(names, 5):
            self.out(f"majority {how}", how, names, self.span(rng))

    def all_brokers(self, rng):
        how = self.pick(rng, ["reboot", "blackout", "cut", "kill", "reboot", "pause"])
        names = list(self.members) + (self.fleet.named("host") if how == "blackout" else [])
        with self.claim(names, 8):
            self.out(
                "all nodes reboot" if how == "blackout" else f"all brokers {how}",
                how.replace("blackout", "reboot"),
                names,
                self.span(rng),
            )

    def membership(self, rng):
        """Adds a broker, and removes another, dead or alive."""
        if self.changes >= 2:
            raise Busy
        with self.claim(["membership"]):
            self.changes += 1
            began, known = now(), set(self.fleet.nodes)
            self.fleet.convoy("fleet", "add-broker", "--dir", self.fleet.dir, timeout=25)
            new = sorted(set(self.fleet.refresh()) - known)
            self.record.add(
                "fault",
                kind="broker added",
                effect="membership",
                nodes=new,
                began=began,
                held=began,
                lifted=now(),
                ended=now(),
            )
            self.members.extend(new)
            if not new:
                return
            name, dead = rng.choice(self.members[:-1]), rng.random() < 0.5
            with self.claim([name], 10):
                began = now()
                if dead:
                    self.fleet.do("kill", name)
                for attempt in range(40):
                    done = self.fleet.admin("remove", name, "--wait", timeout=15)
                    listed = self.fleet.admin("list", "--json")
                    if done.returncode == 0 or (listed.returncode == 0 and f'"{name}"' not in listed.stdout):
                        break
                    self.fleet.do("start", name)  # others may have rebooted, and need it
                    if attempt >= 8 and self.over.is_set():
                        self.record.add(
                            "stuck",
                            t0=began,
                            t1=now(),
                            text=f"removing {name}: {done.stderr[-200:]} {listed.stdout[-1500:]}",
                        )
                        return
                    time.sleep(1)
                self.members.remove(name)
                self.fleet.do("kill", name)
                self.record.add(
                    "fault",
                    kind=f"broker removed {'dead' if dead else 'alive'}",
                    effect="membership",
                    nodes=[name],
                    began=began,
                    held=began,
                    lifted=now(),
                    ended=now(),
                )

    # Sites

    def some_site(self, rng):
        size, site = self.plan.brokers // self.plan.sites, self.pick(rng, range(self.plan.sites))
        return [f"broker-{site * size + i + 1}" for i in range(size)]

    def site_out(self, rng):
        how = rng.choice(["kill", "pause", "cut", "reboot"])
        with self.claim(names := self.some_site(rng), 5):
            self.out(f"site {how}", how, names, rng.choice([self.span(rng), 14]))

    def site_lost(self, rng):
        """With its disks. If it comes alone, a batch is submitted and every result is read before the
        site returns."""

        def meanwhile():
            if self.plan.solo:
                tag, scenarios = self.clients._draw(rng, 2)
                self.clients.submit(None, "survivor", tag, scenarios, None, timeout_s=10.0)
                for run in self.clients.live(ended=True) + self.clients.live(ended=False):
                    self.clients.fetch(None, "survivor", run, True, op="final rows", timeout_s=10.0)
            for name in names:
                shutil.rmtree(self.fleet.data(name))

        if self.refilling or self.flipped:
            raise Busy
        with self.claim(names := self.some_site(rng), 5):
            self.refilling.update(names)
            self.out("site lost with its disks", "reboot", names, 14, meanwhile)

    # Hosts

    def host_out(self, rng):
        how = self.pick(rng, ["kill", "pause", "kill", "cut"])
        with self.claim([name := self.some_host(rng)]):
            self.out(f"host {how}", how, [name], self.span(rng))

    def pack_host_killed(self, rng):
        """The host of the 50 MB pack that has come furthest."""
        runs = [
            run
            for run in self.clients.live(ended=False)
            if run.units and run.units["pack"].host and run.saved_step
        ]
        if not runs:
            raise Busy
        with self.claim([name := max(runs, key=lambda run: run.saved_step).units["pack"].host]):
            self.out("pack's host kill", "kill", [name], self.span(rng))

    def costly_host(self, rng):
        hosts = [
            unit.host
            for run in self.clients.live(ended=False)
            for name, unit in run.units.items()
            if name in ("costly", "flawed", "hoarder", "pure")
            and unit.host
            and 1000 < (run.saved_step or 0) < run.steps - 2000
        ]
        if not hosts:
            raise Busy
        return rng.choice(hosts)

    def costly_supplier_lost(self, rng):
        """So that no early second copy is left to stand in."""
        with self.claim(names := self.hosts[self.fleet.nodes[self.costly_host(rng)]["company"]]):
            self.out("supplier kill", "kill", names, rng.uniform(0, 1))

    def costly_lost(self, rng):
        """A costly unit in mid-run loses its host, so that a snapshot is restored."""
        with self.claim([name := self.costly_host(rng)]):
            self.out("host kill", "kill", [name], rng.uniform(0, 1))

    def costly_emptied(self, rng):
        with self.claim([name := self.costly_host(rng)]):
            data = self.fleet.data(name)
            self.out("host disk empty", "kill", [name], rng.uniform(0, 1), lambda: shutil.rmtree(data))

    def delta_damaged(self, rng):
        """A link of each of some chains is flipped or lost, and then somebody needs them."""

        def begin():
            for path in rng.sample(paths, 1 + len(paths) // 8):
                with contextlib.suppress(OSError):
                    flip([path], rng, 1) if rng.random() < 0.5 else path.unlink()

        walk = os.walk(self.fleet.dir / "vaults")
        if not (
            paths := [Path(top, name) for top, _, names in walk for name in names if name.endswith(".delta")]
        ):
            raise Busy
        self.fault("delta damaged", "harmless", ["heron"], begin, deltas=len(paths))
        self.costly_lost(rng)

    def costly_moved(self, rng):
        self.drain(rng, self.costly_host(rng))

    def driver(self, rng):
        """The process whose threads serve many copies."""

        def send(number):
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(process, number)

        how = rng.choice(["kill", "kill", "stop"])
        with self.claim([name := self.some_host(rng)]):
            try:
                process = os.pidfd_open(rng.choice(self.fleet.tree(name)["driver"]))
            except (IndexError, ProcessLookupError):
                raise Busy from None
            self.fault(
                f"driver {how}",
                "worker",
                [name],
                lambda: send(signal.SIGKILL if how == "kill" else signal.SIGSTOP),
                self.span(rng) * (how == "stop"),
                lambda: how == "stop" and send(signal.SIGCONT),
            )
            os.close(process)

    def driver_storm(self, rng, number=signal.SIGKILL):
        """A supplier's drivers die again and again, so a copy may be lost often in one step."""

        def begin():
            for name in names * 8:
                for pid in self.fleet.tree(name)["driver"]:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, number)
                self.over.wait(2.0 * (number == signal.SIGSTOP))

        with self.claim(names := self.hosts[self.fleet.nodes[self.some_host(rng)]["company"]]):
            self.fault("driver storm", "worker", names, begin)

    def drivers_left_stopped(self, rng):
        """For their host to end. No model may be blamed."""
        self.driver_storm(rng, signal.SIGSTOP)

    def runner(self, rng):
        """One copy of a driver, whose others must not notice."""
        with self.claim([name := self.some_host(rng)]):
            tree = self.fleet.tree(name)
            if not (pids := [pid for pid in tree["worker"] if (stat(pid) or (0, 0))[1] in tree["driver"]]):
                raise Busy
            with contextlib.suppress(ProcessLookupError):
                self.fault("runner kill", "worker", [name], lambda: os.kill(rng.choice(pids), signal.SIGKILL))

    def long_outage(self, rng):
        """A broker is out for over 5 minutes, so that its logs are copied to the others, and then returns."""
        with self.claim([name := self.some_master(rng)], 20):
            self.out("broker long out", rng.choice(["kill", "reboot", "pause", "cut"]), [name], 335)

    def agent(self, rng):
        """The agent alone is stopped while its workers go on, or it is asked to exit."""

        def term():
            os.kill(pid, signal.SIGTERM)
            for _ in range(300):
                if stat(pid):
                    time.sleep(0.05)

        with self.claim([name := self.some_host(rng)]):
            if not stat(pid := self.fleet.pid(name)):
                raise Busy
            if rng.random() < 0.5:
                self.fault(
                    "host SIGTERM",
                    "out",
                    [name],
                    term,
                    self.span(rng) / 2,
                    lambda: self.fleet.do("start", name),
                    how="kill",
                )
            else:
                self.fault(
                    "agent stop",
                    "out",
                    [name],
                    lambda: os.kill(pid, signal.SIGSTOP),
                    self.span(rng),
                    lambda: os.kill(pid, signal.SIGCONT),
                    how="pause",
                )

    def host_disk(self, rng):
        def change():
            if what == "flipped":
                flip(list(find(data)), rng, 25)
            elif what == "old":
                shutil.rmtree(data)
                shutil.copytree(self.fleet.folder / "first-disks" / name, data)
            else:
                shutil.rmtree(data)

        what = rng.choice(["empty", "flipped", "old"])
        with self.claim([name := self.some_host(rng)]):
            data = self.fleet.data(name)
            self.out(f"host disk {what}", "kill", [name], self.span(rng) / 2, change)

    def supplier_out(self, rng):
        names, how = (
            self.hosts[self.fleet.nodes[self.some_host(rng)]["company"]],
            self.pick(rng, ["kill", "pause", "cut"]),
        )
        with self.claim(names, 3):
            self.out(
                f"supplier {how}", how, names, 14 if self.plan.solo else rng.choice([self.span(rng), 14])
            )

    def worker(self, rng):
        def send(number):
            with contextlib.suppress(ProcessLookupError):
                if (found := stat(pid)) and found[1] == parent:
                    os.kill(pid, number)

        role = self.pick(rng, ["worker"] * 5 + ["scout", "scout", "fork server"])
        how = "kill" if role == "fork server" else self.pick(rng, ["kill", "kill", "stop"])
        with self.claim([name := self.some_host(rng)]):
            pids = self.fleet.tree(name)[role]
            if not pids or not (found := stat(pid := rng.choice(pids))):
                raise Busy
            parent, effect = found[1], "harmless" if role == "scout" else "worker"
            if how == "kill":
                self.fault(f"{role} kill", effect, [name], lambda: send(signal.SIGKILL))
            else:
                self.fault(
                    f"{role} stop",
                    effect,
                    [name],
                    lambda: send(signal.SIGSTOP),
                    self.span(rng),
                    lambda: send(signal.SIGCONT),
                )

    def round_trip(self, rng):
        supplier, ms = rng.choice(list(self.hosts)), rng.choice([1, 20, 80, 150, 400])
        with self.claim([f"link of {supplier}"]):
            self.fault(
                "round trip changed",
                "harmless",
                [supplier],
                lambda: self.fleet.do("link", supplier, "--round-trip-ms", ms),
                self.span(rng),
                lambda: self.fleet.do("link", supplier, "--round-trip-ms", rng.randrange(20, 80)),
                ms=ms,
            )

    def licence(self, rng):
        """The licence server refuses for a while, and meanwhile somebody needs it."""

        def begin():
            flag.touch()
            with contextlib.suppress(Busy), self.claim([name := rng.choice(self.hosts["osprey"])]):
                self.out("host kill", "kill", [name], self.span(rng))

        flag = self.fleet.folder / "site" / "no-licence"
        with self.claim(["licence"]):
            self.fault("licence refused", "licence", ["osprey"], begin, self.span(rng), flag.unlink)

    def drain(self, rng, name=None):
        def host(*words):
            return self.fleet.convoy("host", *words, "--config", self.fleet.nodes[name]["config"])

        with self.claim([name := name or self.some_host(rng)]):
            self.fault(
                "host drain",
                "drain",
                [name],
                lambda: host("drain", "--timeout", "10"),
                1.0,
                lambda: host("undrain"),
            )

    # Vaults and models

    def vault(self, rng):
        supplier, what = (
            self.fleet.nodes[self.some_host(rng)]["company"],
            rng.choice(["emptied", "flipped", "flipped", "truncated"]),
        )
        folder = self.fleet.dir / "vaults" / supplier

        def begin():
            with contextlib.suppress(OSError):
                files = [path for path in find(folder) if path.is_file()]
                if what == "flipped":
                    flip(files, rng, len(files) // rng.choice([1, 1, 20]) + 1)
                for path in files if what != "flipped" else ():
                    with contextlib.suppress(OSError):
                        path.unlink() if what == "emptied" else os.truncate(path, path.stat().st_size // 2)

        self.fault(f"vault {what}", "harmless", [supplier], begin)
        if not self.plan.solo and rng.random() < 0.6:  # and then somebody needs it
            with self.claim([name := rng.choice(self.hosts[supplier])]):
                self.out("host kill", "kill", [name], self.span(rng))

    def replace_fmu(self, rng):
        path, source = (
            self.fleet.folder / "models" / f"{SWAPPED}.fmu",
            self.fleet.folder / f"v{1 - self.version}" / "models" / f"{SWAPPED}.fmu",
        )

        def begin():
            if rng.random() < 0.5:
                shutil.copyfile(source, path)  # in place
            else:
                shutil.copyfile(source, path.with_name(".new"))
                path.with_name(".new").rename(path)

        if not source.exists():
            raise Busy
        with self.claim([SWAPPED]):
            self.version = 1 - self.version
            self.fault("FMU replaced", "harmless", [SWAPPED.split("/")[0]], begin, version=self.version)

    # Archives, keys and shares

    def archive_down(self, rng):
        """One or both, as when a mount is missing."""

        def move(old, new):
            for name in names:
                (self.fleet.folder / f"{name}{old}").rename(self.fleet.folder / f"{name}{new}")

        with self.claim(names := rng.sample(ARCHIVES, rng.choice([1, 1, 2]))):
            self.fault(
                f"{len(names)} archives down",
                "archive",
                names,
                lambda: move("", ".away"),
                self.span(rng),
                lambda: move(".away", ""),
            )

    def archive_damaged(self, rng):
        def begin():
            paths = list((self.fleet.folder / ARCHIVES[0]).glob("*/b*/*"))
            for path in rng.sample(paths, len(paths) // 2):
                with contextlib.suppress(OSError):
                    flip([path], rng, 1) if rng.random() < 0.6 else path.unlink()

        self.fault("archive damaged", "harmless", ARCHIVES[:1], begin)

    def archive_pruned(self, rng):
        self.fault("archives pruned", "harmless", ARCHIVES, self.fleet.prune)

    def forget_caches(self):
        with self.claim(names := list(self.members), 30):
            self.out("all brokers kill", "kill", names, 0)

    def rotate(self, rng):
        def begin():
            said = self.fleet.convoy("rotate", self.fleet.dir).stdout
            self.record.add("rotation", t0=now(), number=int(re.search(r"intermediate (\d+)", said)[1]))

        with self.claim(["membership"]):  # one operator does both
            self.fault("keys rotated", "harmless", ["authority"], begin)

    def share(self, rng):
        words = "share", "rival", rng.choice([1, 2, 4])
        self.fault("share changed", "harmless", ["rival"], lambda: self.fleet.admin(*words))

    # Running

    def _lane(self, weights, rng):
        kinds = [
            kind
            for kind, weight in weights.items()
            for _ in range(-(-weight // 2) if self.plan.solo else weight)
        ]
        rng.shuffle(kinds)
        while not self.over.wait(self.plan.gap_s * (1 if self.plan.solo else rng.uniform(0, 2))):
            for _ in range(5):
                try:
                    getattr(self, self.pick(rng, kinds))(rng)
                    break
                except Busy:
                    continue
                except Exception as error:
                    self.record.add("harness", t0=now(), text=f"nemesis: {error!r}")
                    break

    def _supervise(self):
        """Starts what has exited by itself, notes refilled brokers, and looks for listening hosts."""
        looked = now()
        while not self.finished.wait(0.3):
            try:
                for name in [*self.members, *self.fleet.named("host")]:
                    if not stat(self.fleet.pid(name)):
                        with contextlib.suppress(Busy), self.claim([name]):
                            if not stat(self.fleet.pid(name)):
                                if name in self.flipped:
                                    self.refilling.add(name)
                                began = now() - 1
                                self.fleet.do("start", name)
                                self.record.add(
                                    "fault",
                                    kind="exit",
                                    effect="out",
                                    how="kill",
                                    nodes=[name],
                                    began=began,
                                    held=now(),
                                    lifted=began,
                                    ended=now(),
                                    damaged=name in self.flipped,
                                )
                for name in self.refilling - self.taken:
                    with contextlib.suppress(Busy), self.claim([name]):
                        if self.fleet.health(name) == "up":
                            self.refilling.discard(name)
                            self.record.add("refilled", t0=now(), node=name)
                if now() - looked > 15:
                    looked, (count, found) = now(), self.fleet.listeners()
                    self.record.add("sockets", t0=looked, processes=count, listening=found)
            except Exception as error:
                self.record.add("harness", t0=now(), text=f"supervisor: {error!r}")

    def start(self):
        groups = {
            "brokers": BROKER_FAULTS,
            "hosts": HOST_FAULTS,
            "stores": STORE_FAULTS,
            "disks": {"broker_disk": 6, "broker_out": 2, "all_brokers": 1},
            "members": {"membership": 1},
            "links": {"partition": 1},
            "sites": {"site_out": 2, "site_lost": 1},
            "sites in turn": {"site_lost": 1},
            "pack": {"pack_host_killed": 1},
            "late": {"late_request": 4},
            "costly": {"costly_lost": 1},
            "costly supplier": {"costly_supplier_lost": 1},
            "moves": {"costly_emptied": 1, "costly_moved": 1, "delta_damaged": 2},
            "drivers": {"driver": 12},
            "driver storms": {"driver_storm": 6},
            "stopped drivers": {"drivers_left_stopped": 1},
            "archives": {"archive_down": 1, "archive_damaged": 1, "archive_pruned": 1},
            "rotate": {"rotate": 1},
            "shares": {"share": 10},
            "runners": {"runner": 1},
            "any broker": {"any_broker_killed": 1},
            "crawl": {"broker_crawls": 8},
            "long": {"long_outage": 1},
            "odd": {"licence": 2, "judge": 3},
            "full": {"broker_full": 1},
            "two disks": {"two_disks": 1},
            "give-up": {"give_up": 1, "broker_out": 1},
            "outages": {
                name: weight
                for name, weight in BROKER_FAULTS.items()
                if name not in ("broker_disk", "membership")
            },
            "power": {"all_brokers": 2, "majority_out": 1, "broker_reboot": 1},
        }
        lanes = [
            {k: v for group in lane.split("+") for k, v in groups[group].items()} for lane in self.plan.lanes
        ]
        if self.plan.solo:
            lanes = [lane | {"membership": 0} for lane in lanes]
        self.threads = [
            threading.Thread(
                target=self._lane, args=(lane, random.Random(f"{self.seed}/lane/{i}")), daemon=True
            )
            for i, lane in enumerate(lanes)
        ]
        self.supervisor = threading.Thread(target=self._supervise, daemon=True)
        for thread in (*self.threads, self.supervisor):
            thread.start()

    def heal(self):
        self.over.set()
        for thread in self.threads:
            thread.join(240)

    def stop(self):
        self.over.set()
        self.finished.set()
        self.supervisor.join(60)
