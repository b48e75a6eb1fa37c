"""One seed: a cluster under random work and faults. Once healed, it must finish its work and fall quiet."""

from random import Random

from convoy.log.model import DIRECTORY
from convoy.wire.formats.records import Kind
from sim.checker import require
from sim.cluster import Cluster
from sim.faults import FAULTY_S, Faults

HEALING_S = 60.0


class Story(Faults):
    spare_brokers = (0, 0, 1, 2)

    def __init__(self, seed, trace=False):
        self.random = random = Random(seed)
        self.replicas = random.choice([3, 3, 5])
        self.names = "abcdefgh"[: self.replicas + random.choice(self.spare_brokers)]
        witness = random.random() < 0.5
        super().__init__(Cluster(self.names, random.getrandbits(64), witness, self.replicas // 2 + 1), trace)
        self.wishes = {}  # the members that each log should end up with
        # Each seed has only some kinds of fault, so that rare ones get long stretches to themselves.
        faults = [
            self.crash, self.cut_power, self.cut_all_power, self.swap_disk, self.damage_record,
            self.fill_disk, self.slow_disk, self.pause, self.partition, self.cut_one_way,
            self.degrade_network, self.hand_over, self.change_members, self.lose_for_good,
            self.nearly_fill_disk,
        ]  # fmt: skip
        self.faults = random.sample(faults, random.randint(2, len(faults)))
        self.fault_gap_s = random.choice([0.3, 1.0, 2.0])
        self.note(f"brokers {self.names}, {self.replicas} replicas, witness {witness}")

    def run(self):
        self.suffer()
        self.check_progress()
        self.check_quiet()
        return self

    def suffer(self):
        """The faults and the healing. Only safety is checked."""
        self.create(DIRECTORY)
        self.clock.run(self.random.choice([0.0, 1.0, 1.0]))
        self.take_turn(self.work)
        self.tend()
        self.take_turn(self.next_fault)
        self.clock.run(FAULTY_S)
        self.heal()
        self.clock.run(5.0)

    # Work

    def logs(self):
        return [log for log in self.cluster.founders if log not in self.cluster.deleted]

    def create(self, log):
        self.wishes[log] = self.pick_members()
        self.note(f"create {log} on {self.wishes[log]}")
        self.cluster.create(log, self.wishes[log])

    def pick_members(self):
        names = [name for name in self.names if name != self.lost]
        return tuple(self.random.sample(names if len(names) >= self.replicas else self.names, self.replicas))

    def work(self):
        if not self.faulty:
            return
        cluster, random = self.cluster, self.random
        if len(cluster.founders) < 6 and random.random() < 0.04:
            self.create(f"run-{len(cluster.founders)}")
        log = random.choice(self.logs())
        for name in cluster.leaders(log):
            self.write(name, log, end=log != DIRECTORY and random.random() < 0.03)
            if random.random() < 0.3:
                epochs = dict(cluster.users[name].epochs)
                cluster[name].confirm(epochs, cluster.checker.confirming(self.brokers[name], epochs))
        if log != DIRECTORY and random.random() < 0.003:
            self.note(f"delete {log}")
            cluster.deleted.append(log)
        self.clock.after(random.expovariate(10), self.take_turn, self.work)

    def write(self, name, log, end=False):
        user = self.cluster.users[name]
        if not self.cluster[name].ended(log) and user.ending.get(log) != user.epochs[log]:
            self.cluster.append(name, log, Kind.END if end else Kind.ROWS)
            if end:
                user.ending[log] = user.epochs[log]

    def tend(self):
        """What brokers and their operator do every so often."""
        cluster = self.cluster
        for name in cluster.running():
            broker = self.brokers[name]
            cluster.replay_directory(name)
            for log in self.logs():
                if self.wishes[log] != cluster.founders[log] or not self.faulty:
                    broker.logs.change_members(log, self.wishes[log])
            self.scrub(broker)
            self.discharge(broker)
            if self.lost and not self.faulty:
                self.do_without_the_lost(broker)
        self.clock.after(0.5, self.tend)

    def do_without_the_lost(self, broker):
        """The operator removes it, and vouches for the disks that were only rebooted."""
        broker.logs.set_peers([name for name in self.names if name != self.lost], [self.lost])
        if broker.name not in self.wounded and (broker.logs.is_unvouched or not broker.logs.caught_up()):
            broker.logs.vouch()
            broker.logs.note_vouched()
        for log in self.logs():
            if self.lost in self.wishes[log] and len(self.names) > self.replicas:
                self.wishes[log] = self.pick_members()

    # Faults

    def next_fault(self):
        if not self.faulty:
            return
        fault, gap_s = self.random.choice(self.faults), self.random.expovariate(1 / self.fault_gap_s)
        # Most faults strike a master, often just as it writes.
        log = self.random.choice(self.logs())
        leaders = self.cluster.leaders(log)
        for name in leaders:
            self.write(name, log)
        names = [name for name in self.names if name != self.lost]
        name = self.random.choice(leaders if leaders and self.random.random() < 0.5 else names)
        self.clock.after(self.random.random() * 0.02, self.take_turn, self.strike, fault, name)
        self.clock.after(gap_s, self.take_turn, self.next_fault)

    def strike(self, fault, name):
        if self.faulty and name != self.lost:
            self.note(f"{fault.__name__} {name}")
            fault(name)

    def hand_over(self, name):
        if self.brokers[name].process.running:
            for log in self.logs():
                self.cluster[name].hand_over(log, self.random.choice(self.names))

    def change_members(self, _):
        log = self.random.choice(self.logs())
        self.wishes[log] = self.pick_members()
        self.note(f"{log} should move to {self.wishes[log]}")

    # The end

    def holders(self, log):
        return [name for name in (self.names if log == DIRECTORY else self.wishes[log]) if name != self.lost]

    def check_progress(self):
        cluster = self.cluster
        for log in self.logs():
            wish, holders = self.wishes[log], self.holders(log)

            def settled(log=log, wish=wish, holders=holders):
                done = all(cluster[name].ended(log) for name in holders)
                leaders = [name for name in cluster.leaders(log) if not cluster[name].ended(log)]
                moved = all(cluster[name].members(log) == wish for name in holders)
                return moved and (done or (len(leaders) == 1 and leaders[0] in wish))

            cluster.wait(settled, f"{log} settling on {wish}", HEALING_S)
        self.clock.run(2.0)
        for log in self.logs():
            holders = self.holders(log)
            if not cluster[holders[0]].ended(log):
                cluster.save(log)
            cluster.expect_everything(log, holders)

    def check_quiet(self):
        cluster = self.cluster

        def activity():
            return [(broker.sent_messages, broker.disk.syncs) for broker in self.brokers.values()]

        def quiet():
            before = activity()
            self.clock.run(5.0)
            return activity() == before

        cluster.wait(quiet, "nothing but heartbeats", HEALING_S)
        for name in cluster.running():
            require(cluster[name].caught_up(), f"{name} never caught up")
            for log in cluster.founders:
                kept = log not in cluster.deleted and name in self.holders(log)
                has_records = bool(self.brokers[name].disk.cache.records.get(log))
                require(has_records == kept, f"{name} {'lacks' if kept else 'still stores'} {log}")
