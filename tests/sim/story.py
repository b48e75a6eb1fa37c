"""One seed: a cluster under random work and faults. Once healed, it must finish its work and fall quiet."""

from random import Random

from convoy.log.model import DIRECTORY
from convoy.wire.records import Kind
from sim.checker import require
from sim.cluster import Cluster
from sim.disk import Image

FAULTY_S = 25.0
HEALING_S = 60.0


class Story:
    def __init__(self, seed, trace=False):
        self.random = random = Random(seed)
        self.replicas = random.choice([3, 3, 5])
        self.names = "abcdefg"[: self.replicas + random.choice([0, 0, 1, 2])]
        witness = random.random() < 0.5
        self.cluster = Cluster(self.names, random.getrandbits(64), witness, self.replicas // 2 + 1)
        self.clock, self.network, self.brokers = (
            self.cluster.clock,
            self.cluster.network,
            self.cluster.brokers,
        )
        self.trace = trace
        self.wishes = {}  # the members that each log should end up with
        self.wounded = set()  # brokers that have lost data, and not got it back yet
        self.lost = None  # a broker that is gone for good
        self.old_disks = {name: [Image()] for name in self.names}
        self.faulty = True
        # Each seed has only some kinds of fault, so that rare ones get long stretches to themselves.
        faults = [
            self.crash, self.cut_power, self.cut_all_power, self.swap_disk, self.damage_record,
            self.fill_disk, self.slow_disk, self.pause, self.partition, self.cut_one_way,
            self.degrade_network, self.hand_over, self.change_members, self.lose_for_good,
        ]  # fmt: skip
        self.faults = random.sample(faults, random.randint(2, len(faults)))
        self.fault_gap_s = random.choice([0.3, 1.0, 2.0])
        self.note(f"brokers {self.names}, {self.replicas} replicas, witness {witness}")

    def note(self, text):
        if self.trace:
            print(f"{self.clock.now_s:8.3f} {text}")

    def run(self):
        self.suffer()
        self.check_progress()
        self.check_quiet()
        return self

    def suffer(self):
        """The faults and the healing. Only safety is checked."""
        self.create(DIRECTORY)
        self.clock.run(self.random.choice([0.0, 1.0, 1.0]))
        self.work()
        self.tend()
        self.next_fault()
        self.clock.run(FAULTY_S)
        self.heal()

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
        self.clock.after(random.expovariate(10), self.work)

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
            for log, _ in broker.disk.damaged():
                cluster.checker.saved(broker, log, 1)
            if broker.logs.caught_up() and not broker.writing and not broker.disk.damaged():
                self.wounded.discard(name)
                if self.faulty and self.random.random() < 0.2:
                    self.old_disks[name].append(cluster.copy_disk(name))
            if self.lost and self.lost not in broker.logs.alive() and not self.faulty:
                broker.logs.override([self.lost])
        self.clock.after(0.5, self.tend)

    # Faults

    def next_fault(self):
        if not self.faulty:
            return
        # Most faults strike a master, often just as it writes.
        log = self.random.choice(self.logs())
        leaders = self.cluster.leaders(log)
        for name in leaders:
            self.write(name, log)
        names = [name for name in self.names if name != self.lost]
        name = self.random.choice(leaders if leaders and self.random.random() < 0.5 else names)
        self.clock.after(self.random.random() * 0.02, self.strike, self.random.choice(self.faults), name)
        self.clock.after(self.random.expovariate(1 / self.fault_gap_s), self.next_fault)

    def strike(self, fault, name):
        if self.faulty and name != self.lost:
            self.note(f"{fault.__name__} {name}")
            fault(name)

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
        if self.lost is None and self.clock.now_s > FAULTY_S / 2 and self.may_wound(name):
            self.lost = name
            self.cluster.kill(name)

    def fill_disk(self, name):
        self.brokers[name].disk.full = True
        self.later(setattr, self.brokers[name].disk, "full", False)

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

    def hand_over(self, name):
        if self.brokers[name].process.running:
            for log in self.logs():
                self.cluster[name].hand_over(log, self.random.choice(self.names))

    def change_members(self, _):
        log = self.random.choice(self.logs())
        self.wishes[log] = self.pick_members()
        self.note(f"{log} should move to {self.wishes[log]}")

    # The end

    def heal(self):
        self.note("heal")
        self.faulty = False
        self.network.heal()
        self.network.loss, self.network.stray, self.network.delay_s = 0.0, 0.0, 0.002
        for name, broker in self.brokers.items():
            broker.disk.full, broker.disk.sync_s = False, 0.004
            broker.process.resume()
            self.revive(name)
        self.clock.run(5.0)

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
