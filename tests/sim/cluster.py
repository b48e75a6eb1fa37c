"""Simulated brokers with a user of the log on each, and the faults that can befall them."""

from itertools import count
from random import Random

from convoy.log.election import LONGEST_STRIDE
from convoy.wire.formats.records import Kind
from sim.broker import SimBroker
from sim.checker import Checker, require
from sim.disk import Image
from sim.world import Clock, Network, Streams


class User:
    """Hears one boot's events, and reports them to the checker."""

    def __init__(self, broker, checker):
        self.broker = broker
        self.checker = checker
        self.epochs = {}  # of the logs that it leads
        self.ending = {}  # the epochs in which it has appended END
        self._read_to = {}

    def became_master(self, log, epoch):
        require(log not in self.epochs, f"{self.broker.name} became master of {log} twice over")
        self.epochs[log] = epoch
        self.checker.became_master(self.broker, log, epoch)

    def deposed(self, log):
        del self.epochs[log]

    def saved(self, log, index):
        self._read_to[log] = self.checker.saved(self.broker, log, self._read_to.get(log, 1))


class Cluster:
    """Brokers are named by single letters, so a string of them is a set of members."""

    def __init__(self, names="abc", seed=0, witness=False, least_copies=2):
        self.random = Random(seed)  # for the test itself
        self.clock = Clock()
        self.network = Network(self.clock, Streams(seed))
        self.brokers = {name: SimBroker(name, self.network, witness, self._boot) for name in names}
        self.checker = Checker([broker.disk for broker in self.brokers.values()], least_copies)
        self.users = {}
        self.founders = {}
        self.deleted = []
        self._serial = count(1)
        self.start(names)

    def __getitem__(self, name):
        return self.brokers[name].logs

    def _boot(self, broker):
        self.users[broker.name] = User(broker, self.checker)
        return self.users[broker.name]

    def running(self):
        return [name for name, broker in self.brokers.items() if broker.process.running]

    def start(self, names):
        for name in names:
            self.brokers[name].start(self.brokers)

    def kill(self, names, closing=False):
        """With `closing`, the peers see the connections close, as they do when only the process dies."""
        for name in names:
            self.brokers[name].kill()
            for peer in self.running() if closing else ():
                self[peer].peer_closed(name)

    def cut_power(self, names):
        self.kill(names)
        for name in names:
            self.brokers[name].disk.lose_power()

    def restart(self, names, disk: Image | None = None):
        self.kill(names)
        for name in names if disk else ():
            self.brokers[name].disk.swap(disk)
        self.start(names)

    def copy_disk(self, name) -> Image:
        return self.brokers[name].disk.platter.copy()

    def isolate(self, names):
        self.network.cut(names, [name for name in self.brokers if name not in names])

    def create(self, log, members):
        self.founders[log] = tuple(members)
        for name in self.running():
            self[name].create(log, tuple(members))

    def replay_directory(self, name):
        """Does what a broker does on reading of every log's founding and deletion."""
        for log, members in self.founders.items():
            self[name].create(log, members)
        for log in self.deleted:
            self[name].delete(log)

    def leaders(self, log):
        return [name for name in self.running() if self[name].leads(log)]

    def elections(self, log):
        """Each master by the number of its ballot, while no broker has begun a new life."""
        masters = self.checker.truth[log].masters
        stride = 1 + sum(self[self.running()[0]]._state.ledger.lives.values()) % LONGEST_STRIDE
        return {epoch / stride: name for epoch, name in masters.items()}

    def append(self, name, log, kind=Kind.ROWS, size_bytes=0) -> int:
        mark = next(self._serial)
        data = (b"%d" % mark).ljust(size_bytes)
        index = self[name].append(log, kind, mark, data)
        if index:
            self.checker.appended(log, self.users[name].epochs[log], index, data)
        return index

    def wait(self, condition, what, limit_s=30.0):
        require(self.clock.run_until(condition, limit_s), f"not within {limit_s} s: {what}")

    def master(self, log, among=None) -> str:
        """Waits for one of these brokers to lead the log."""

        def found():
            return [name for name in self.leaders(log) if among is None or name in among]

        self.wait(found, f"a master of {log}")
        return found()[0]

    def save(self, log, among=None, kind=Kind.ROWS) -> int:
        master = self.master(log, among)
        index = self.append(master, log, kind)
        self.wait(lambda: self[master].saved_index(log) >= index, f"{master} saving {index} of {log}")
        return index

    def expect_everything(self, log, names):
        """Waits until these brokers all show every record that anyone has ever shown as saved."""
        brokers = [self.brokers[name] for name in names]
        self.wait(
            lambda: all([self.checker.holds_everything(broker, log) for broker in brokers]),  # noqa: C419
            f"{', '.join(names)} holding all of {log}",
        )
