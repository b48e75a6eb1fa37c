"""One seed: logs end all the time, and then move, are damaged, deleted and merged while they are shelved.

Shelves hold eight logs, a page of a merge two, and no shelved log stays in memory.
"""

from contextlib import ExitStack
from unittest.mock import patch

from msgspec import msgpack

from convoy.log import shelves
from convoy.log.model import DIRECTORY, Head
from convoy.log.replica import Replica
from sim import story
from sim.checker import require

_SMALL = {"shelves.SHELF_LOGS": 8, "shelves._RECENT": 0, "shelves._AT_ONCE": 3, "answers.PAGE_LOGS": 2}


def check_shelves(image, name):
    """What a store's shelves say must follow from its heads."""
    for section, stored in image.shelves.items():
        for shelf in stored:
            digest = 0
            for log in shelf.logs():
                replica = Replica(log, msgpack.decode(image.heads[log], type=Head), image, None)
                require(replica.resting and not replica.head.deleted, f"{name} has shelved {replica}")
                alone = shelves._alone(replica, section, 1)
                is_right = (alone.involved, alone.members) == (shelf.involved, shelf.members)
                require(is_right, f"{name} has {replica} on {shelf}")
                digest ^= alone.digest
            require(digest == shelf.digest, f"{name} has changed a head on {shelf}")


class Story(story.Story):
    def __init__(self, seed, trace=False):
        with self.small():
            super().__init__(seed, trace)
        self.faults += [self.change_members, self.cut_power]
        self.most_shelved = 0

    def small(self):
        patches = ExitStack()
        for name, value in _SMALL.items():
            patches.enter_context(patch(f"convoy.log.{name}", value))
        return patches

    def run(self):
        with self.small():
            super().run()
        for name in self.cluster.running():
            logs = self.cluster[name]
            require(set(logs.awake()) <= set(logs.unended()), f"{name} keeps resting logs in memory")
        return self

    def work(self):
        if self.faulty and len(self.cluster.founders) < 14 and self.random.random() < 0.15:
            self.create(f"{self.random.choice(['run', 'other'])}-{len(self.cluster.founders)}")
        super().work()

    def write(self, name, log, end=False):
        super().write(name, log, log != DIRECTORY and self.random.random() < 0.6)

    def tend(self):
        for name, broker in self.brokers.items():
            check_shelves(broker.disk.platter, name)
        for name in self.cluster.running():
            self.most_shelved = max(self.most_shelved, self.cluster[name].shelved_counts().total())
        super().tend()
