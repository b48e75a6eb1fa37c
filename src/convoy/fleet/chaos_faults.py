"""The faults that `convoy fleet chaos` makes. Each one ends by itself, and goes into the record."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Literal

import psutil

from convoy.checker.events import NEVER_S, Effect, Fault, Inspection
from convoy.client.api import Client
from convoy.errors import ConvoyError
from convoy.fleet.chaos_clients import PATIENCE_S, Customers
from convoy.fleet.fleet import Fleet
from convoy.wire.messages.admin import RemoveBroker
from convoy.wire.messages.requests import BrokerList, GetBrokers

Disk = Literal["its own", "an empty", "an old", "a damaged"]
Lasting = float | threading.Event  # for so many seconds, or until it is set
_DISKS: list[Disk] = ["an empty", "an old", "a damaged"]
_ROUND_TRIPS_MS = [0, 8, 70, 150]
_AMBUSH_S = 15.0
_DEAD_S = 5.0  # a host that is silent for so long has lost its units
_GUEST_S = 5.0  # an added broker is given runs once it has been up for 3 s


class Faults:
    """Each method in `KINDS` takes its dice and how long the fault lasts, and may run beside the others.

    A node has one fault at a time. Never do more brokers lack data than docs/guarantees.md allows.
    """

    def __init__(self, fleet: Fleet, customers: Customers, replicas: int) -> None:
        self.fleet, self.customers, self._writer = fleet, customers, customers.writer
        self._minority = replicas // 2
        self._nodes = {node.name: node for node in fleet.status()}
        self.brokers = [name for name, node in self._nodes.items() if node.role == "broker"]
        self.hosts = [name for name, node in self._nodes.items() if node.role == "host"]
        self.stopping = threading.Event()  # ends every fault early
        self._lock = threading.Lock()
        self._taken: set[str] = set()
        self._refilling: set[str] = set()
        self._damaged: set[str] = set()  # until emptied: damage is found only when a record is read

    def broker(self, dice: Random, seconds: float) -> None:
        self.outage(dice, seconds, [self._busy_broker(dice)])

    def brokers_together(self, dice: Random, seconds: float) -> None:
        self.outage(dice, seconds, dice.sample(self.brokers, dice.randint(1, len(self.brokers))))

    def all_but_one_broker(self, dice: Random, seconds: float) -> None:
        survivor = self._busy_broker(dice)
        self.outage(dice, seconds, [name for name in self.brokers if name != survivor])

    def site(self, dice: Random, seconds: float) -> None:
        self.outage(dice, seconds, self._site_of(self._busy_broker(dice))[1])

    def site_disks(self, dice: Random, seconds: float) -> None:
        """A whole site comes back with empty or old disks."""
        with self._take(self._site_of(self._busy_broker(dice))[1]) as names:
            disk = dice.choice(_DISKS[:2]) if names and self._may_lose_data(*names) else "its own"
            self._kill(dice, seconds, names, lose_memory=True, disk=disk)

    def _site_of(self, broker: str) -> tuple[str, list[str]]:
        """Its name, and its brokers."""
        sites = {site: [node.name for node in nodes] for site, nodes in self.fleet.layout.sites().items()}
        site = next(site for site, names in sites.items() if broker in names)
        return site, [name for name in sites[site] if name in self.brokers]

    def broker_restart(self, dice: Random, seconds: float) -> None:
        """As for an upgrade. It goes on answering for a while, so the outage is never sure."""
        with self._take([self._busy_broker(dice)]) as names:
            for node in self.fleet.status(*names) if names else ():
                with (
                    self._recorded("outage", "SIGTERM", names),
                    contextlib.suppress(psutil.Error, IndexError),
                ):
                    process = psutil.Process(node.pids[0])
                    process.terminate()
                    while process.status() != psutil.STATUS_ZOMBIE and not self.stopping.wait(0.05):
                        pass
                self.fleet.kill(*names)
                self.fleet.start(*names)

    def broker_disk(self, dice: Random, seconds: float) -> None:
        name = dice.choice(sorted(self._damaged) * 4 + self.brokers)
        self.swap_disk(dice, seconds, name, dice.choice(_DISKS))

    def guest(self, dice: Random, seconds: float, until: threading.Event | None = None) -> None:
        """A broker is added, takes over its share, and is removed. Other faults come meanwhile."""
        with self._take(["a guest"]) as free, contextlib.ExitStack() as stack:
            names: list[str] = []
            hold = stack.enter_context(self._recorded("guest", "added and removed", names))
            names += self._add_broker() if free else []
            if names:
                stack.callback(self.fleet.kill, *names)
                hold(until or _GUEST_S + seconds)
                self._see_off(dice, seconds, names[0])

    def successor(self, dice: Random, seconds: float) -> None:
        """A broker is added for good, and a founder is removed, alive or dead. Clients know only founders."""
        with self._take(["a guest"]) as free, contextlib.ExitStack() as stack:
            began_s, founder = self._writer.now_s(), self._busy_broker(dice)
            site = self._site_of(founder)[0]
            if not free or self.customers.leavers or not (names := self._add_broker(site)):
                return
            times = {"held_s": self._writer.now_s(), "lifted_s": NEVER_S, "ended_s": NEVER_S}
            guest = Fault(
                effect="guest", what="added", nodes=names, shared=False, began_s=began_s, copies=None, **times
            )
            self._writer.add(guest)
            with self._lock:
                self._nodes |= {node.name: node for node in self.fleet.status(*names)}
                self.brokers = self.brokers + names
            if not stack.enter_context(self._take([founder])):
                return
            if dice.random() < 0.5 and self._may_lose_data(founder):
                stack.enter_context(self._recorded("outage", "dead for good", [founder]))
                self.fleet.kill(founder)
            with self._recorded("removal", "removed", [founder]):
                self._see_off(dice, seconds, founder)
            self.fleet.kill(founder)
            with self._lock:
                self.customers.leavers.add(founder)
                self.brokers = [name for name in self.brokers if name != founder]
                self._refilling.discard(founder)
                self._damaged.discard(founder)

    def _add_broker(self, site: str | None = None) -> list[str]:
        """Or none: adding needs a majority, and holds the fleet's other commands up."""
        with self._take(self.brokers) as names:
            if names != self.brokers or self._damaged:
                return []
            self.fleet.wait_ready(name := self.fleet.add_broker(site=site))
            return [name]

    def _see_off(self, dice: Random, seconds: float, name: str) -> None:
        with ThreadPoolExecutor(1) as pool:
            removal = pool.submit(self._remove, name)
            if dice.random() < 0.5:
                time.sleep(dice.uniform(0.0, 1.0))
                self.outage(dice, seconds, [name], dice.choice(["pause", "cut"]))
        findings = [] if removal.result() else [f"{name} is listed {PATIENCE_S:g} s after its removal"]
        self._writer.add(Inspection(of="members", amount=1, findings=findings))

    def _remove(self, name: str) -> bool:
        deadline_s = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline_s and not self.stopping.wait(0.3):
            with contextlib.suppress(ConvoyError), Client(self.fleet.operator_profile, 2.0) as operator:
                listed = operator.session.ask(GetBrokers(), BrokerList)
                found = [broker for broker in listed.brokers if broker.name == name]
                if not found and not listed.stale:
                    return True
                if found and not found[0].leaving:
                    operator.request(RemoveBroker(name))
        return False

    def power_cut(self, dice: Random, seconds: float) -> None:
        with self._take(self.brokers + dice.choice([[], [], self.hosts])) as names:
            self._kill(dice, seconds, names, lose_memory=True)

    def host(self, dice: Random, seconds: float) -> None:
        self.outage(dice, seconds, [self._busy_host(dice)])

    def costly_host(self, dice: Random, seconds: float) -> None:
        """For long enough that a snapshot is restored."""
        if host := self._costly_host():
            self.outage(dice, seconds + _DEAD_S, [host])

    def costly_drain(self, dice: Random, seconds: float) -> None:
        """So that an image is moved."""
        self.drain(dice, seconds + _DEAD_S, self._costly_host())

    def second_copy(self, dice: Random, seconds: float) -> None:
        """The other hosts of a run's dearest unit, as soon as that is being computed a second time."""
        deadline_s = time.monotonic() + _AMBUSH_S
        while time.monotonic() < deadline_s and not self.stopping.wait(0.1):
            if runs := [run for run in self.customers.running() if run.repeated_step]:
                first = max(dice.choice(runs).units.values(), key=lambda unit: unit.step_cost_s or 0.0).host
                company = self._nodes[first].company if first in self._nodes else None
                others = [
                    name for name in self.hosts if self._nodes[name].company == company and name != first
                ]
                self.outage(dice, seconds + _DEAD_S, others)
                return

    def _costly_host(self) -> str | None:
        """That of the unit that is dearest to replay."""
        costs: dict[str, float] = {}
        for run in self.customers.running():
            for unit in run.units.values():
                if unit.host and unit.step_cost_s and run.saved_step and run.saved_step < run.steps:
                    costs[unit.host] = max(costs.get(unit.host, 0.0), unit.step_cost_s * run.saved_step)
        return max(costs, key=costs.__getitem__, default=None)

    def after_stand_in(self, dice: Random, seconds: float) -> None:
        """The master or the survivor's host, as soon as a run's second copy has stood in for its first."""
        deadline_s = time.monotonic() + _AMBUSH_S
        while time.monotonic() < deadline_s and not self.stopping.wait(0.1):
            runs = self.customers.running()
            if survivors := [(run, each.unit) for run in runs for each in run.recoveries if each.stood_in]:
                run, unit = dice.choice(survivors)
                victim = dice.choice([run.master, run.units[unit].host])
                self.outage(dice, seconds, [victim] if victim and victim in self._nodes else [])
                return

    def host_disk(self, dice: Random, seconds: float) -> None:
        self.swap_disk(dice, seconds, self._busy_host(dice), dice.choice(_DISKS))

    def master_and_host(self, dice: Random, seconds: float) -> None:
        runs = self.customers.running()
        if runs and (run := dice.choice(runs)).master:
            host = dice.choice(list(run.units.values())).host
            self.outage(dice, seconds, [name for name in (run.master, host) if name and name in self._nodes])

    def supplier(self, dice: Random, seconds: float) -> None:
        company = self._nodes[self._busy_host(dice)].company
        self.outage(dice, seconds, [name for name in self.hosts if self._nodes[name].company == company])

    def route(self, dice: Random, seconds: float) -> None:
        """A supplier's delay changes under its open connections, and then changes back."""
        company, round_trip_ms = self._nodes[self._busy_host(dice)].company, dice.choice(_ROUND_TRIPS_MS)
        with self._take([f"{company}'s route"]) as names:
            if names:
                with self._recorded("harmless", f"a round trip of {round_trip_ms} ms", names) as hold:
                    self.fleet.link(company, round_trip_ms)
                    hold(seconds)
                    self.fleet.link(company, self.fleet.layout.lines[company].round_trip_ms)

    def slow_node(self, dice: Random, seconds: float) -> None:
        """A broker or a host crawls, or its traffic jitters. It still answers, so no outage is sure."""
        share, network = dice.choice([0.3, 0.9]), dice.random() < 0.5
        what = f"{'traffic' if network else 'processes'} held for {share:.0%} of the time"
        victim = dice.choice([self._busy_broker, self._busy_host])(dice)
        with self._take([victim]) as names, self._recorded("outage", what, names):
            if names:
                self.fleet.slow(names, 2 * seconds, share, network)

    def partition(self, dice: Random, seconds: float) -> None:
        """A broker loses some of the others and some hosts. All still reach the rest, so nothing is sure."""
        broker = self._busy_broker(dice)
        others = [name for name in self.brokers + self.hosts if name != broker and dice.random() < 0.5]
        with self._take([broker, *others]) as names, self._recorded("outage", "partition", names):
            if len(names) > 1:
                self.fleet.partition(names[:1], names[1:])
                self.stopping.wait(seconds)
                self.fleet.heal(*names)

    def worker(self, dice: Random, seconds: float) -> None:
        """Any of a host's processes but the agent and the scouts."""
        self._hit_process(dice, seconds, "worker", scout=False)

    def scout(self, dice: Random, seconds: float) -> None:
        self._hit_process(dice, seconds, "harmless", scout=True)

    def drain(self, dice: Random, seconds: float, host: str | None = None) -> None:
        def command(*words: str) -> None:
            config = self._nodes[names[0]].config
            subprocess.run(
                [sys.executable, "-m", "convoy", "host", *words, "--config", config], capture_output=True
            )

        with self._take([host or self._busy_host(dice)]) as names:
            if names:
                with self._recorded("drain", "drain", names) as hold:
                    hold(0.0)
                    command("drain", "--timeout", f"{seconds + 1:.1f}")
                    command("undrain")

    def vault(self, dice: Random, seconds: float) -> None:
        company = self._nodes[self._busy_host(dice)].company
        vault, what = self.fleet.folder / "vaults" / company, dice.choice(["away", "emptied", "damaged"])
        with self._take([f"{company}'s vault"]) as names, self._recorded("harmless", what, names) as hold:
            if names and what == "damaged":
                _damage(dice, vault, files=1000)
            elif names and what == "emptied":
                shutil.rmtree(vault, ignore_errors=True)
            elif names:
                with contextlib.suppress(FileNotFoundError):
                    away = vault.rename(vault.with_name(f"{company}.{dice.random()}"))
                    hold(seconds)
                    shutil.copytree(away, vault, dirs_exist_ok=True)

    def outage(self, dice: Random, seconds: Lasting, wanted: Sequence[str], how: str | None = None) -> None:
        how = how or dice.choice(["kill", "pause", "cut"])
        with self._take(wanted) as names:
            if how == "kill":
                self._kill(dice, seconds, names, lose_memory=dice.random() < 0.3)
            elif names:
                fleet = self.fleet
                do, undo = (fleet.pause, fleet.resume) if how == "pause" else (fleet.cut, fleet.heal)
                with self._recorded("outage", how, names) as hold:
                    do(*names)
                    hold(seconds)
                    undo(*names)

    def swap_disk(self, dice: Random, seconds: float, name: str, disk: Disk) -> None:
        """An old disk is a copy from an earlier death. A broker keeps its own if too many would lack data."""
        with self._take([name]) as names:
            if name in self.brokers and not (names and self._may_lose_data(name)):
                disk = "its own"
            self._kill(dice, seconds, names, lose_memory=dice.random() < 0.5, disk=disk)

    def restart_the_dead(self) -> None:
        """As a service manager would. Only a broker with a damaged disk may have exited by itself."""
        with self._lock:
            free = [name for name in self._nodes if name not in self._taken | self.customers.leavers]
            dead = [node.name for node in self.fleet.status(*free) if node.state == "dead"] if free else []
            findings = [f"{name} exited by itself" for name in dead if name not in self._damaged]
            self._writer.add(Inspection(of="processes", amount=len(free), findings=findings))
            if dead:
                with self._recorded("outage", "exited", dead):
                    self.fleet.start(*dead)

    def _kill(
        self,
        dice: Random,
        seconds: Lasting,
        names: list[str],
        lose_memory: bool = False,
        disk: Disk = "its own",
    ) -> None:
        if not names:
            return
        what = f"{'reboot' if lose_memory else 'kill'}, back with {disk} disk"
        with self._recorded("outage", what, names) as hold:
            self.fleet.kill(*names, lose_memory=lose_memory)
            for name in names:
                self._change_disk(dice, name, disk)
            hold(seconds)
            for name in dice.sample(names, len(names)):
                self.fleet.start(name)
                time.sleep(dice.uniform(0.0, 1.0) if name in self.brokers and len(names) > 1 else 0.0)

    def _change_disk(self, dice: Random, name: str, disk: Disk) -> None:
        data = Path(self._nodes[name].data)
        backup = self.fleet.folder / "backups" / name
        if disk == "its own":
            if name not in self._damaged and (not backup.exists() or dice.random() < 0.5):
                shutil.rmtree(backup, ignore_errors=True)
                shutil.copytree(data, backup, symlinks=True)
        elif disk == "a damaged":
            self._damaged.update({name} & set(self.brokers))
            _damage(dice, data, files=3)
        else:
            self._damaged.discard(name)
            shutil.rmtree(data)
            if disk == "an old" and backup.exists():
                shutil.copytree(backup, data, symlinks=True)
            data.mkdir(exist_ok=True)

    def _may_lose_data(self, *names: str) -> bool:
        """If so, each counts as lacking data until it says that it is `up`."""
        for other in self._refilling - self._taken:
            with contextlib.suppress(ConvoyError), Client(self.fleet.operator_profile, 1.0) as operator:
                listed = operator.session.ask(GetBrokers(), BrokerList).brokers
                if other not in self._taken and any(b.name == other and b.state == "up" for b in listed):
                    self._refilling.discard(other)
        with self._lock:
            lacking = self._refilling | self._damaged | {*names}
            in_one_site = len(self.fleet.layout.sites()) >= 3 and lacking <= {*self._site_of(names[0])[1]}
            allowed = len(lacking) <= self._minority or in_one_site
            self._refilling.update(names if allowed else [])
        return allowed

    def _hit_process(self, dice: Random, seconds: float, effect: Effect, scout: bool) -> None:
        with self._take([self._busy_host(dice)]) as names, contextlib.suppress(psutil.NoSuchProcess):
            pids = self.fleet.status(*names)[0].pids if names else []
            found = [
                process
                for process in map(psutil.Process, pids[1:])
                if (process.name() == "convoy-scout") == scout
            ]
            if not found:
                return
            process, pause = dice.choice(found), dice.random() < 0.3
            what = f"{'pause' if pause else 'kill'} {'scout' if scout else 'worker'} {process.pid}"
            copies = process.num_threads() if process.name() == "convoy-driver" else None
            shared = process.ppid() == pids[0] or copies is not None
            with self._recorded(effect, what, names, shared, copies) as hold:
                process.send_signal(signal.SIGSTOP if pause else signal.SIGKILL)
                hold(seconds if pause else 0.0)
                if pause:
                    process.resume()

    def _busy_broker(self, dice: Random) -> str:
        masters = [run.master for run in self.customers.running()]
        return dice.choice(self.brokers + [name for name in masters if name and name in self.brokers])

    def _busy_host(self, dice: Random) -> str:
        used = [unit.host for run in self.customers.running() for unit in run.units.values() if unit.host]
        return dice.choice(sorted(set(used)) or self.hosts)

    @contextlib.contextmanager
    def _take(self, wanted: Sequence[str]) -> Iterator[list[str]]:
        """Those of the nodes that have no fault yet."""
        with self._lock:
            names = [name for name in wanted if name not in self._taken | self.customers.leavers]
            self._taken.update(names)
        try:
            yield names
        finally:
            with self._lock:
                self._taken.difference_update(names)

    @contextlib.contextmanager
    def _recorded(
        self, effect: Effect, what: str, names: list[str], shared: bool = False, copies: int | None = None
    ) -> Iterator[Callable[[Lasting], None]]:
        """Gives the function that waits while the fault is surely in force."""
        began_s = held_s = lifted_s = self._writer.now_s()

        def hold(seconds: Lasting) -> None:
            nonlocal held_s, lifted_s
            held_s = self._writer.now_s()
            seconds.wait() if isinstance(seconds, threading.Event) else self.stopping.wait(seconds)
            lifted_s = self._writer.now_s()

        try:
            yield hold
        finally:
            times = {
                "began_s": began_s,
                "held_s": held_s,
                "lifted_s": lifted_s,
                "ended_s": self._writer.now_s(),
            }
            if names:
                self._writer.add(
                    Fault(effect=effect, what=what, nodes=names, shared=shared, copies=copies, **times)
                )


