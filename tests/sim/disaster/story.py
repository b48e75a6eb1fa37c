"""One seed in which more disks are emptied or rolled back than the log can bear.

A log that has lost a saved record must have no master, however its operator vouches. If nothing has proven
the loss, the real disks may come back, and then every record must be there again.
"""

from convoy.log.model import DIRECTORY
from sim.checker import require
from sim.disk import Image
from sim.story import Story

NOTICING_S = 15.0


class Disaster(Story):
    def __init__(self, seed, trace=False):
        super().__init__(seed, trace)
        self.faults = [fault for fault in self.faults if fault != self.lose_for_good]
        self.went_on = False  # after a halt

    def run(self):
        cluster = self.cluster
        self.suffer()
        self.check_progress()
        receipts, real_disks = self.lose_disks()
        self.clock.run(self.random.choice([0.0, 0.5, 5.0]))  # hosts may dial before or after the elections
        for _ in range(2):
            self.show(receipts)
            self.clock.run(NOTICING_S / 2)
        self.check_kept(receipts)
        halted = [name for name in real_disks if cluster[name].losses]
        if any(cluster[name].is_loss_proven for name in self.names):
            require(all(cluster[name].losses for name in self.names), "not every broker has halted")
        elif len(halted) == len(real_disks) and all(cluster[name]._merge.is_provisional for name in halted):
            self.bring_back(real_disks, receipts)
            return self
        for name in self.names:
            cluster[name].vouch()
        self.clock.run(NOTICING_S)
        self.check_kept(receipts)
        return self

    def bring_back(self, disks, receipts):
        self.note("the real disks are back")
        self.cluster.kill(disks)
        for name, image in disks.items():
            self.brokers[name].disk.swap(image)
        self.cluster.start(disks)
        self.clock.run(NOTICING_S)
        self.show(receipts)
        self.cluster.checker.suspended = self.ruined = False
        self.check_progress()
        self.check_quiet()
        self.went_on = True

    def save_everywhere(self):
        for _ in range(self.random.randint(1, 4)):
            for log in self.logs():
                for name in self.cluster.leaders(log):
                    self.write(name, log)
            self.clock.run(1.5)

    def lose_disks(self):
        """Returns what hosts would have been told, and the disks that were taken out."""
        cluster, random, names = self.cluster, self.random, self.cluster.running()
        backups = {name: cluster.copy_disk(name) for name in names}
        lagging = random.sample(names, random.randint(0, 1))
        cluster.kill(lagging)
        self.save_everywhere()
        receipts = [
            (log, max(cluster[name].saved_position(log) for name in holders))
            for log in self.logs()
            if (holders := [name for name in cluster.running() if cluster[name].holds(log)])
        ]
        self.ruined = True
        cluster.checker.suspend()
        victims = random.sample(names, random.randint(2, len(names)))
        (cluster.cut_power if random.random() < 0.5 else cluster.kill)(victims)
        real_disks = {name: self.brokers[name].disk.cache.copy() for name in victims}
        for name in victims:
            emptied = random.random() < 0.5
            self.note(f"{name} gets {'an empty' if emptied else 'an old'} disk")
            self.brokers[name].disk.swap(Image() if emptied else backups[name])
        cluster.start(sorted({*lagging, *victims}))
        return receipts, real_disks

    def show(self, receipts):
        for name in self.cluster.running():
            for receipt in receipts:
                self.cluster[name].was_saved(*receipt)

    def check_kept(self, receipts):
        cluster = self.cluster
        is_any_halted = any(cluster[name].losses for name in self.names)
        for log, position in receipts:
            for name in cluster.leaders(log):
                require(not cluster[name].lacks(log, position), f"{name} goes on without {position} of {log}")
        require(is_any_halted or cluster.leaders(DIRECTORY), "the directory stalls, and no broker says why")
