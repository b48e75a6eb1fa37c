"""The host agent as a process: its connections, timers, workers and vault, around the logic in `agent`.

The loop leaves files to threads. Even deleting one that is not there waits for its folder's lock, which a
worker may hold while the disk is slow, and a host that sends no heartbeat for 4 s loses all its copies.
"""

import asyncio
import gc
import logging
import os
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path

from convoy.host._native import Outbox
from convoy.host.agent import TICK_S, Agent
from convoy.host.base import checked_file, surroundings
from convoy.host.base.io_interface import StateName, Transferred, WorkerEvents
from convoy.host.base.worker_messages import TRANSIT
from convoy.host.distrusted_builds import DistrustedBuilds
from convoy.host.links.allowed_addresses import Reach
from convoy.host.links.brokers import BrokerBook, BrokerFile
from convoy.host.links.input_fetcher import InputFetcher
from convoy.host.links.offer_sender import NO_ROOM, OfferSender
from convoy.host.links.receipts import ReceiptFile
from convoy.host.models.library import Library
from convoy.host.owner import status_file
from convoy.host.owner.access_log import USAGE_GAP_S, AccessLog
from convoy.host.owner.config import HostConfig
from convoy.host.policy_watcher import PolicyWatcher
from convoy.host.probe_seats import ProbeSeats
from convoy.host.snapshots.deposits import Deposit
from convoy.host.snapshots.open_vault import disinherit_if_rebuilt
from convoy.host.snapshots.store import Fetched, Snapshots
from convoy.host.workers.orphans import WORK, end_of_probes
from convoy.host.workers.supervisor import Process, Supervisor
from convoy.vault.access import discard, in_thread, remove
from convoy.wire.link.background import Background
from convoy.wire.link.channel import Link
from convoy.wire.link.dialer import Dialer
from convoy.wire.link.route import Route
from convoy.wire.messages.hosting import (
    Brokers,
    Elsewhere,
    Load,
    Look,
    Looked,
    Message,
    Offer,
    OfferHeard,
    Pins,
)
from convoy.wire.messages.saved_inputs import SavedInputs
from convoy.wire.messages.stepping import ForCopy, Guess, Inputs, ToHost
from convoy.wire.trust.identity import Barred, Credentials

logger = logging.getLogger(__name__)

_CHORES_S = 2.0
_LOOKS_AT_ONCE = 32
_USAGES_AT_ONCE = 16  # steps wait meanwhile
_DISK_PATIENCE_S = 3.0
_START_PATIENCE_S = 5.0  # for models to be prepared, before it goes online with those that are
_READY_PATIENCE_S = 240.0  # the same, before a new host counts as ready
_PROBE_SIZE = 10_000  # about 0.1 ms of work