Kinds = dict[Callable[[Faults, Random, float], None], int]  # and how often each is drawn

SITE_KINDS: Kinds = {Faults.site: 10, Faults.site_disks: 5}
KINDS: Kinds = {
    Faults.broker: 4,
    Faults.brokers_together: 1,
    Faults.all_but_one_broker: 2,
    Faults.broker_restart: 1,
    Faults.broker_disk: 4,
    Faults.guest: 3,
    Faults.successor: 2,
    Faults.power_cut: 1,
    Faults.host: 4,
    Faults.costly_host: 5,
    Faults.costly_drain: 2,
    Faults.second_copy: 2,
    Faults.after_stand_in: 3,
    Faults.host_disk: 2,
    Faults.master_and_host: 2,
    Faults.supplier: 3,
    Faults.route: 2,
    Faults.worker: 3,
    Faults.scout: 1,
    Faults.drain: 2,
    Faults.vault: 2,
    Faults.slow_node: 3,
    Faults.partition: 2,
}


def _damage(dice: Random, folder: Path, files: int) -> None:
    """Flips bits in some files, zeroes a sector of them, or cuts them short."""
    found = (Path(parent, name) for parent, _, names in os.walk(folder) for name in names)
    paths = sorted(path for path in found if not path.is_symlink())  # a link may lead out of the folder
    for path in dice.sample(paths, min(files, len(paths))):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            size, how = os.fstat(file.fileno()).st_size, dice.choice(["flip", "flip", "zero", "shorten"])
            for _ in range(dice.randint(1, 8) if size else 0):
                at = file.seek(dice.randrange(size))
                if how == "shorten":
                    file.truncate()
                    break
                old = os.pread(file.fileno(), 512, at)
                new = bytes([old[0] ^ 1 << dice.randrange(8)]) if how == "flip" else bytes(len(old))
                os.pwrite(file.fileno(), new, at)
