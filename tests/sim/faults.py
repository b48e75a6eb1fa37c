"""What can befall brokers, their disks and the network between them, in either simulator."""

from collections import Counter, defaultdict

from sim.checker import require
from sim.disk import Image

FAULTY_S = 25.0
WIDER_FROM = 10_000  # seeds from here on draw further faults; lower ones keep the stories that tests rely on


class Faults:
    """A story supplies `random`, `replicas`, the brokers' `names`, and `logs()`."""

    def __init__(self, cluster, trace):
        self.cluster = cluster
        self.clock, self.network, self.brokers = cluster.clock, cluster.network, cluster.brokers
        self.streams, self.turns = self.network.streams, Counter()
        self.trace = trace
        self.wounded = set()  # brokers that have lost data, and not got it back yet
        self.lost = None  # a broker that is gone for good
        self.old_disks = defaultdict(lambda: [Image()])
        self.faulty = True
        self.ruined = False  # more disks are lost than the log can bear

    def note(self, text):
        if self.trace:
            print(f"{self.clock.now_s:8.3f} {text}")

    def take_turn(self, action, *arguments):
        """Each turn of each action has its own stream as `random`, whatever was drawn before it."""
        self.turns[name := action.__name__] += 1
        outer, self.random = self.random, self.streams[name, self.turns[name]]
        try:
            action(*arguments)
        finally:
            self.random = outer

    def scrub(self, broker):
        """Finds damage sooner than the broker's own scrub, so that a story has time for more of it."""
        for log, _ in broker.disk.damaged():
            self.cluster.checker.saved(broker, log, 1)

    def discharge(self, broker):
        require(self.ruined or not broker.logs.losses, f"{broker.name} halted in vain: {broker.logs.losses}")
        if broker.logs.caught_up() and not broker.writing and not broker.disk.damaged():
            self.wounded.discard(broker.name)
            if self.faulty and self.streams["backups", broker.name].random() < 0.2:
                self.old_disks[broker.name].append(broker.disk.platter.copy())

    def later(self, action, *arguments):
        self.clock.after(self.random.choice([0.01, 0.5, 3, 6]) * self.random.random(), action, *arguments)

    def revive(self, name):
        if not self.brokers[name].process.alive and name != self.lost:
            self.note(f"start {name}")
            self.cluster.start(name)

    def may_wound(self, name):
        """The log's promise holds while no more than a minority of its replicas lack data that they held."""
        if len(self.wounded | {name}) > self.replicas // 2:
            return False
        self.note(f"{name} is wounded")
        self.wounded.add(name)
        return True

    def crash(self, name):
        self.cluster.kill(name, closing=True)
        self.later(self.revive, name)

    def cut_power(self, name):
        self.cluster.kill(name)
        self.brokers[name].disk.lose_power(tear=self.random.random() < 0.3 and self.may_wound(name))
        self.later(self.revive, name)

    def cut_all_power(self, _):
        self.cluster.cut_power(self.names)
        for name in self.names:
            self.later(self.revive, name)

    def swap_disk(self, name):
        if self.may_wound(name):
            self.crash(name)
            self.brokers[name].disk.swap(self.random.choice(self.old_disks[name]))

    def damage_record(self, name):
        disk, log = self.brokers[name].disk, self.random.choice(self.logs())
        if (indexes := list(disk.cache.records.get(log, ()))) and self.may_wound(name):
            disk.damage(log, self.random.choice([max(indexes), self.random.choice(indexes)]))

    def lose_for_good(self, name):
        """Not before every broker has had its first merge, as it lacks data until then."""
        have_merged = all(
            set(self.names) <= each.logs._state.ledger.veterans.keys() | {each.name}
            for each in self.brokers.values()
        )
        if self.lost is None and self.clock.now_s > FAULTY_S / 2 and have_merged and self.may_wound(name):
            self.lost = name
            self.cluster.kill(name)

    def fill_disk(self, name):
        self.brokers[name].disk.full = True
        self.later(setattr, self.brokers[name].disk, "full", False)

    def nearly_fill_disk(self, name):
        self.brokers[name].disk.nearly_full = True
        self.later(setattr, self.brokers[name].disk, "nearly_full", False)

    def slow_disk(self, name):
        self.brokers[name].disk.sync_s = self.random.choice([0.05, 0.5, 3.0])
        self.later(setattr, self.brokers[name].disk, "sync_s", 0.004)

    def pause(self, name):
        self.brokers[name].process.pause()
        self.later(self.brokers[name].process.resume)

    def partition(self, name):
        self.cut(
            lambda: self.cluster.isolate({name, *self.random.sample(self.names, self.random.randint(0, 2))})
        )

    def cut_one_way(self, name):
        sides = [[name], self.random.sample(self.names, self.random.randint(1, len(self.names)))]
        self.random.shuffle(sides)
        self.cut(lambda: self.network.cut(*sides, both_ways=False))

    def cut(self, make):
        before = set(self.network.cuts)
        make()
        self.later(self.network.cuts.difference_update, self.network.cuts - before)

    def degrade_network(self, _):
        self.network.loss = self.random.choice([0, 0.02, 0.3])
        self.network.stray = self.random.choice([0, 0.02, 0.2])
        self.network.delay_s = self.random.choice([0.001, 0.02, 0.2])

    def heal(self):
        self.note("heal")
        self.faulty = False
        self.network.heal()
        self.network.loss, self.network.stray, self.network.delay_s = 0.0, 0.0, 0.002
        for name, broker in self.brokers.items():
            broker.disk.full, broker.disk.nearly_full, broker.disk.sync_s = False, False, 0.004
            broker.process.resume()
            self.revive(name)
