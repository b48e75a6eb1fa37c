"""A whole cluster on a fake clock, network and disks: the real brokers, logs, masters and agents, with toys.

cluster = Cluster(seed)
runs = cluster.submit([toys.ring(SUPPLIERS, 100)])
cluster["b1"].kill()
assert cluster.finish(runs)[0].state == "finished"
"""

import struct
from collections import Counter
from itertools import zip_longest
from random import Random

from msgspec import msgpack, structs
from sim.broker import SimBroker
from sim.disk import Image
from sim.world import Clock, Network, Streams
from support import stepping, toys

from convoy.broker.base.tasks import Future
from convoy.broker.broker import TICK_S, Broker
from convoy.broker.directory.entries import Location
from convoy.broker.submit.resolving import Order, Piece, pieces
from convoy.log.messages import Envelope
from convoy.log.model import DIRECTORY
from convoy.wire.formats import blocks
from convoy.wire.formats.packed_batch import pack_scenarios
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.peers import PeerMessage
from convoy.wire.messages.receipts import Receipt
from convoy.wire.messages.status import ENDED
from convoy.wire.messages.stepping import FromHost, ToHost
from convoy.wire.trust.identity import Identity

CUSTOMER = Identity("customer", "korvath", "ada")
RIVAL = Identity("customer", "rival", "bob")
OPERATOR = Identity("operator", "convoy", "eve")
SUPPLIERS = ["ash", "birch"]
UNIX_OFFSET_S = 1.8e9

_from_peer = msgpack.Decoder(Envelope | PeerMessage).decode
_from_host, _to_host = msgpack.Decoder(FromHost).decode, msgpack.Decoder(ToHost).decode


class Resolution:
    """Stands in for a resolver's process."""

    def __init__(self, process, order):
        self._process = process
        self._pieces = pieces(msgpack.decode(msgpack.encode(order), type=Order))

    def next(self):
        def come():
            if piece := next(self._pieces, None):
                coming.set(msgpack.decode(msgpack.encode(piece), type=Piece))

        coming = Future()
        self._process.after(0.0001, come)
        return coming

    def close(self):
        self._pieces.close()


class Machine(SimBroker):
    """A broker process with its disk. It is the broker's `Shell`."""

    def __init__(self, cluster, name, witness):
        super().__init__(name, cluster.network, witness, lambda _: self)
        self.cluster = cluster
        self.free_bytes = 1 << 40
        self.skew_s = 0.0  # of its wall clock
        self.linked = set()

    def boot(self):
        cluster = self.cluster
        self.start(cluster.founders)
        self.linked = set()
        self.broker = Broker(
            self.name, cluster.founders, cluster.replicas, self.logs, self,
            self.random.getrandbits(64), cluster.now_s, cluster.unix_s + self.skew_s,
        )  # fmt: skip
        self.broker.start()
        self.process.after(self.random.random() * TICK_S, self._tick_broker)

    def kill(self, empty_disk=False):
        super().kill()
        for other in self.cluster.machines.values():
            other.process.after(0.001, other._unlink, self.name)
        for host in self.cluster.hosts.values():
            host.hang_up([self.name])
        if empty_disk:
            self.disk.swap(Image())

    def runs(self):
        """Those whose logs it holds."""
        return set(self.logs.names()) - {DIRECTORY}

    def _unlink(self, name):
        if name in self.linked:
            self.linked.remove(name)
            self.broker.peer_lost(name)

    def _tick_broker(self):
        for name, other in self.cluster.machines.items():
            welcome = self.broker.admits(Identity("broker", "convoy", name))
            if name not in self.linked and other.process.alive and welcome:
                self.linked.add(name)
                self.broker.peer_connected(name)
            elif not welcome:
                self._unlink(name)
        self.broker.tick(self.cluster.now_s, self.cluster.unix_s + self.skew_s)
        self.process.after(TICK_S, self._tick_broker)

    def _receive(self, source, packet):
        if source in self.linked:
            message = _from_peer(packet)
            if isinstance(message, Envelope):
                self.logs.receive(source, message)
            else:
                self.broker.from_peer(source, message)

    def to_peer(self, peer, message, bulk):
        self.network.send(self.name, peer, msgpack.encode(message))

    def to_host(self, host, message):
        if host in self.cluster.hosts:
            self.cluster.hosts[host].from_broker(self.name, message)

    def wake(self):
        self.process.after(0.0001, lambda: self.broker.work(self.cluster.now_s))

    def resolve(self, order):
        return Resolution(self.process, order)

    def crashed(self, error):
        raise error

    def directory_changed(self, directory):
        pass

    def sign(self, series, saved):
        return Receipt(series, saved, b"", b"genuine")

    def is_genuine(self, receipt):
        return receipt.signature == b"genuine"

    def disk_state(self):
        full = self.disk.full or self.disk.nearly_full
        return self.free_bytes, full, full

    def became_master(self, log, epoch):
        self.broker.became_master(log, epoch, self.cluster.now_s)

    def deposed(self, log):
        self.broker.deposed(log, self.cluster.now_s)

    def saved(self, log, index):
        self.broker.saved(log, index, self.cluster.now_s)


