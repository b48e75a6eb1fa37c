"""One broker, without I/O: events come in through its methods, and sends go out through a `Shell`."""

import logging
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from random import Random
from typing import Protocol

from msgspec import structs

from convoy.broker.admission import admitter
from convoy.broker.api import members
from convoy.broker.api.dispatch import Dispatcher
from convoy.broker.archive.reader import Archive
from convoy.broker.archive.stores import SURVEY_S
from convoy.broker.base import halt
from convoy.broker.base.peers import Peers
from convoy.broker.base.tasks import Future, Tasks
from convoy.broker.cluster import adoption, founding
from convoy.broker.cluster.addresses import Addresses
from convoy.broker.cluster.clock import Clock
from convoy.broker.cluster.context import Cluster
from convoy.broker.cluster.histories import Histories
from convoy.broker.directory import entries
from convoy.broker.directory.catalogue import Catalogue
from convoy.broker.directory.directory_log import DirectoryLog
from convoy.broker.directory.entries import Effect, Location
from convoy.broker.directory.state import Directory
from convoy.broker.questions import Answerers
from convoy.broker.restore.receipts import Notary, ReceiptBook
from convoy.broker.restore.startup_check import REVIEW_S, StartupCheck
from convoy.broker.runs import branches, precedents, reruns
from convoy.broker.runs.current_builds import CurrentBuilds
from convoy.broker.runs.disk_budget import DiskBudget
from convoy.broker.runs.local_runs import LocalRuns
from convoy.broker.runs.local_status import Reporter
from convoy.broker.runs.saved_inputs import InputService
from convoy.broker.runs.seats import SeatRequests
from convoy.broker.runs.verdicts import FOLLOW_S, Verdicts
from convoy.broker.submit.resolving import Order
from convoy.broker.submit.submission import Resolution
from convoy.broker.upkeep import (
    archivist,
    cut_off,
    effects,
    leaving_hosts,
    pins,
    sealing,
    slowness,
    tombstones,
)
from convoy.broker.upkeep.host_lists import PROVE_S, HostLists
from convoy.broker.upkeep.leader_balance import PERIOD_S, Balancer
from convoy.broker.upkeep.orphans import Sweeper
from convoy.broker.upkeep.removal import BrokerRemoval
from convoy.broker.upkeep.retention import EXPIRE_S, Retention
from convoy.capabilities import OURS, Software
from convoy.errors import Refused
from convoy.log.logs import Logs
from convoy.log.model import DIRECTORY
from convoy.master.masters import Masters
from convoy.master.placement import seat_owners
from convoy.master.placement.host import REST_S
from convoy.scenario.model import own_models
from convoy.wire.messages.hosting import Load, Looked, Offer
from convoy.wire.messages.leaving import Leave
from convoy.wire.messages.peers import Beat, PeerMessage, Question, State
from convoy.wire.messages.receipts import Receipts
from convoy.wire.messages.saved_inputs import AskInputs
from convoy.wire.messages.stepping import FromHost
from convoy.wire.trust import machine_code
from convoy.wire.trust.identity import Identity

logger = logging.getLogger(__name__)

TICK_S = 0.05
_TICKS_A_BEAT = 5
_STOPPING_S = 5.0
_MANY_BROKERS = 10  # while runs wait, each gives every host a receipt a second: as often as runs are admitted


class Shell(Notary, Protocol):
    """What a broker needs of the world. A message to a party that has no link is dropped."""

    @property
    def to_peer(self) -> Callable[[str, PeerMessage, bool], None]:
        """Takes the peer, the message, and whether it may wait behind the logs' traffic."""

    def wake(self) -> None:
        """Call `Broker.work` soon, but after the input that is waiting."""

    def crashed(self, error: Exception) -> None:
        """A bug ended one piece of work. The rest goes on."""

    def directory_changed(self, directory: Directory) -> None:
        """Its brokers have, or whom it lets in."""

    def resolve(self, order: Order) -> Resolution:
        """Begins to work out `resolving.pieces`."""

    def disk_state(self) -> tuple[int, bool, bool]:
        """The free bytes, whether the disk is failing, and whether that is for lack of room."""


