"""One seed in which more disks are emptied or rolled back than the log can bear.

The brokers must halt unless they still hold every saved record. After an override they must go on, and agree.
A disk from the time that was given up must then change nothing.
"""

from convoy.log.model import era
from sim.checker import require
from sim.disk import Image
from sim.faults import WIDER_FROM
from sim.story import Story

NOTICING_S = 15.0


class Disaster(Story):
    def __init__(self, seed, trace=False):
        super().__init__(seed, trace)
        self.also_loses_a_broker = seed >= WIDER_FROM and self.random.random() < 0.5

    def run(self):
        self.suffer()
        self.check_progress()
        receipts = self.lose_disks()
        self.clock.run(self.random.choice([0.0, 0.5, 5.0]))  # hosts may dial before or after the elections
        written_off = self.also_loses_a_broker and self.lose_one_more()
        for _ in range(2):
            self.show(receipts)
            self.clock.run(NOTICING_S / 2)
        self.halted = any(self.cluster[name].losses for name in self.cluster.running())
        if self.halted:
            self.override()
        elif not written_off:
            self.check_kept(receipts)
        self.clock.run(NOTICING_S)
        self.show(receipts)
        self.cluster.checker.resume()
        self.ruined = False
        self.check_progress()
        self.check_quiet()
        if self.halted:
            self.put_in_an_undone_disk()
        return self

    def put_in_an_undone_disk(self):
        cluster = self.cluster
        closer, name = self.random.sample(cluster.running(), 2)
        require(cluster[closer].have_joined(cluster.running()), "the brokers are in different generations")
        cluster[closer].close_generation(cluster[closer].open_generation)
        self.clock.run(1.0)
        require(not any(each.disk.undone for each in self.brokers.values()), "a sound store was set aside")
        self.note(f"{name} gets its disk from before the disaster")
        cluster.restart([name], self.undone_disks[name])
        self.clock.run(5.0)
        require(self.brokers[name].disk.undone, f"{name} goes on with a store of an undone time")
        self.check_progress()
        self.check_quiet()

    def save_everywhere(self):
        for _ in range(self.random.randint(1, 4)):
            for log in self.logs():
                for name in self.cluster.leaders(log):
                    self.write(name, log)
            self.clock.run(1.5)

    def lose_disks(self):
        """Returns what hosts would have been told."""
        cluster, random, names = self.cluster, self.random, self.cluster.running()
        backups = {name: cluster.copy_disk(name) for name in names}
        lagging = random.sample(names, random.randint(0, 1))
        cluster.kill(lagging)
        self.save_everywhere()
        receipts = [
            (log, max(cluster[name].saved_position(log) for name in holders), cluster[holders[0]].overrides)
            for log in self.logs()
            if (holders := [name for name in cluster.running() if cluster[name].holds(log)])
        ]
        receipts = [each for each in receipts if era(each[1][0]) == each[2]]  # an override voids the rest
        self.undone_disks = {name: cluster.copy_disk(name) for name in names}
        self.ruined = True
        cluster.checker.suspend()
        victims = random.sample(names, random.randint(2, len(names)))
        (cluster.cut_power if random.random() < 0.5 else cluster.kill)(victims)
        for name in victims:
            # Somebody must remember a write-off, as the hosts do.
            emptied = random.random() < 0.5 and not self.lost
            self.note(f"{name} gets {'an empty' if emptied else 'an old'} disk")
            self.brokers[name].disk.swap(Image() if emptied else backups[name])
        cluster.start(sorted({*lagging, *victims}))
        return receipts

    def lose_one_more(self):
        """The operator writes it off at once, which accepts the loss of what only it had."""
        if self.lost:
            return False
        self.lost = self.random.choice(self.names)
        self.note(f"{self.lost} is lost")
        self.cluster.kill(self.lost)
        self.cluster.checker.least_copies = 1
        return True

    def show(self, receipts):
        for name in self.cluster.running():
            for receipt in receipts:
                self.cluster[name].was_saved(*receipt)

    def check_kept(self, receipts):
        for log, position, _ in receipts:
            for name in self.holders(log):
                kept = self.cluster[name].holds(log) and not self.cluster[name].lacks(log, position)
                require(kept, f"{name} goes on without {position} of {log}")

    def override(self):
        cluster = self.cluster
        self.note(f"halted: {cluster[cluster.running()[0]].losses}")
        self.clock.run(2.0)
        require(all(cluster[name].losses for name in cluster.running()), "not every broker has halted")
        require(not any(map(cluster.leaders, self.logs())), "a log has a master while the brokers are halted")
        cluster[self.random.choice(cluster.running())].accept_losses()
