"""Runs a `Broker` under asyncio, on real sockets, a real disk and the real clock."""

import asyncio
import contextlib
import gc
import logging
import resource
import secrets
import signal
import time
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import uvloop

from convoy import capabilities
from convoy.broker.api.tokens import Tokens
from convoy.broker.archive.settings import open_all, places
from convoy.broker.base.tasks import Crashed, Future
from convoy.broker.broker import TICK_S, Broker
from convoy.broker.cluster.config import BrokerConfig
from convoy.broker.cluster.sign_outs import DirectorySignOuts
from convoy.broker.directory.kept_list import KeptList
from convoy.broker.directory.state import Directory
from convoy.broker.gc_schedule import Collector
from convoy.broker.home import Home
from convoy.broker.inbox import Inbox
from convoy.broker.judge_driver import JudgeDriver
from convoy.broker.known_keys import KnownKeys
from convoy.broker.links import ClientLinks, HostLinks, PeerLinks
from convoy.broker.monitoring import Monitor
from convoy.broker.resolver_driver import Resolvers
from convoy.broker.restore import receipts
from convoy.broker.restore.standing import Standing, dismissal
from convoy.broker.storage import damage
from convoy.broker.storage.disk_driver import DiskDriver
from convoy.broker.storage.sqlite_store import Damaged
from convoy.broker.upkeep.held_logs import all_logs_are_held
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.master.placement.host import SHORT_LAG_S
from convoy.objects import threads
from convoy.wire.link.channel import Handler
from convoy.wire.link.dialer import Dialer
from convoy.wire.link.http import Http, Request, Response
from convoy.wire.link.route import Route
from convoy.wire.link.server import Applicant, Server, listen
from convoy.wire.messages.admin import AnyRequest
from convoy.wire.messages.receipts import Receipt
from convoy.wire.messages.requests import Reply
from convoy.wire.trust import machine_code
from convoy.wire.trust.authority import Authority, made_at
from convoy.wire.trust.identity import Certificate, Credentials, Identity
from convoy.wire.trust.key_files import write_secret
from convoy.wire.trust.revocation import Holder, Revocation
from convoy.wire.trust.sign_outs import SignOuts
from convoy.wire.trust.tokens import Token

log = logging.getLogger(__name__)

T = TypeVar("T")

_SLOW_TICK_S = 0.5
_LONGEST_WORK_S = 0.05
_REOPEN_S = 1.0
_ROOM_REVIEW_S = 2.0

Dashboard = Callable[
    [
        Credentials,
        Callable[[Identity, AnyRequest], Awaitable[Reply]],
        Callable[[Certificate], bool],
        SignOuts,
        Callable[[str], Token | None],
    ],
    Http,
]
"""Makes the web pages from the broker's credentials, a way to ask as a user, and who gets in."""


async def outcome(future: Future[T]) -> T:
    """Await one of the broker's futures from asyncio."""
    done = asyncio.Event()
    future.when_done(done.set)
    await done.wait()
    return future.result()


