"""The in-memory cluster, with hosts that can pause, links that fail slowly, and a checker that watches."""

import pickle

from msgspec import msgpack
from support import front, stepping, toys

from convoy.host.links.brokers import BrokerBook
from convoy.wire.messages.hosting import Brokers
from convoy.wire.messages.stepping import Attach, FromHost, Release, ToHost
from convoy.wire.trust.identity import Identity
from sim.broker import SimBroker
from sim.checker import require
from sim.link import End
from sim.system.checker import Checker
from sim.system.models import WatchedGroup
from sim.world import Process

_HOST_PATIENCE_S, _BROKER_PATIENCE_S = 5.0, 10.0  # of silence, after which each end closes a link
_from_host, _to_host = msgpack.Decoder(FromHost).decode, msgpack.Decoder(ToHost).decode


class Machine(front.Machine):
    def __init__(self, cluster, name, witness):
        super().__init__(cluster, name, witness)
        self._checker, self._read_to = cluster.checker, {}
        self._checker.disks.append(self.disk)

    def start(self, peers):
        super().start(peers)
        self.links, self._epochs, self._judged_to = {}, {}, {}
        logs = self.logs
        append, read, saved_index, ended = logs.append, logs.read, logs.saved_index, logs.ended

        def watched_append(log, kind, mark, data):
            if index := append(log, kind, mark, data):
                self._checker.appended(log, self._epochs[log], index, data)
            return index

        def watched_read(log, *where):
            self._show_saved(log)  # a record can be read before the event that announces it
            return read(log, *where)

        def watched_saved_index(log):
            """Every way of reading a log asks this first, so the checker knows all that the broker does."""
            index, judged = saved_index(log), self._judged_to.get(log, 0)
            if index != judged:
                self._judged_to[log] = index
                self._checker.claimed(self, log, range(judged + 1, index + 1))
            return index

        def watched_ended(log):
            watched_saved_index(log)
            return ended(log)

        logs.append, logs.read = watched_append, watched_read
        logs.saved_index, logs.ended = watched_saved_index, watched_ended
        self.process.after(1.0, self._age_links)

    def boot(self):
        super().boot()
        masters = self.broker.cluster.masters

        def validated(event):
            def call(*arguments):
                event(*arguments)
                masters.validate()

            return call

        for name in "receive", "saved", "lead", "tick":
            setattr(masters, name, validated(getattr(masters, name)))

    def _age_links(self):
        for link in list(self.links.values()):
            link.age(1.0)
        self.process.after(1.0, self._age_links)

    def kill(self):
        super().kill()
        for link in self.links.values():
            link.close()

    def accept(self, host, their_end):
        def received(data):
            self.broker.from_host(host.identity, _from_host(data), self.cluster.now_s)

        def closed():
            if self.links.get(host.name) is end:
                del self.links[host.name]
                self.broker.host_lost(host.name, self.cluster.now_s)

        end = End(self.network, self.name, self.process, _BROKER_PATIENCE_S, received, closed)
        end.other, their_end.other = their_end, end
        earlier, self.links[host.name] = self.links.get(host.name), end
        if earlier:
            earlier.close()
        self.broker.host_connected(host.identity, self.cluster.now_s)

    def to_host(self, host, message):
        if isinstance(message, Release) and message.run_over:
            run = message.copy.partition(".")[0]
            over = self.logs.ended(run) or self.broker.cluster.directory.fate(run) == "gone"
            require(over, f"{host} was told that {run} is over before its end was saved")
        if link := self.links.get(host):
            self.cluster.hosts[host].carry(link, message)

    def became_master(self, log, epoch):
        self._epochs[log] = epoch
        self._checker.became_master(self, log, epoch)
        super().became_master(log, epoch)

    def saved(self, log, index):
        self._show_saved(log)
        super().saved(log, index)

    def _show_saved(self, log):
        self._read_to[log] = self._checker.saved(self, log, self._read_to.get(log, 1))


class Worker(stepping.Worker):
    def send(self, message):
        if isinstance(message, Attach):
            self.host.world.checker.attached(message.copy, message.epoch)
        super().send(message)