class Service:
    """The agent's `Shell`, on a real machine."""

    def __init__(
        self, config: HostConfig, path: Path | None = None, credentials: Credentials | None = None
    ) -> None:
        """`path` is the file that `config` came from, whose policy it follows."""
        self._path = path
        self._config = config
        self._loop = asyncio.get_running_loop()
        self._credentials = credentials or Credentials.load(config.credentials)
        self._caller, self._own_tag = self._credentials, ""  # what it dials with; see `own_service`
        disinherit_if_rebuilt(config)
        self._transit = config.data / TRANSIT
        remove(self._transit)  # what an earlier life left
        self._transit.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._audit = AccessLog(config)
        self._supervisor = Supervisor(config.data / WORK, self._audit.written)
        self._mailroom = self._supervisor.mailroom
        self._snapshots = Snapshots(config)
        end_of_probes(config.data)
        self._library = Library(config, lambda: self._watcher.offer())
        self._agent = Agent(config, self._library, self)
        self._agent.surroundings = surroundings.of(config.supplier, config.data / WORK)
        self._agent.on_room = partial(self._loop.call_soon, self._agent.review)
        self._agent.turns.call_later = self._loop.call_later
        self._probes = ProbeSeats(self._agent)
        self._library.seat = self._probes.hold
        self._watcher = PolicyWatcher(self._agent)
        self._unfaithful = DistrustedBuilds(self._agent)
        self._reach = Reach(config)
        self._ungreeted: set[str] = set()
        self._dialers: dict[str, Dialer] = {}
        self._links: dict[str, Link] = {}
        self._inputs = InputFetcher(config.data, self._links)
        self._waiting: dict[Link, dict[str, None]] = {}  # the copies that wait for room on each
        self._offers: dict[Link, OfferSender] = {}
        self._brokers = BrokerBook(config.brokers)
        self._broker_file = BrokerFile(self._brokers, self._credentials)
        self._closed = False
        self._files = count()
        self._tasks = Background()
        self._looks = asyncio.Semaphore(_LOOKS_AT_ONCE)
        self._fetches: dict[Path, asyncio.Task[None]] = {}
        self._ready = self._told_to_drain = False
        self._reporting = asyncio.Lock()
        self._chore_beats = 0  # since the chores last went to the disk and came back

    # What the agent asks of the machine.

    now_s = staticmethod(time.monotonic)

    def send(self, broker: str, message: Message) -> None:
        if not (link := self._links.get(broker)):
            return
        if type(message) is Load:
            link.rest(message.rest_s)
            link.flush()
            message.overtakes = link.backlog_bytes > 0
            link.send(message)
            return
        if type(message) is Offer:
            message.looks = True
            self._offers[link].offer(message)
            self._send_offer(link)
            return
        link.send_bulk(message)  # all in one lane, so that only heartbeats overtake
        if link.is_full and isinstance(message, ForCopy) and (hosted := self._agent.copies.get(message.copy)):
            hosted.wait_for_link(True)
            self._waiting.setdefault(link, {})[message.copy] = None
            link.on_room = partial(self._resume, link)

    def _sift(self, link: Link, outbox: Outbox, messages: Iterator[ToHost]) -> ToHost | None:
        """Steps pass the agent by, unless it must make copies take turns, or wait for the link."""
        if self._agent.turns.are_taken or link.is_full:
            return next(messages, None)
        return self._mailroom.deliver(outbox, messages)

    def _send_offer(self, link: Link) -> None:
        """Of those that find the link full, only the newest goes."""
        if link.is_full:
            link.on_room = partial(self._resume, link)
        elif sender := self._offers.get(link):
            for part in sender.due():
                link.send_bulk(part)

    def _resume(self, link: Link) -> None:
        """The link has room, or has closed."""
        self._send_offer(link)
        for copy in self._waiting.pop(link, ()):
            if hosted := self._agent.copies.get(copy):
                hosted.wait_for_link(False)

    def start_worker(self, events: WorkerEvents) -> Process:
        return self._supervisor.start(events)

    def record(self, event: str, **fields: object) -> str:
        return self._audit.record(event, **fields)

    def new_file(self) -> Path:
        return self._transit / f"snapshot-{next(self._files)}"

    def discard(self, file: Path) -> None:
        if fetch := self._fetches.pop(file, None):
            fetch.cancel()
        discard(file)

    def fetch(
        self, run: str, group: int, at_most_step: int, to: Path, origin: Path | None, done: Transferred
    ) -> None:
        self._fetch(partial(self._snapshots.fetch, run, group, at_most_step, to, origin), to, done)

    def fetch_kept(self, name: StateName, patience_s: float, to: Path, done: Transferred) -> None:
        self._fetch(partial(self._snapshots.fetch_kept, name, patience_s, to), to, done)

    def _fetch(self, download: Callable[[], Awaitable[Fetched | None]], to: Path, done: Transferred) -> None:
        async def fetch() -> None:
            found = await download()
            del self._fetches[to]
            done(found.size_bytes if found else None)

        self._fetches[to] = self._loop.create_task(fetch())

    def find(self, run: str, group: int, at_most_step: int, done: Callable[[int | None], None]) -> None:
        async def find() -> None:
            done(await self._snapshots.newest_step(run, group, at_most_step))

        self._tasks.start(find())

    def store(
        self, run: str, group: int, step: int, file: Path, origin: Path | None, done: Transferred
    ) -> None:
        async def store() -> None:
            done(*await self._snapshots.store(run, group, step, file, origin) or (None,))

        self._tasks.start(store())

    def keep(self, name: StateName, file: Path, models: set[str]) -> None:
        self._snapshots.keep(name, file, models)

    def transfer_s(self, size_bytes: int) -> float:
        return self._snapshots.transfer_s(size_bytes)

    def forget(self, run: str, group: int) -> None:
        self._snapshots.forget(run, group)

    # What the links tell it.

    def connected(self, link: Link) -> None:
        """Nothing is offered until the broker has spoken, as it begins with the supplier's closings."""
        self._agent.disconnected(link.peer.name)
        self._library.pinned.lose(link.peer.name)
        link.spare_keepalives()
        self._links[link.peer.name], self._offers[link] = link, OfferSender()
        self._ungreeted.add(link.peer.name)
        outbox = self._mailroom.connect(link.peer.name, partial(link.send_all, is_bulk=True))
        link.sift = partial(self._sift, link, outbox)

    def received(self, link: Link, message: ToHost) -> None:
        broker, kind = link.peer.name, type(message)
        if self._links.get(broker) is not link:
            return
        if type(message) is OfferHeard:
            self._offers[link].hear(message)
            self._send_offer(link)
            return
        if type(message) is Look:
            if not self._looks.locked():  # on a folder that hangs, they would pile up
                self._tasks.start(self._answer_look(broker, message))
            return
        if type(message) is Elsewhere:
            self._watcher.hear(broker, message, self._links)
        if broker in self._ungreeted:
            self._ungreeted.remove(broker)
            self._agent.connected(broker)
        self._agent.receive(broker, message)
        if kind is Guess or kind is Inputs:
            return
        self._loop.call_soon(self._agent.review)
        if isinstance(message, SavedInputs):
            self._inputs.hear(message)
        if isinstance(message, Pins):
            self._library.pinned.hear(broker, message)
            self._snapshots.distrust(message.revoked)
        if isinstance(message, Brokers):
            self._brokers.hear(broker, message)
            self._follow_brokers()

    async def _answer_look(self, broker: str, look: Look) -> None:
        with suppress(OSError):  # the next refresh reports a folder that cannot be read
            async with self._looks:
                self.send(broker, Looked(look.number, await self._library.files_now(look.models)))

    def disconnected(self, link: Link) -> None:
        self._offers.pop(link, None)
        if self._links.get(link.peer.name) is link:
            del self._links[link.peer.name]
            self._mailroom.disconnect(link.peer.name)
            self._library.pinned.lose(link.peer.name)
            self._agent.disconnected(link.peer.name)
            self._brokers.lose(link.peer.name)
            self._loop.call_soon(self._follow_brokers)
        self._resume(link)

    def _follow_brokers(self) -> None:
        self._dial({} if self._closed else self._brokers.to_dial())

    def _dial(self, addresses: dict[str, str]) -> None:
        for name, dialer in list(self._dialers.items()):
            if addresses.get(name) != dialer.address:
                self._dialers.pop(name).stop()
        config = self._config
        unvetted, vetted = (Route(config.proxy, config.ca_file, vet) for vet in (None, self._reach.vet))
        for name in addresses.keys() - self._dialers.keys():
            route = unvetted if name in self._config.brokers else vetted
            self._dialers[name] = Dialer(
                name, addresses[name], self._caller, self, ToHost, route, own_tag=self._own_tag
            )
            self._dialers[name].start()
        for name, dialer in self._dialers.items():  # it may have moved from the address in the host's file
            listed = self._brokers.learnt.addresses.get(name, dialer.address)
            dialer.other_ways = [(listed, vetted)] if listed != dialer.address else []
        self._library.pinned.expect(self._dialers)

    async def run(self) -> None:
        config = self._config
        try:
            self._snapshots.inherit()
            await self._watcher.load(self._credentials.cluster)
            # Only brokers can give a probe its seat.
            await self._library.refresh(0 if self._agent.seats.in_force else _START_PATIENCE_S)
            await _persist(self._read_drain_order)
            self._agent.has_restarted = await in_thread(
                partial(os.path.exists, status_file.status_file(config))
            )
            await _persist(self._unfaithful.load)
            receipts = ReceiptFile(self._agent.receipts, self._credentials, self._config.data)
            await receipts.load()
            await _persist(self._broker_file.load)
            self._follow_brokers()
            gc.freeze()
            jobs = self._do_chores, receipts.follow, self._watch_models, self._watch_policy, self._note_usage
            await asyncio.gather(
                self._beat(), *map(_persist, (*jobs, self._keep_deposits, self._inputs.follow))
            )
        finally:
            self._agent.on_room = lambda: None
            self._evict_all()  # for the audit log
            self._closed = True
            self._follow_brokers()
            self._supervisor.close()
            self._snapshots.close()
            self._library.close()
            self._audit.close()

    def _evict_all(self) -> None:
        for hosted in list(self._agent.copies.values()):
            self._agent.evict(hosted)

    async def _read_drain_order(self) -> None:
        self._told_to_drain = await in_thread(status_file.drain_file(self._config).exists)
        self._review_draining()

    def _review_draining(self) -> None:
        problem = self._audit.problem
        if problem and not self._agent.draining:
            logger.error("%s; this host takes no work until they are written", problem)
        self._agent.disk_failed = bool(problem)
        self._agent.draining = bool(problem) or self._told_to_drain

    async def _beat(self) -> None:
        stated_by_s = time.monotonic() + _READY_PATIENCE_S
        ready_by_s = time.monotonic() + (0 if self._library.reopened else _READY_PATIENCE_S)
        while True:
            await asyncio.sleep(TICK_S)
            self._review_draining()
            self._chore_beats += 1
            self._agent.disk_hangs = self._chore_beats * TICK_S > _CHORES_S + _DISK_PATIENCE_S
            began_s = time.thread_time()
            sum(range(_PROBE_SIZE))
            self._agent.meter.note_probe(time.thread_time() - began_s)
            self._agent.tick()
            self._snapshots.tend()
            if not self._links and any(isinstance(each.problem, Barred) for each in self._dialers.values()):
                self._evict_all()  # no broker will ever release them
            settled = (
                not self._library.is_preparing or self._probes.behind_runs or time.monotonic() > ready_by_s
            )
            if self._ready or not (self._watcher.is_settled or time.monotonic() > stated_by_s):
                continue
            is_on_offer = all(each.is_settled for each in self._offers.values())
            if settled and is_on_offer and self._agent.heard_from(self._dialers):
                self._ready = True
                self._tasks.start(_persist(self._declare_ready))

    async def _declare_ready(self) -> None:
        await self._publish_report()  # whoever waited for this host reads it next
        await in_thread((self._config.data / "ready").touch)

    async def _publish_report(self) -> None:
        async with self._reporting:
            await in_thread(partial(self._write, self._report(), list(self._supervisor.processes.values())))

    async def _do_chores(self) -> None:
        while True:
            await self._read_drain_order()
            await self._broker_file.save()
            await self._publish_report()
            self._chore_beats = 0
            await asyncio.sleep(_CHORES_S)

    async def _keep_deposits(self) -> None:
        path, deposits = self._config.data / "deposits", self._agent.deposits
        saved = await in_thread(partial(checked_file.read, path, dict[str, Deposit])) or {}
        deposits.by_copy = saved | deposits.by_copy
        owed_path = self._config.data / "deletions"
        saved_owed = await in_thread(partial(checked_file.read, owed_path, set[tuple[str, int]])) or set()
        for run, group in saved_owed:
            self.forget(run, group)
        self._agent.delete_barred_images()
        while True:
            await asyncio.sleep(_CHORES_S)
            now, owed = dict(deposits.by_copy), set(self._snapshots.to_delete)
            with suppress(OSError):
                if owed != saved_owed:  # first, so that one file or the other names each series
                    await in_thread(partial(checked_file.write, owed_path, owed))
                    saved_owed = owed
                if now != saved:
                    await in_thread(partial(checked_file.write, path, now))
                    saved = now

    async def _note_usage(self) -> None:
        while True:
            await asyncio.sleep(USAGE_GAP_S)
            usage = {}
            for name, hosted in list(self._agent.copies.items()):
                usage[name] = self._audit.running(hosted.usage())
                if len(usage) % _USAGES_AT_ONCE == 0:
                    await asyncio.sleep(0)
            self._audit.note_running([entry for name, entry in usage.items() if name in self._agent.copies])

    async def _watch_policy(self) -> None:
        if self._path:
            await self._watcher.follow(self._path)

    async def _watch_models(self) -> None:
        while True:
            await asyncio.sleep(_CHORES_S)
            copies = self._agent.copies.values()
            self._library.keep({unit.sha256 for hosted in copies for unit in hosted.place.spec.units})
            for link, sender in self._offers.items():
                sender.ask_for_room()
                self._send_offer(link)
            await self._library.refresh(0)

    def _write(self, now: status_file.Report, processes: list[Process]) -> None:
        for process in processes:
            process.trim_output()
        with suppress(OSError):
            status_file.write(self._config, now)

    def _report(self) -> status_file.Report:
        agent = self._agent
        lacking = {name: NO_ROOM for each in self._offers.values() for name, _ in each.lacking}
        files = self._library.builds()[0]
        troubled = self._library.problems.keys() | self._probes.behind_runs
        return status_file.Report(
            pid=os.getpid(),
            units=agent.units,
            draining=agent.draining,
            spare_units=agent.spare_units,
            busy_cores=agent.meter.busy_cores,
            step_cpu_s=agent.meter.step_cpu_s,
            scout_cpu_s=agent.meter.scout_cpu_s,
            brokers={
                name: None if name in self._links else str(dialer.problem or "dialling")
                for name, dialer in self._dialers.items()
            },
            models=sorted(offered.interface.name for offered in self._library.offers() if offered.current),
            problems=lacking | self._watcher.problems | self._library.problems,
            audit_problem=self._audit.problem,
            file_problem=self._watcher.problem,
            shared=self._watcher.shared,
            closed=self._watcher.closed,
            files=sorted(files),
            stuck=sorted(troubled.intersection(self._library.unready)),
            ticket=self._watcher.ticket,
        )


async def _persist(job: Callable[[], Awaitable[None]]) -> None:
    """Begins the job again after any error. The agent's end would cost every copy on its host."""
    told = ""
    while True:
        try:
            return await job()
        except Exception as error:
            if told != (told := repr(error)):
                logger.error("%s; it is tried again", error, exc_info=not isinstance(error, OSError))
        await asyncio.sleep(_CHORES_S)
