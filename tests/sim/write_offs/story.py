"""One seed in which any number of brokers is lost for good and written off, while logs move and faults go on.

Every saved record that a survivor has on its disk must be kept, and every log with a copy left must go on.
"""

from msgspec.msgpack import decode

from convoy.log.model import DIRECTORY, Ledger
from sim.checker import Truth
from sim.faults import FAULTY_S
from sim.story import Story

RESCUE_S = 8.0


class WriteOffs(Story):
    spare_brokers = (1, 2, 2, 3)

    def __init__(self, seed, trace=False):
        super().__init__(seed, trace)
        self.gone = set()
        # A record that is damaged in its last copy stalls its log for good.
        unwanted = (self.damage_record, self.cut_power, self.lose_for_good)
        self.faults = [fault for fault in self.faults if fault not in unwanted] + [self.change_members] * 2

    def run(self):
        self.create(DIRECTORY)
        self.clock.run(1.0)
        self.tend()
        for _ in range(self.random.choice([1, 1, 2])):
            if len(self.names) > 1:
                self.resume_faults()
                self.clock.run(self.random.uniform(5, FAULTY_S))
                self.write_off(self.random.sample(self.names, self.random.randint(1, len(self.names) - 1)))
                self.resume_faults()
                self.clock.run(self.random.uniform(0, RESCUE_S))
                self.heal()
                self.clock.run(5.0)
                self.check_progress()
        self.check_quiet()
        return self

    def resume_faults(self):
        self.faulty = True
        self.work()
        self.next_fault()

    def write_off(self, victims):
        cluster = self.cluster
        self.note(f"{victims} are lost")
        self.gone.update(victims)
        self.names = [name for name in self.names if name not in self.gone]
        self.replicas = min(self.replicas, len(self.names))
        self.faults = [fault for fault in self.faults if fault != self.swap_disk]
        cluster.kill(victims)
        self.heal()
        self.clock.run(10.0)
        for log in self.logs():
            self.keep_what_is_left(log)
        cluster.checker.least_copies = 1
        operator_at = self.random.choice(self.names)
        others = [name for name in self.names if name != operator_at]
        for name in self.random.sample(others, self.random.randint(0, min(2, len(others)))):
            self.random.choice([self.crash, self.pause, self.partition])(name)
        self.note(f"override at {operator_at}")
        cluster[operator_at].override(victims)
        disk = self.brokers[operator_at].disk
        cluster.wait(
            lambda: decode(disk.platter.ledger, type=Ledger).written_off == tuple(sorted(self.gone)), "Done"
        )
        for log in self.logs():
            self.wishes[log] = self.pick_members()

    def keep_what_is_left(self, log):
        """The checker goes on from the last saved record that any survivor has."""
        truth, disks = self.cluster.checker.truth[log], [self.brokers[name].disk for name in self.names]
        left = [i for i, record in truth.records.items() if record and any(
            disk.as_written(log, i) == record for disk in disks
        )]  # fmt: skip
        last = max(left, default=0)
        kept = {index: record for index, record in truth.records.items() if index <= last}
        self.cluster.checker.truth[log] = Truth(kept, last, truth.masters, truth.written)
        if log != DIRECTORY and not any(disk.cache.records.get(log) for disk in disks):
            self.note(f"{log} has no copy left")
            self.cluster.deleted.append(log)

    def partition(self, name):
        self.cut(lambda: self.cluster.isolate({name, self.random.choice(self.names)}))

    def revive(self, name):
        if name not in self.gone:
            super().revive(name)

    def strike(self, fault, name):
        if name not in self.gone:
            super().strike(fault, name)