class Service:
    """The broker's `Shell`, which also passes on its logs' events, with the time."""

    def __init__(self, config: BrokerConfig, dashboard: Dashboard, held: contextlib.ExitStack) -> None:
        """Close `held` after `run`, or if this raises, to free the data folder."""
        self.has_listened = False
        self._config = config
        self._credentials = Credentials.load(config.credentials)
        identity = self._credentials.identity
        if (identity.role, identity.name) != ("broker", config.name):
            raise Refused(
                f"{config.credentials} holds the credentials of {identity}, not of broker {config.name}"
            )
        self._authority = Authority.load(config.authority) if config.authority else None
        if self._authority and self._authority.ca != self._credentials.ca:
            raise Refused(f"{config.authority} is not the authority that issued {config.credentials}")
        self._revocations = KeptList(config.credentials / "revoked.json", list[Revocation])
        self._route = Route(config.proxy)
        self._loop = asyncio.get_running_loop()
        self._server: Server | None = None
        self._has_work = False
        self._dialers: dict[str, Dialer] = {}
        self._standing = Standing(config.name, config.data)
        self._peers, self._hosts, self._clients = PeerLinks(), HostLinks(), ClientLinks()
        self._resolvers = Resolvers()
        self.resolve = self._resolvers.resolve
        self.to_peer, self.to_host = self._peers.send, self._hosts.send
        self._disk = DiskDriver(
            config.name,
            config.data,
            config.witness,
            self._peers.send,
            self,
            config.credentials,
            config.has_run or (config.is_recovered and config.name in config.brokers),
            self._credentials.cluster,
            config.is_recovered,
        )
        held.callback(self._disk.close)
        self.broker = broker = Broker(
            config.name, config.brokers, config.replicas, self._disk.logs, self,
            secrets.randbits(128), time.monotonic(), time.time(),
        )  # fmt: skip
        self._peers.broker = self._hosts.broker = self._clients.broker = broker
        self._reviews = Inbox(broker.cluster.masters.tend)
        broker.cluster.masters.put_off = self._reviews.put
        self._keys = KnownKeys(self._credentials, broker.cluster.directory, broker.membership)
        broker.startup_check.keys_made_at = made_at(self._credentials.ca)
        broker.slowness.cpu_s = time.thread_time
        stores = broker.cluster.archive.stores
        stores.all, stores.in_thread = open_all(config.archive), self._in_thread
        stores.cluster, broker.cluster.archive.places = self._credentials.cluster, places(config.archive)
        self._publish_code()
        self._monitor = Monitor(broker, self._credentials)
        self._judge = JudgeDriver(config.name, config.data, self._ask)
        broker.verdicts.judge, broker.verdicts.recall = self._judge.judge, self._judge.recall
        self._dashboard = dashboard(
            self._credentials,
            self._ask,
            lambda certificate: self._server is None or self._server.is_void(certificate),
            DirectorySignOuts(broker.cluster),
            Tokens(broker.cluster).find,
        )

    def _publish_code(self) -> None:
        operators, folder = self.broker.operators, self._config.credentials.absolute()
        path = machine_code.path_of(folder, self._credentials)
        try:
            write_secret(path, f"{operators.code}\n".encode())
            operators.code_folder = str(folder)
        except OSError as error:  # vouching must be possible on a full disk too
            log.error("cannot write %s (%s); the code is %s", path, error.strerror, operators.code)

    async def _ask(self, who: Identity, request: AnyRequest) -> Reply:
        return await outcome(self.broker.ask(who, request))

    async def run(self, stop: asyncio.Event) -> None:
        """Serve until `stop` is set, then hand over and close."""
        jobs: list[asyncio.Task[Any]] = []
        try:
            self.broker.start()
            self._server = await listen(
                self._config.listen,
                self._credentials,
                self._accept,
                self._http,
                self._authority,
                self._redeem,
                self._config.tls,
                self.broker.membership.meet,
            )
            self._server.on_origin = self._screen
            self._keys.serve(self._server.renewer)
            self._server.renewer.renew_own()
            self.directory_changed(self.broker.cluster.directory)
            if self._config.shared_listen:
                await self._server.share(self._config.shared_listen)
            self.has_listened = True
            log.info("listening", extra={"broker": self._config.name, "address": self._server.address})
            jobs += map(asyncio.create_task, (self._disk.run(), self._tick(), self._stop_on(stop)))
            jobs.append(asyncio.create_task(self._judge.sweep(self.broker.cluster.directory)))
            jobs += map(asyncio.create_task, (self._free_damaged_stores(), self._revocations.retry()))
            jobs += map(asyncio.create_task, (self._keys.follow_issued(), self._keys.kept.keep_synced()))
            done, _ = await asyncio.wait(jobs, return_when=asyncio.FIRST_COMPLETED)
            for job in done:
                job.result()
        finally:
            for dialer in self._dialers.values():
                dialer.stop()
            if self._server:
                self._server.close()
            for job in jobs:
                job.cancel()
            await asyncio.gather(*jobs, return_exceptions=True)
            self._server = None
            self._resolvers.close()

    async def _stop_on(self, stop: asyncio.Event) -> None:
        await stop.wait()
        log.info("stopping", extra={"runs": len(self.broker.held.led)})
        await outcome(self.broker.stop())
        log.info("stopped", extra={"runs_not_handed_over": len(self.broker.held.led)})

    async def _free_damaged_stores(self) -> None:
        """Only for want of room, and only once nothing that was saved depends on them."""
        cluster, data = self.broker.cluster, self._config.data
        while True:
            await asyncio.sleep(_ROOM_REVIEW_S)
            with contextlib.suppress(OSError, Crashed):
                files = await asyncio.to_thread(damage.crowding_files, data, self._disk.free_bytes())
                if not files:
                    continue
                if await outcome(cluster.tasks.spawn(all_logs_are_held(cluster))):
                    for file in files:
                        log.warning("removing %s for room, as the brokers hold every log", file)
                        await asyncio.to_thread(file.unlink)

    async def _tick(self) -> None:
        due_s = time.monotonic()
        while True:
            now_s = time.monotonic()
            self._monitor.late_s += max(now_s - due_s, 0.0)
            if now_s - due_s > _SLOW_TICK_S:
                log.warning("the broker was busy or paused", extra={"seconds": round(now_s - due_s, 2)})
            due_s = now_s + TICK_S
            try:
                self.broker.tick(now_s, time.time(), max(self._hosts.inbox.wait_s, self._reviews.wait_s))
            except Exception as error:  # were one run able to end a broker, it would end its heirs too
                self.crashed(error)
            capabilities.require(self.broker.cluster.directory.adopted, "the cluster", "this broker")
            self._peers.tick()
            busy = self.broker.cluster.masters.lag_s >= SHORT_LAG_S
            inheriting = bool(self.broker.held.inherited_steps)
            self._hosts.takeover_priority.tick(now_s, self._peers.in_touch(), busy, inheriting)
            self._clients.tick()
            self._review_standing()
            await asyncio.sleep(max(due_s - time.monotonic(), 0.0))

    # Who gets in

    def _review_standing(self) -> None:
        assert self._server
        self._keys.follow_directory()
        self._standing.review(self._dialers.values(), self.broker.has_dismissed)
        if self._standing.dismissed:
            self._hosts.close_all(self._standing.dismissal)
            self._clients.close_all(self._standing.dismissal)

    def _screen(self, peer: str, caller: bytes) -> None:
        if peer not in self._disk.logs.past.written_off:  # `_accept` tells that one to stop
            self.broker.histories.screen(peer, caller)

    def _accept(self, peer: Identity) -> tuple[Handler, Any] | None:
        if not self.broker.admits(peer):
            if peer.role == "broker" and self.broker.has_dismissed(peer.name):
                raise Refused(dismissal(peer.name))
            return None
        if self._standing.dismissed and peer.role != "broker":
            raise Unavailable(self._standing.dismissal)  # so that the caller tries another broker
        if peer.role == "host":
            self._hosts.require_room(peer)
        links: dict[str, PeerLinks | HostLinks] = {"broker": self._peers, "host": self._hosts}
        handler = links.get(peer.role, self._clients)
        return handler, handler.message_type

    async def _redeem(self, applicant: Applicant) -> Holder:
        if self._standing.dismissed:
            raise Unavailable(self._standing.dismissal)
        granted = await outcome(
            self.broker.redeem(
                applicant.token_sha256, applicant.name, applicant.key_sha256, applicant.enforced
            )
        )
        if isinstance(granted, ConvoyError):
            raise granted
        return granted

    async def _http(self, request: Request) -> Response:
        if self._standing.dismissed:
            return Response(503, b"removed\n")
        if request.path == "/health":
            return self._monitor.health()
        if request.path != "/metrics":
            return await self._dashboard(request)
        return await outcome(self.broker.cluster.tasks.spawn(self._monitor.metrics(request)))

    # Shell

    def wake(self) -> None:
        if not self._has_work:
            self._has_work = True
            self._loop.call_soon(self._work, time.monotonic())

    def _work(self, woken_s: float) -> None:
        """Requests and chores get as long as they have waited, or a busy broker would never finish one."""
        now_s = time.monotonic()
        until_s = now_s + min(now_s - woken_s, _LONGEST_WORK_S)
        # Before there is a server the first tick does the work, and afterwards the disk is closed.
        while self._server and self.broker.work(now_s):
            if (now_s := time.monotonic()) > until_s:
                self._loop.call_soon(self._work, now_s)
                return
        self._has_work = False

    def crashed(self, error: Exception) -> None:
        if isinstance(error, Damaged):
            return  # no bug: the disk's driver has the broker begin again, and says why
        self._monitor.errors += 1
        log.error("internal error", exc_info=error)

    def _in_thread(self, work: Callable[[], Any]) -> Future[Any]:
        def run() -> None:
            try:
                result = work()
            except Exception as error:
                result = error
            with contextlib.suppress(RuntimeError):  # the broker has stopped meanwhile
                self._loop.call_soon_threadsafe(done.set, result)

        done: Future[Any] = Future()
        threads.submit(run)
        return done

    def disk_state(self) -> tuple[int, bool, bool]:
        return self._disk.free_bytes(), self._disk.trouble is not None, self._disk.lacks_room

    def sign(self, series: int, saved: bytes) -> Receipt:
        return receipts.sign(self._credentials, series, saved)

    def is_genuine(self, receipt: Receipt) -> bool:
        return receipts.is_genuine(self._credentials, receipt)

    def directory_changed(self, directory: Directory) -> None:
        if self._server is None:
            return
        self._revocations.add(directory.identities.revocations)
        self.broker.membership.kept = self._revocations.all
        self._server.set_revocations(self._revocations.all)
        self._peers.close_unwelcome()
        wanted = {name: at for name, at in self.broker.addresses.all().items() if name != self._config.name}
        for name, dialer in list(self._dialers.items()):
            if wanted.get(name) != dialer.address:
                self._dialers.pop(name).stop()
        for name in wanted.keys() - self._dialers.keys():
            self._dialers[name] = dialer = Dialer(
                name,
                wanted[name],
                self._credentials,
                self._peers,
                self._peers.message_type,
                self._route,
                self.broker.histories.caller,
            )
            dialer.start()
        for name, others in self.broker.addresses.others().items():
            if name in self._dialers:
                self._dialers[name].other_ways = [(at, self._route) for at in others]

    # The logs' events

    def became_master(self, log: str, epoch: int) -> None:
        self.broker.became_master(log, epoch, time.monotonic())

    def deposed(self, log: str) -> None:
        self.broker.deposed(log, time.monotonic())

    def saved(self, log: str, index: int) -> None:
        self.broker.saved(log, index, time.monotonic())