class Host(stepping.Host):
    worker_type, group_type = Worker, WatchedGroup
    slice_steps = 200
    jitter_s = 0.0
    sick = False  # its new workers die before they load a model, as when its disk is full

    def start(self):
        self.process, self.links = Process(self.world.clock), {}
        self.identity = Identity("host", self.interface.supplier, self.name)
        self._brokers = BrokerBook(dict.fromkeys(self.world.founders, ""))
        super().start()

    def after(self, delay_s, call, *arguments):
        self.process.after(delay_s, call, *arguments)

    def kill(self, closing=True):
        self.process.alive = False
        self.process.resume()
        for link in self.links.values() if closing else ():
            link.close(self.round_trip_s / 2)

    def hang_up(self, brokers=None):
        """The machines' links do this themselves."""

    def _tick(self, agent):
        cuts = self.world.network.cuts
        for name, machine in self.world.machines.items():
            wanted = name in self._brokers.to_dial()
            if link := self.links.get(name):
                link.age(stepping.TICK_S) if wanted else link.close()
            elif wanted and machine.process.running and not {(name, self.name), (self.name, name)} & cuts:
                self._dial(machine)
        agent.tick()
        self.after(stepping.TICK_S, self._tick, agent)

    def _dial(self, machine):
        def received(data):
            message = _to_host(data)
            if isinstance(message, Brokers):
                self._brokers.hear(machine.name, message)
            self.agent.receive(machine.name, message)
            self.agent.review()

        def closed():
            del self.links[machine.name]
            self._brokers.lose(machine.name)
            self.agent.disconnected(machine.name)

        end = End(self.world.network, self.name, self.process, _HOST_PATIENCE_S, received, closed)
        self.links[machine.name] = end
        machine.accept(self, end)
        self.agent.connected(machine.name)

    def carry(self, link, message):
        world = self.world
        world.traffic[type(message).__name__] += 1
        if world.tap:
            world.tap(self, link.other.name if link.name == self.name else link.name, message)
        delay_s = self.round_trip_s / 2 + self.jitter_s * world.streams["jitter", self.name].random()
        link.send(msgpack.encode(message), delay_s, getattr(message, "bulk", False))

    def send(self, broker, message):
        if link := self.links.get(broker):
            self.carry(link, message)

    def make_group(self, spec):
        if self.sick:
            raise toys.Crash(-1, 0, False)
        return self.group_type(spec, self)

    def record(self, event, **fields):
        if event == "started":
            self.world.checker.started_runs.add(fields["run"])
        return super().record(event, **fields)

    def fetch(self, run, group, at_most_step, to, origin, done):
        if self.world.vault_is_down:
            self.after(3 * self.world.streams["vault", self.name].random(), done, None)
        else:
            super().fetch(run, group, at_most_step, to, origin, self._in_process(done))

    def _ancestor(self, file):
        """The instance that began at step 0."""
        return pickle.loads(self.files[file])[0][0].ancestor

    def store(self, run, group, step, file, origin, done):
        name, _, line = run.partition("/line/")
        self.world.checker.snapshot_stored(name, step, line, self._ancestor(file))
        if self.world.vault_is_down:
            self.discard(file)
            self.after(3 * self.world.streams["vault", self.name].random(), done, None)
        else:
            super().store(run, group, step, file, origin, self._in_process(done))

    def transfer_s(self, size_bytes):
        return 0.01  # so that snapshots are worth taking

    def _in_process(self, done):
        process = self.process
        return lambda outcome: process.call(done, outcome)


class Cluster(front.Cluster):
    """It has the verbs that `sim.faults` uses."""

    def __init__(self, seed, brokers, replicas, witness):
        self.checker = Checker([], replicas // 2 + 1)
        self.vault_is_down = False
        self.chances = {}  # of each way in which models misbehave; see models.py
        self.tap = None  # hears of every message between a host and a broker, as it is sent
        super().__init__(seed, brokers, replicas, witness, hosts=0)
        self.brokers = self.machines

    def start_machine(self, name):
        self.machines[name] = Machine(self, name, self.witness)
        self.start(name)

    def start(self, name):
        self[name].boot()

    def kill(self, name, closing=False):
        self[name].kill() if closing else SimBroker.kill(self[name])

    def cut_power(self, names):
        for name in names:
            self.kill(name)
            self[name].disk.lose_power()

    def isolate(self, names):
        """Half the time, hosts still reach them."""
        others = [*self.machines, *(self.hosts if self.streams["islands"].random() < 0.5 else ())]
        self.network.cut(names, [name for name in others if name not in names])