class Host(stepping.Host):
    """A real agent with a link to every broker that it can reach."""

    def start(self):
        self.links, self.blocked = {}, set()  # `cut` blocks all brokers
        self.identity = Identity("host", self.interface.supplier, self.name)
        super().start()

    def hang_up(self, brokers=None):
        for name in [name for name in brokers or list(self.links) if self.links.pop(name, None)]:
            machine = self.world[name]
            machine.process.call(machine.broker.host_lost, self.name, self.world.now_s)
            if self.agent:
                self.agent.disconnected(name)

    def _tick(self, agent):
        if agent is self.agent:
            for name, machine in self.world.machines.items():
                if (
                    name not in self.links
                    and machine.process.running
                    and not self.cut
                    and name not in self.blocked
                ):
                    self.links[name] = object()
                    machine.broker.host_connected(self.identity, self.world.now_s)
                    agent.connected(name)
            agent.tick()
            self.world.after(stepping.TICK_S, self._tick, agent)

    def _carry(self, broker, message, deliver):
        link, data = self.links.get(broker), msgpack.encode(message)
        self.world.after(
            self.round_trip_s / 2, lambda: link and link is self.links.get(broker) and deliver(data)
        )

    def from_broker(self, broker, message):
        def deliver(data):
            self.agent.receive(broker, _to_host(data))
            self.agent.review()

        self._carry(broker, message, deliver)

    def send(self, broker, message):
        machine = self.world[broker]

        def take(data):
            machine.broker.from_host(self.identity, _from_host(data), self.world.now_s)

        self._carry(broker, message, lambda data: machine.process.call(take, data))