async def _collect(broker: Broker) -> None:
    collector = Collector()
    while True:
        await asyncio.sleep(1.0)
        collector.consider(len(broker.held.led), broker.held.released, broker.held.room.released_bytes)


def serve(config: BrokerConfig, dashboard: Dashboard) -> None:
    """Run a broker as this process's only job, until SIGTERM or SIGINT."""
    has_served = False  # from then on its files are known to be right, so what fails is the disk

    async def main() -> bool:
        """Whether to begin again. A failed read may have cut any work short, so nothing in memory is kept."""
        nonlocal has_served
        stop, service = asyncio.Event(), None
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        try:
            await (home := Home(config)).await_call(stop)
            if stop.is_set():
                return False
            with contextlib.ExitStack() as held:
                service = Service(config, dashboard, held)
                home.settle()
                held.callback(asyncio.create_task(_collect(service.broker)).cancel)
                await service.run(stop)
        except (OSError, ConvoyError) as error:
            listened = bool(service and service.has_listened)
            may_pass = isinstance(error, OSError) if listened else has_served
            if not (may_pass or isinstance(error, Damaged)):
                raise
            has_served |= listened
            log.error("this broker passes for dead until it has opened its store again: %s", error)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stop.wait(), _REOPEN_S)
        return not stop.is_set()

    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # one for each host and client
    while uvloop.run(main()):
        gc.unfreeze()
        gc.collect()
