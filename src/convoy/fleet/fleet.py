"""A whole deployment on one machine, with faults on demand.

    with Fleet.up("fleet.toml", "run") as fleet:
        client = Client(fleet.profile)
        fleet.kill("broker-2")

A Fleet holds no state: all of it is in its folder, so any process may command the same fleet.
"""

import fcntl
import os
import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Literal, Self

from msgspec import Struct

from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.fleet import processes, startup
from convoy.fleet.controls import RelayControls
from convoy.fleet.layout import (
    AUTHORITY_FOLDER,
    CONTROLS_FILE,
    LAYOUT_FILE,
    MAX_ROUND_TRIP_MS,
    OPERATOR_PROFILE,
    PROFILE,
    RELAY_FOLDER,
    Layout,
    Node,
    node_folder,
    read_layout,
    witness_root,
)
from convoy.text import quoted, suggestion

_SLOW_CYCLE_S = 0.05, 0.25
_NEWS_S = 1.0  # by then a host has heard what the brokers have saved


class NodeStatus(Struct):
    """A node, as `convoy fleet status` shows it."""

    name: str
    role: Literal["broker", "host"]
    company: str
    pids: list[int]  # the main one first
    data: str
    state: Literal["up", "paused", "dead"]
    cut: bool
    log: str
    config: str
    address: str | None


class Traffic(Struct):
    """What a supplier's hosts have sent and received since `up`, TLS included."""

    sent_bytes: int = 0
    received_bytes: int = 0