class Cluster:
    vault_is_down = False

    def __init__(
        self, seed=0, brokers=3, replicas=3, witness=True, hosts=1, machine_of=lambda name: name, sites=()
    ):
        """`sites` has each broker's, so "aabc" puts the first two in one."""
        self.random = Random(seed)  # for the test itself
        self.streams = Streams(seed)
        self.clock = Clock()
        self.network = Network(self.clock, self.streams)
        self.replicas, self.witness, self.unix_offset_s = replicas, witness, UNIX_OFFSET_S
        names = [f"b{number}" for number in range(1, brokers + 1)]
        self.founders = {
            name: Location(f"{name}:443", machine_of(name), site=site)
            for name, site in zip_longest(names, sites)
        }
        self.machines, self.hosts, self.vault, self.traffic = {}, {}, {}, Counter()
        self.flaw = lambda what, step: False
        for name in names:
            self.start_machine(name)
        for supplier in SUPPLIERS:
            for number in range(1, hosts + 1):
                self.start_host(f"{supplier}-{number}", toys.interface(supplier))
        self.run(2)

    def __getitem__(self, name) -> Machine:
        return self.machines[name]

    @property
    def now_s(self):
        return self.clock.now_s

    @property
    def unix_s(self):
        return self.clock.now_s + self.unix_offset_s

    def after(self, delay_s, call, *arguments):
        self.clock.after(delay_s, call, *arguments)

    def run(self, seconds):
        self.clock.run(seconds)

    def until(self, condition, limit_s=60):
        assert self.clock.run_until(condition, limit_s), f"not within {limit_s} s"

    def start_machine(self, name):
        self.machines[name] = Machine(self, name, self.witness)
        self[name].boot()

    def start_host(self, name, interface, **settings):
        self.hosts[name] = Host(self, name, interface, 0.06, **{"cores": 100.0, **settings})

    def live(self):
        return [name for name, machine in self.machines.items() if machine.process.running]

    def masters(self):
        return {name: len(self[name].broker.held.led) for name in self.live()}

    # A client

    def begin(self, request, at, who=CUSTOMER):
        """As a session does, it gets a ticket for a change that has none. OPERATOR can read the code."""
        broker, reply = self[at].broker, Future()
        if who == OPERATOR and isinstance(request, admin.Vouch | admin.Revoke) and not request.code:
            request = structs.replace(request, code=broker.operators.code)

        def send(request):
            return broker.ask(who, msgpack.decode(msgpack.encode(request), type=admin.AnyRequest))

        def get_ticket():
            send(rq.GetTicket(isinstance(request, admin.Vouch))).then(use_ticket)

        def use_ticket(issued):
            if isinstance(issued, rq.Failure):
                reply.set(issued)
            else:
                sent = send(structs.replace(request, ticket=issued.ticket))
                sent.then(lambda answer: get_ticket() if isinstance(answer, rq.Void) else reply.set(answer))

        if not isinstance(request, rq.Change) or request.ticket:
            return send(request)
        get_ticket()
        return reply

    def ask(self, request, at=None, who=CUSTOMER):
        at = at or self.streams["asking"].choice(self.live())
        reply, logs = self.begin(request, at, who), self[at].logs
        assert self.clock.run_until(lambda: reply.done or logs is not self[at].logs, 100, 0.002)
        if not reply.done:
            return rq.Failure("the broker has closed the connection", refused=False)
        return msgpack.decode(msgpack.encode(reply.value), type=admin.AnyReply)

    def demand(self, request, at=None, who=CUSTOMER):
        reply = self.ask(request, at, who)
        assert not isinstance(reply, rq.Failure), reply
        return reply

    def refusal(self, request, at=None, who=CUSTOMER):
        reply = self.ask(request, at, who)
        assert isinstance(reply, rq.Failure) and reply.refused, reply
        return reply.text

    def submission(self, scenarios, **settings):
        return rq.Submit(f"{self.streams['keys'].getrandbits(64):x}", pack_scenarios(scenarios), **settings)

    def submit(self, scenarios, at=None, who=CUSTOMER, scouts=False):
        return [run.id for run in self.demand(self.submission(scenarios, scouts=scouts), at, who).runs]

    def status(self, targets=(), at=None, who=CUSTOMER):
        return self.demand(rq.GetStatus(list(targets)), at, who).runs

    def finish(self, runs, limit_s=300):
        deadline_s = self.now_s + limit_s
        while {status.state for status in self.status(runs)} - ENDED:
            assert self.now_s < deadline_s, self.status(runs)
            self.run(0.5)
        return self.status(runs)

    def rows(self, run, at=None, limit_bytes=1 << 20, who=CUSTOMER):
        """The saved rows, as `toys.lockstep` gives them."""
        plan, cells, step = self.demand(rq.GetJob(run), at, who).job.plan, b"", 0
        while (page := self.demand(rq.GetRows(run, step, limit_bytes), at, who)).blocks:
            cells, step = cells + b"".join(blocks.unpack(data).rows for data in page.blocks), page.next_step
        rows = struct.iter_unpack(f"<{plan.row_cells}q", cells)
        return [{column.name: row[column.cell] for column in plan.columns} for row in rows]


def ring(steps=20):
    """Without scouts it takes about 0.06 s a step."""
    return toys.ring(SUPPLIERS, steps)


def batch_of(runs):
    return runs[0].rpartition("-")[0]