class Broker:
    """Ties the logs, the masters and the requests of one broker together.

    Call `start` once, and then `tick` every TICK_S.
    """

    def __init__(
        self,
        name: str,
        founders: Mapping[str, Location],
        replicas: int,
        logs: Logs,
        shell: Shell,
        seed: int,
        now_s: float,
        unix_s: float,
    ) -> None:
        self.name = name
        self._logs = logs
        self._shell = shell
        self._ticks = self._pulses = 0
        self._first_members = founding.first_members(founders, replicas, logs.founders(DIRECTORY))
        self._founding = founding.summary(founders, replicas, self._first_members)
        self._hosts: dict[str, str] = {}  # those with a link, and their suppliers
        self._linked_peers: set[str] = set()
        self._log_count = 0
        self._heard_elsewhere: list[frozenset[str]] = []
        random = Random(seed)
        self._tasks = tasks = Tasks(shell.wake, shell.crashed, now_s)
        self._masters = masters = Masters(name, shell.to_host, random.getrandbits(64))
        self._peers = peers = Peers(name, tasks, shell.to_peer, self._answer, random.getrandbits(60))
        self._directory = directory = Directory(founders)
        self._directory_log = directory_log = DirectoryLog(directory, logs, peers, tasks, self._applied)
        self._clock = Clock(name, tasks, directory, seed % (1 << 63))
        self._clock.tick(now_s, unix_s)
        self.cluster = cluster = Cluster(
            name, replicas, tasks, logs, masters, peers, directory, directory_log, Catalogue(directory),
            self._clock, Archive(tasks, directory, peers),
        )  # fmt: skip
        self.startup_check = startup_check = StartupCheck(cluster, unix_s)
        self.addresses = Addresses(directory, directory_log)
        self.histories = Histories(cluster, self.addresses)
        self.receipts = ReceiptBook(
            cluster, shell, self._hosts, random.getrandbits(60), startup_check.withholds
        )
        self.disk_budget = DiskBudget(cluster, self._beat)
        self._builds = CurrentBuilds(cluster, shell.to_host)
        self.held = held = LocalRuns(cluster, self.receipts, self.disk_budget, self._builds)
        self._sweeper, self._reporter = Sweeper(cluster, held), Reporter(cluster, held)
        self._pinning = pins.Pinning(cluster, self._hosts, shell.to_host)
        self._host_lists = HostLists(cluster, self._hosts, shell.to_host)
        self._balancer = Balancer(cluster, held)
        self._cut_off = cut_off.CutOff(cluster, held, self._balancer)
        self.slowness = slowness.Slowness(cluster, Random(seed))
        self._seats = SeatRequests(cluster)
        self._removal = BrokerRemoval(cluster)
        self.verdicts = Verdicts(cluster, held.tables)
        self._dispatcher = dispatcher = Dispatcher(
            cluster, startup_check, held, self.verdicts, random, shell.resolve, self._builds
        )
        self._retention = Retention(cluster, dispatcher.customers.surveyor)
        sealer = sealing.Sealer(cluster, dispatcher.customers.surveyor, held.tables, self.verdicts)
        self._archivist = archivist.Archivist(cluster, sealer, self._retention, Random(seed))
        self._tombstones = tombstones.Tombstones(cluster)
        self.ask, self.redeem, self.operators = dispatcher.ask, dispatcher.redeem, dispatcher.operators
        self.membership = dispatcher.operators.membership
        self._inputs = InputService(cluster, self.held)
        self._answerers = Answerers(
            cluster, held, self._reporter, self._inputs, self.verdicts, self._seats, startup_check,
            self.slowness,
        )  # fmt: skip
        self._leaving = leaving_hosts.LeavingHosts(cluster, startup_check, self.membership.record)
        masters.is_over, masters.epoch_if_placeless = self._sweeper.is_over, held.epoch_if_placeless
        masters.on_bug, masters.on_lead = shell.crashed, precedents.Precedents(cluster).note_led
        masters.on_pulse = self._send_receipts  # so that the two share a frame

    def start(self) -> None:
        self._logs.create(DIRECTORY, self._first_members)
        self._directory_log.follow()
        self._brokers_changed()
        self._beat()
        self._tasks.repeat(REVIEW_S, self.startup_check.review)
        self._tasks.repeat(0.25, self._record_models)
        self._tasks.repeat(5.0, self._record_terms)  # a host may be cut off from the directory's master
        self._tasks.repeat(PERIOD_S, self._balancer.spread)
        self._tasks.repeat(PERIOD_S, self._balancer.rereplication.mend)
        self._tasks.repeat(cut_off.PERIOD_S, self._cut_off.review)
        self._tasks.repeat(PERIOD_S, self._removal.settle)
        self._tasks.repeat(2.0, self._take_stock)
        self._tasks.repeat(0.25, self.held.share_room)
        self._tasks.repeat(1.0, self.held.repin)
        self._tasks.repeat(reruns.PERIOD_S, reruns.Reruns(self.cluster).review)
        self._tasks.repeat(branches.PERIOD_S, self.held.branches.review)
        self._tasks.repeat(pins.PERIOD_S, self._pinning.survey)
        self._tasks.repeat(admitter.PERIOD_S, self._when_sure(admitter.Admitter(self.cluster).review))
        self._tasks.repeat(30.0, self._when_sure(self._sweeper.sweep))
        self._tasks.repeat(EXPIRE_S, self._when_sure(self._retention.review))
        self._tasks.repeat(archivist.PERIOD_S, self._when_sure(self._archivist.review))
        self._tasks.repeat(tombstones.PERIOD_S, self._when_sure(self._tombstones.review))
        self._tasks.repeat(SURVEY_S, self.cluster.archive.stores.survey)
        self._tasks.repeat(members.RECORD_S, self._when_sure(self.membership.record))
        self._tasks.repeat(adoption.PERIOD_S, self._when_sure(lambda: adoption.review(self.cluster)))
        self._tasks.repeat(leaving_hosts.PERIOD_S, self._when_sure(self._leaving.review))
        self._tasks.repeat(slowness.PERIOD_S, self.slowness.review)
        self._tasks.repeat(FOLLOW_S, self.verdicts.follow)
        self._tasks.repeat(seat_owners.PERIOD_S, self._seats.tell)
        self._tasks.repeat(seat_owners.PERIOD_S, self._seats.decide)
        self._tasks.repeat(PROVE_S, self._host_lists.prove)

    def _when_sure(self, chore: Callable[[], Awaitable[None]]) -> Callable[[], Awaitable[None]]:
        """For a chore that acts on what the directory says, which is old after a restore."""

        async def guarded() -> None:
            if self.startup_check.state == "sure":
                await chore()

        return guarded

    def stop(self) -> Future[None]:
        """Hand every log over to another broker. Done when it is safe to exit without delaying a run."""
        self._dispatcher.stopping = True
        self._beat()

        async def hand_over() -> None:
            deadline_s = self._tasks.now_s + _STOPPING_S
            while self._balancer.hand_over_all(self._peers.willing()) and self._tasks.now_s < deadline_s:
                await self._tasks.sleep(TICK_S)
            await self._tasks.sleep(4 * TICK_S)  # the heirs may need this broker's votes

        return self._tasks.spawn(hand_over())

    @property
    def state(self) -> State:
        return self._peers.beats[self.name].state

    @property
    def health(self) -> str:
        return "in doubt" if self.state == "up" and self.startup_check.has_lasting_doubt else self.state

    # Time

    def tick(self, now_s: float, unix_s: float, wait_s: float = 0.0) -> None:
        """`wait_s` is how long the oldest of the hosts' messages has been waiting for `from_host`."""
        self._clock.tick(now_s, unix_s)
        self._ticks += 1
        self._peers.tick(self._logs.alive())
        if not self._ticks % _TICKS_A_BEAT or self.state == "starting" or self._clock.was_set:
            self._beat()
            self._masters.hosts.homes.review(self.name, self._peers.beats)
        self._tasks.now_s = now_s
        self.startup_check.tick(unix_s)
        self.work(now_s)
        self._tell_closings()
        self._watch_hosts()
        self._masters.hosts.enrolled = self.cluster.directory.suppliers.lasting_hosts
        self._masters.hosts.seconded = self.cluster.directory.suppliers.seconded
        self._masters.tick(now_s, now_s + self._clock.offset_s, wait_s)

    def _watch_hosts(self) -> None:
        """Links rest unless a run whose log is here needs them, or a broker misses their supplier."""
        hosts, beats = self._masters.hosts, self._peers.beats
        if hosts.is_meeting:
            heard = [beat.heard_hosts for name, beat in beats.items() if name != self.name]
            if heard != self._heard_elsewhere:
                hosts.heard_elsewhere = frozenset[str]().union(*heard)
            self._heard_elsewhere = heard
        if not self._ticks % _TICKS_A_BEAT or self.startup_check.needs_hosts:
            missed = set[str]().union(*(beat.missed_suppliers for beat in beats.values()))
            for supplier in sorted(hosts.by_supplier if self.startup_check.needs_hosts else missed):
                hosts.watch(supplier, doubts=True)
            for supplier in self._pinning.suppliers:
                hosts.watch(supplier)

    def _send_receipts(self) -> None:
        """One without runs has only the directory's news, which that log's master gives at once."""
        self._pulses += 1
        if self._masters.hosts.watches_any or not self._pulses % REST_S:
            self.receipts.send()

    def _tell_closings(self) -> None:
        self.cluster.catalogue.statements.tell(self._shell.to_host)

    def work(self, now_s: float) -> bool:
        """Does a slice of what is ready. True if more is."""
        return self._tasks.run(now_s)

    def _beat(self) -> None:
        free_bytes, failing, lacks_room = self._shell.disk_state()
        state: State = "up" if self._logs.caught_up() else "starting"
        if self._cut_off.is_certain:
            state = "cut off"
        if failing or self._dispatcher.stopping:
            state = "disk failed" if failing else "stopping"
        if self._logs.losses:
            if self.name not in self._peers.beats or self.state != "data lost":
                logger.error("%s", halt.explanation(self._logs, for_operator=True))
            state = "data lost"
        hosts = self._masters.hosts
        # Runs go to the brokers that reach most. A customer must not steer that by dialling only one.
        suppliers = [each for each in self._hosts.values() if not own_models.is_own(each)]
        reach = (sum(map(hosts.reachable, set(suppliers))), len(suppliers))
        heard = hosts.heard_just_now()
        beat = Beat(
            self._founding, state, len(self.held.epochs), self._log_count, reach, free_bytes,
            self.disk_budget.promised_bytes, self.disk_budget.counted_batches,
            self._balancer.rereplication.settled_version,
            self._masters.lag_s, hosts.heard, heard, self._clock.own_unix_s(),
            moves_wait_for=self._balancer.rereplication.waiting_for, removal_delay=self._removal.delay,
            brokers=self.addresses.own(), lacks_room=lacks_room,
            spare_memory_bytes=self.held.room.spare_bytes,
            brokers_rank=self.addresses.rank(), slow=self.slowness.is_slow,
            origin=self.histories.origin(),
            code_digest=machine_code.digest(self.operators.code), code_folder=self.operators.code_folder,
            missed_suppliers=frozenset(self._pinning.suppliers - heard), wants_hosts=hosts.is_meeting,
            has_archive=bool(self.cluster.archive.stores.all), trips_ms=self.slowness.trips_ms,
            archive_trouble=self._archive_trouble(),
            archive_reach=self.cluster.archive.stores.reach, directory_master=self._logs.master(DIRECTORY),
            heard_counts=hosts.heard_counts(), commit_s=self.slowness.commit_s,
            heard_brokers=len(self._peers.beats), lacks_memory=bool(self.held.room.crowded_out()),
        )  # fmt: skip
        beats, nameless = self._peers.beats, structs.replace(beat, heard_hosts=frozenset())
        for peer in sorted(self._linked_peers | {self.name}):
            wants_hosts = peer == self.name or peer not in beats or beats[peer].wants_hosts
            self._peers.tell(peer, beat if wants_hosts else nameless)

    def _archive_trouble(self) -> str:
        of_the_work = {**self._tombstones.troubles, **self._archivist.troubles}
        return self.cluster.archive.stores.trouble or next(iter(of_the_work.values()), "")

    async def _take_stock(self) -> None:
        self._log_count = await self.disk_budget.update()

    # The logs' events

    def became_master(self, log: str, epoch: int, now_s: float) -> None:
        self._tasks.now_s = now_s
        if log == DIRECTORY:
            self._directory_log.lead(epoch)
        else:
            self.held.became_master(log, epoch)

    def deposed(self, log: str, now_s: float) -> None:
        self._tasks.now_s = now_s
        if log == DIRECTORY:
            self._directory_log.lead(None)
        else:
            self.held.deposed(log)

    def saved(self, log: str, index: int, now_s: float) -> None:
        self._tasks.now_s = now_s
        if log == DIRECTORY:
            self.receipts.note_directory()
            only_admits = set(map(type, self._directory_log.follow())) == {entries.Admitted}
            if self._logs.leads(log) and not (only_admits and len(self._peers.beats) >= _MANY_BROKERS):
                self.receipts.send()
        else:
            self.held.saved(log, index)

    def _applied(self, applied: list[Effect]) -> None:
        effects.follow(applied, self.cluster, self.held, self.verdicts)
        kinds = {type(entry) for entry in applied}
        if (revoked := kinds & {entries.Revoked, entries.RevokedAgain}) or entries.HostLeft in kinds:
            self.membership.discard_what_was_sent(self._hosts)
        if self.addresses.have_changed() or revoked or kinds & {entries.SignedOut, entries.TokenRevoked}:
            self._brokers_changed()

    # Other brokers

    def admits(self, peer: Identity) -> bool:
        if peer.role == "host":  # or it could take over the place of another supplier's host
            identities = self._directory.identities
            if identities.supplier_of(peer.name) not in (None, peer.company):
                return False
            holder = self._masters.hosts.get(peer.name, peer.company)
            if holder.supplier != peer.company and identities.has_revoked(
                "host", holder.supplier, holder.name
            ):
                self._masters.forget_hosts([holder])
            return self._masters.hosts.get(peer.name, peer.company).supplier == peer.company
        return peer.role != "broker" or not (peer.name == self.name or self.has_dismissed(peer.name))

    def has_dismissed(self, broker: str) -> bool:
        return broker in self.addresses.removed() or broker in self._logs.past.written_off

    def peer_connected(self, peer: str, software: Software = OURS) -> None:
        self._peers.software[peer] = software
        self._linked_peers.add(peer)
        self._peers.tell(peer, self._peers.beats[self.name])

    def peer_lost(self, peer: str) -> None:
        self._linked_peers.discard(peer)
        self._peers.software.pop(peer, None)
        self._peers.lose(peer)
        self._logs.peer_closed(peer)

    def from_peer(self, peer: str, message: PeerMessage) -> None:
        """Raises Refused for a broker that would take another log for the directory."""
        if isinstance(message, Beat) and message.founding != self._founding:
            raise Refused(
                f"`replicas` and [brokers] must be the same in every broker.toml, but {peer} has "
                f"{message.founding}, and {self.name} has {self._founding}"
            )
        if isinstance(message, Beat):
            self.histories.meet(peer, message.origin)
        if peer in self.histories.unheeded:
            return
        if isinstance(message, Beat):
            self._clock.hear(peer, message.unix_s)
        self._peers.receive(peer, message)
        if isinstance(message, Beat):
            is_news = self.addresses.hear(peer, message.brokers, message.brokers_rank)
            if is_news and self.addresses.have_changed():
                self._brokers_changed()

    def _brokers_changed(self) -> None:
        self._logs.set_peers(self.addresses.all(), {*self.addresses.removed(), *self._logs.past.written_off})
        self._shell.directory_changed(self._directory)

    async def _answer(self, question: Question) -> object:
        return await self._answerers.answer(question)

    # Hosts

    def host_connected(self, host: Identity, now_s: float, software: Software = OURS) -> None:
        """Of a host that it `admits`. A second link replaces the first."""
        if host.name in self._hosts:
            self.host_lost(host.name, now_s)
        self._hosts[host.name] = host.company
        self._tell_closings()
        self._shell.to_host(host.name, self.cluster.catalogue.statements.greet(host.company, host.name))
        self._masters.host_connected(host.name, host.company, now_s, software)
        self._host_lists.greet(host.name)
        self._pinning.greet(host.name)

    def host_lost(self, host: str, now_s: float) -> None:
        self.cluster.catalogue.statements.part(self._hosts.pop(host, ""), host)
        self.cluster.catalogue.offer(host, [])
        self.cluster.catalogue.note_draining(host, False)
        self._masters.host_lost(host, now_s)

    def from_host(self, host: Identity, message: FromHost, now_s: float) -> None:
        """The hot path. Raises Refused for an offer that the host has no right to make."""
        if type(message) is Receipts:
            self.receipts.check(message, host.name)
            self.startup_check.host_dialled(host.name, message)
            return
        if type(message) is Leave:
            self._tasks.spawn(self._leaving.leave(host)).then(partial(self._shell.to_host, host.name))
            return
        if type(message) is AskInputs:
            self._tasks.spawn(self._inputs.serve(host, message)).then(partial(self._shell.to_host, host.name))
            return
        if type(message) is Looked:
            self._builds.hear(host.name, message)
            return
        if type(message) is Offer:
            message = self.cluster.catalogue.hear(host.company, host.name, message)
        elif type(message) is Load:
            self.cluster.catalogue.note_draining(host.name, message.draining)
        self._masters.receive(host.name, message, now_s)

    async def _record_terms(self) -> None:
        """All brokers have the same news. So each takes it in its own order, and skips what is saved."""
        statements = self.cluster.catalogue.statements
        news = list(statements.news())
        lacking = {entry.host for entry in news}
        for entry in Random(self.name).sample(news, len(news)):
            if entry.host in lacking and self.startup_check.may_know(entry.host):
                await self._directory_log.propose(entry)
                lacking = {each.host for each in statements.news()}

    async def _record_models(self) -> None:
        if self._directory_log.epoch is not None:
            await self._record_terms()
            for entry in list(self.cluster.catalogue.news()):
                await self._directory_log.propose(entry)
