"""`convoy broker recover` for simulated clusters."""

from array import array
from functools import partial

from msgspec.structs import replace
from sim.archive.world import ArchivingCluster
from sim.disk import Image
from support import toys
from support.front import SUPPLIERS

from convoy.broker.archive.shelf import Shelf
from convoy.broker.directory.entries import Location
from convoy.broker.recover import sources
from convoy.broker.recover.new_stores import NewStores
from convoy.broker.recover.recovery import Recovery
from convoy.scenario.model.definition import Series, Wire


def with_table(steps, **parameters):
    """A ring with a table that is large enough for a batch's runs to share it."""
    ring, times_s = toys.ring(SUPPLIERS, steps, **parameters), array("d", range(2000)).tobytes()
    table = Series(("load",), (None,), times_s, times_s, "hold")
    return replace(ring, tables={"cycle": table}, connections=(*ring.connections, Wire("cycle.load", "u0.b")))


class Backup:
    """One broker's disk as it was, which is a source of a recovery."""

    is_damaged = False

    def __init__(self, cluster, broker):
        self.name, self.cluster = f"{broker} of {cluster.id} at {cluster.now_s:.1f} s", cluster.id
        self.image = cluster[broker].disk.platter.copy()
        self.head, self.record = self.image.head, self.image.record

    def logs(self):
        return list(self.image.heads)

    def indexes(self, log, kind=None):
        rows = self.image.records.get(log, {})
        return sorted(index for index, (record, _) in rows.items() if kind in (None, record.kind))

    def damage(self, log, index):
        self.image.records[log][index] = self.image.records[log][index][0], False


def backups(cluster, names=None):
    return [Backup(cluster, name) for name in names or cluster.machines]


class Recovered(ArchivingCluster):
    """A new cluster, with its `report`. It has no hosts until `move_suppliers`."""

    def __init__(self, old, stores, archives=None, brokers=3, **choices):
        """It reads `archives`, by default all the old cluster's, and then has all those as its own."""
        self._old, self._has_hosts, seed = old, False, old.random.getrandbits(64)
        self._id = f"{seed:016x}"
        founders = {f"b{n}": Location(f"b{n}:443", f"b{n}") for n in range(1, brokers + 1)}
        self._images = {name: Image() for name in founders}
        found = sources.gather(stores, old.archives if archives is None else archives, **choices)
        shelves = [Shelf(store, self._id) for store in old.archives.values()]
        for shelf in shelves:
            shelf.init()
        commits = {name: partial(image.apply, stamp=seed) for name, image in self._images.items()}
        new = NewStores(founders, 3, commits, 1 + seed % (1 << 30))
        self.report = Recovery(found, new, shelves, old.unix_s).run()
        super().__init__(seed, brokers, archives=0)
        self.run(5)

    def start_machine(self, name):
        self.id, self.unix_offset_s = self._id, self._old.unix_s
        self.use(self._old.archives)
        super().start_machine(name)
        self[name].kill()
        self[name].disk.lose_power()
        self[name].disk.swap(self._images[name])
        self[name].boot()

    def start_host(self, *arguments, **settings):
        if self._has_hosts:
            super().start_host(*arguments, **settings)

    def move_suppliers(self, suppliers=SUPPLIERS):
        self._has_hosts = True
        for supplier in suppliers:
            self.start_host(f"{supplier}-1", toys.interface(supplier))
        return self