class Fleet:
    """Wherever a method takes names, each is a node's, a supplier's or a site's."""

    def __init__(self, folder: Path | str) -> None:
        self.folder = Path(folder).resolve()
        self.profile = self.folder / PROFILE
        self.operator_profile = self.folder / OPERATOR_PROFILE
        self._relay = self.folder / RELAY_FOLDER

    @classmethod
    def up(
        cls,
        description_file: Path | str,
        folder: Path | str,
        on_progress: Callable[[int, int], None] = lambda ready, nodes: None,
    ) -> Self:
        """Returns once every host offers its models. If it fails, nothing is left running."""
        from convoy.fleet import (  # slow to import, and faults must be prompt
            description,
            provision,
            returning,
        )

        path, fleet = Path(description_file), cls(folder)
        described = description.read(path)
        fleet._claim_folder()
        with fleet._locked():
            earlier = fleet.layout if (fleet.folder / LAYOUT_FILE).exists() else None
            if earlier and any(processes.is_running(fleet._home(node)) for node in earlier.nodes):
                raise Refused(f"{folder}: its fleet is already up; stop it with `convoy fleet down`")
            fleet._stop()
            layout = provision.plan(described, path, earlier)
            try:
                returning.mark(fleet.folder)
                for note in fleet.folder.glob("nodes/*/*/home"):  # a fleet moves whole, with its hosts
                    note.unlink()
                provision.write(fleet.folder, layout, described, path)
                fleet._start_all(layout, on_progress)
                if earlier and (earlier.described_sites, layout.described_sites) != (1, 1):
                    fleet._set_sites(layout)
            except OSError as error:
                fleet._stop()
                raise ConvoyError(f"the fleet cannot start: {error}") from None
            except BaseException:
                fleet._stop()
                raise
        return fleet

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.down()

    @property
    def layout(self) -> Layout:
        return read_layout(self.folder)

    def is_up(self) -> bool:
        """Whether the relay runs. Without it no node reaches another."""
        return processes.is_running(self._relay)

    def down(self) -> None:
        """Ends every process at once, as a power cut would. All that was saved stays."""
        read_layout(self.folder)
        with self._locked():
            self._stop()

    def status(self, *names: str) -> list[NodeStatus]:
        """Of all nodes, unless some are named."""
        layout, controls = self.layout, self._controls()
        nodes, slots = self._named(names) if names else layout.nodes, layout.slots()
        statuses = []
        for node, found in zip(nodes, processes.find(self._homes(nodes)), strict=True):
            home = self._home(node)
            running = found and processes.is_running(home)
            statuses.append(
                NodeStatus(
                    node.name,
                    node.role,
                    node.company,
                    pids=[process.pid for process in found],
                    data=str(home / "data"),
                    state="dead" if not running else "paused" if found[0].state == "T" else "up",
                    cut=controls.is_cut(slots[node.name]),
                    log=str(home / processes.LOG_FILE),
                    config=str(home / f"{node.role}.toml"),
                    address=node.address,
                )
            )
        return statuses

    def traffic(self) -> dict[str, Traffic]:
        layout, controls = self.layout, self._controls()
        slots, totals = layout.slots(), {supplier: Traffic() for supplier in layout.lines}
        for node in layout.nodes:
            if node.role == "host":
                totals[node.company].sent_bytes += controls.sent_bytes(slots[node.name])
                totals[node.company].received_bytes += controls.received_bytes(slots[node.name])
        return totals

    def model_problems(self) -> list[str]:
        """Why models are not on offer, as each supplier's first host reports."""
        from convoy.host.owner import config, status_file

        problems = []
        for supplier in self.layout.lines:
            settings = config.load(node_folder(self.folder, f"{supplier}-1") / "host.toml")
            with suppress(Unavailable):
                now = status_file.read(settings)
                problems += [f"{settings.models / name}.fmu: {why}" for name, why in now.problems.items()]
                if not (now.models or now.problems or any(settings.models.glob("*.fmu"))):
                    problems.append(f"{settings.models}: holds no .fmu file")
        return problems

    def closings(self) -> list[str]:
        """The recorded limits that are stricter than the description, and how to lift them."""
        from convoy.host.owner import config, status_file

        found, asked_at = [], time.time()
        for supplier in self.layout.lines:
            settings = config.load(path := node_folder(self.folder, f"{supplier}-1") / "host.toml")
            with suppress(Unavailable):
                # A host that started later may have lifted its limit since this one's last report.
                while (now := status_file.read(settings)).closed and now.written_at < asked_at + _NEWS_S:
                    time.sleep(0.1)
                for model, texts in now.closed.items():
                    found += [f"{supplier}/{model}: {text}, with --config {path}" for text in texts]
        return found

    def kill(self, *names: str, lose_memory: bool = False) -> None:
        """SIGKILL. With `lose_memory`, a broker's witness goes too, as when its machine restarts."""
        nodes = self._named(names)
        processes.send(self._homes(nodes), signal.SIGKILL)
        for node in nodes if lose_memory else ():
            shutil.rmtree(witness_root(self.folder) / node.name, ignore_errors=True)

    def start(self, *names: str) -> None:
        """Starts those that are dead, and returns without waiting for them to be ready."""
        nodes = self._named(names)
        with self._locked():
            self._require_up()
            dead = [node for node in nodes if not processes.is_running(self._home(node))]
            processes.send(self._homes(dead), signal.SIGKILL)  # workers may have outlived their agent
            for node in dead:
                startup.start(self.folder, node)

    def pause(self, *names: str) -> None:
        processes.send(self._homes(self._named(names)), signal.SIGSTOP)

    def resume(self, *names: str) -> None:
        processes.send(self._homes(self._named(names)), signal.SIGCONT)

    def cut(self, *names: str) -> None:
        """Silently holds all their traffic. The cut outlasts `kill` and `start`."""
        self._set_cut(names, True)

    def heal(self, *names: str) -> None:
        self._set_cut(names, False)
        self._set_side(names, 0)

    def partition(self, *sides: Sequence[str]) -> None:
        """Cuts the traffic between these groups only, until their nodes are healed."""
        self._require_up()
        nodes = [node.name for names in sides for node in self._named(names)]
        if len(sides) < 2 or len(set(nodes)) < len(nodes):
            raise Refused("a partition takes two groups or more, with no node in two")
        for number, names in enumerate(sides, 1):
            self._set_side(names, number)

    def slow(self, names: Sequence[str], seconds: float, share: float = 0.9, network: bool = False) -> None:
        """Meanwhile their processes, or else their traffic, are held for that share of the time.

        The holds are of random length, and too short for anyone to give a node up.
        """
        if not (0 < share < 1 and seconds >= 0):
            raise Refused("the share must lie between 0 and 1, and the seconds cannot be negative")
        self._require_up()
        nodes, slots, controls = self._named(names), self.layout.slots(), self._controls()
        groups = {each.group for found in processes.find(self._homes(nodes)) for each in found}

        def hold(is_held: bool) -> None:
            for node in nodes if network else ():
                controls.set_cut(slots[node.name], is_held)
            for group in () if network else list(groups):
                try:
                    os.killpg(group, signal.SIGSTOP if is_held else signal.SIGCONT)
                except ProcessLookupError:
                    groups.remove(group)

        until_s = time.monotonic() + seconds
        try:
            while time.monotonic() < until_s:
                cycle_s = random.uniform(*_SLOW_CYCLE_S)
                for is_held, part in (True, share), (False, 1 - share):
                    hold(is_held)
                    time.sleep(part * cycle_s)
        finally:
            hold(False)

    def link(self, supplier: str, round_trip_ms: float) -> None:
        """Changes the supplier's delay while its connections stay up. It holds until `down`."""
        layout = self.layout
        if supplier not in layout.lines:
            raise Refused(f"the fleet has no supplier {quoted(supplier)}{suggestion(supplier, layout.lines)}")
        if not 0 <= round_trip_ms <= MAX_ROUND_TRIP_MS:
            raise Refused(f"a round trip must be from 0 to {MAX_ROUND_TRIP_MS:,} ms, not {round_trip_ms:g}")
        self._require_up()
        slots, controls = layout.slots(), self._controls()
        for node in self._named([supplier]):
            controls.set_round_trip_ms(slots[node.name], round_trip_ms, layout.round_trip_ms)

    def wait_ready(self, *names: str) -> None:
        """Waits until those brokers are healthy and those hosts have made their offer to every broker."""
        startup.bring_up(self.folder, self._named(names), [], lambda _: None)

    def add_broker(
        self, on_absent: Callable[[list[str]], None] = lambda brokers: None, site: str | None = None
    ) -> str:
        """Starts one more broker, has the cluster take it in, and returns its name.

        It is then healthy or, if `on_absent` is called, stays `starting` until those are back or removed.
        """
        from convoy.client.api import Client
        from convoy.fleet import provision
        from convoy.wire.messages.admin import AddBroker
        from convoy.wire.messages.requests import BrokerList, GetBrokers

        read_layout(self.folder)
        with self._locked(), Client(self.operator_profile) as operator:
            self._require_up()
            layout = self.layout
            listed = operator.session.ask(GetBrokers(current=True), BrokerList).brokers
            sizes = Counter(each.site for each in listed if each.site and not each.leaving)
            smallest = min(sizes, key=sizes.__getitem__, default="site-1")
            node = provision.next_broker(layout, site or smallest)
            assert node.address
            site = None if not sizes and node.site == smallest else node.site  # a fleet's only one is untold
            operator.request(AddBroker(node.name, node.address, machine=node.name, site=site))
            layout.nodes.append(node)
            provision.write_added_broker(self.folder, layout, node)
            startup.start(self.folder, node)
        startup.bring_up(self.folder, [node], [], lambda _: None, on_absent)
        return node.name

    def _named(self, names: Sequence[str]) -> list[Node]:
        known: dict[str, list[Node]] = {}
        for node in self.layout.nodes:
            known[node.name] = [node]
            if node.role == "host":
                known.setdefault(node.company, []).append(node)
        known |= {site: nodes for site, nodes in self.layout.sites().items() if site not in known}
        for name in names:
            if name not in known:
                raise Refused(f"the fleet has no node or supplier {quoted(name)}{suggestion(name, known)}")
        return list(dict.fromkeys(node for name in names for node in known[name]))

    def _home(self, node: Node) -> Path:
        return node_folder(self.folder, node.name)

    def _homes(self, nodes: Sequence[Node]) -> list[Path]:
        return [self._home(node) for node in nodes]

    def _controls(self) -> RelayControls:
        return RelayControls(self.folder / CONTROLS_FILE)

    def _set_cut(self, names: Sequence[str], cut: bool) -> None:
        nodes, slots, controls = self._named(names), self.layout.slots(), self._controls()
        self._require_up()
        for node in nodes:
            controls.set_cut(slots[node.name], cut)

    def _set_side(self, names: Sequence[str], side: int) -> None:
        slots, controls = self.layout.slots(), self._controls()
        for node in self._named(names):
            controls.set_side(slots[node.name], side)

    def _require_up(self) -> None:
        if self.is_up():
            return
        if any(processes.is_running(self._home(node)) for node in self.layout.nodes):
            log = self._relay / processes.LOG_FILE
            raise ConvoyError(f"the fleet's relay has ended (see {log}); `convoy fleet down`, then `up`")
        raise Refused(f"{self.folder}: its fleet is down; start it with `convoy fleet up`")

    def _claim_folder(self) -> None:
        try:
            self.folder.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise Refused(f"{self.folder}: cannot be the fleet's folder: {error.strerror}") from None
        if not (self.folder / LAYOUT_FILE).exists():
            for name in (
                PROFILE,
                OPERATOR_PROFILE,
                AUTHORITY_FOLDER,
                "nodes",
                RELAY_FOLDER,
                CONTROLS_FILE,
            ):
                if (self.folder / name).exists():
                    raise Refused(f"{self.folder / name} is not a fleet's; choose another folder")

    @contextmanager
    def _locked(self) -> Iterator[None]:
        fd = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.flock(fd, fcntl.LOCK_EX)
            yield
        finally:
            os.close(fd)

    def _stop(self) -> None:
        processes.send([*self.folder.glob("nodes/*"), self._relay], signal.SIGKILL)
        shutil.rmtree(witness_root(self.folder), ignore_errors=True)

    def _start_all(self, layout: Layout, on_progress: Callable[[int, int], None]) -> None:
        from convoy.fleet import returning

        (self.folder / CONTROLS_FILE).unlink(missing_ok=True)  # no cuts, and counters at 0
        self._relay.mkdir(exist_ok=True)
        processes.start(self._relay, "convoy.fleet.relay", str(self.folder))
        brokers = [node for node in layout.nodes if node.role == "broker"]
        hosts = [node for node in layout.nodes if node.role == "host"]
        revoked = [node for node in hosts if (self._home(node) / returning.REVOKED_FILE).exists()]
        hosts = [node for node in hosts if node not in revoked]
        for broker in brokers:
            startup.start(self.folder, broker)
        self._retire_hosts(layout, brokers)
        total = len(layout.nodes)
        startup.bring_up(self.folder, brokers, hosts, lambda left: on_progress(total - left, total))
        if revoked:
            returning.bring_back(self.folder, revoked)

    def _set_sites(self, layout: Layout) -> None:
        """The brokers' files keep the sites that the cluster was founded with."""
        from convoy.client.api import Client
        from convoy.wire.messages.admin import SetSites
        from convoy.wire.messages.requests import BrokerList, GetBrokers

        sites = {node.name: node.site for node in layout.nodes if node.site}
        with Client(self.operator_profile) as operator:
            listed = operator.session.ask(GetBrokers(current=True), BrokerList).brokers
            if changed := {b.machine: sites[b.name] for b in listed if sites.get(b.name, b.site) != b.site}:
                operator.request(SetSites(changed))

    def _retire_hosts(self, layout: Layout, brokers: list[Node]) -> None:
        """Revokes those of an earlier description, or the brokers would wait for them."""
        from convoy.client.api import Client
        from convoy.wire.messages.admin import Revoke

        names = {node.name for node in layout.nodes}
        gone = [
            path.parent for path in self.folder.glob("nodes/*/host.toml") if path.parent.name not in names
        ]
        if gone:
            startup.bring_up(self.folder, brokers, [], lambda _: None)
            with Client(self.operator_profile) as operator:
                for home in gone:
                    # The brokers have all restarted, and would otherwise wait for these very hosts.
                    operator.request(Revoke(home.name.rpartition("-")[0], home.name, in_doubt=True))
                    for file in filter(Path.is_file, home.glob("credentials/*")):  # its audit log stays
                        file.unlink()  # it gets new ones if it returns
                    (home / "host.toml").unlink()
