"""A simulated cluster whose brokers share archives in memory."""

import errno
import math

from support.front import OPERATOR, Cluster, Machine
from support.restores import back_up, cut, reboot

from convoy.broker.archive import files, pruning
from convoy.broker.archive.settings import Place
from convoy.broker.archive.shelf import Shelf
from convoy.broker.base.tasks import Future
from convoy.objects.store import Entry
from convoy.wire.messages import admin


class _Hangs(Exception):
    pass


class FakeStore:
    def __init__(self):
        self.objects = {}
        self.fault = None  # "down", "hanging", "full", or "garbling" what it stores
        self.room_bytes = math.inf  # for all its objects
        self.unreadable = set()  # keys that give read errors until they are written anew
        self.removals_left = None  # before deleting breaks off
        self.hidden = None  # its objects, while it is not mounted
        self.serves_a_broker = False

    def _reach(self):
        if self.fault == "hanging":
            raise _Hangs
        if self.fault == "down":
            raise OSError("it is down")

    def put(self, key, data):
        self._reach()
        assert not data or key not in self.objects or files.is_intact(key, data), f"{key} is changed"
        if self.fault == "full" or self.size_bytes + len(data) > self.room_bytes:
            raise OSError(errno.ENOSPC, "No space left on device")
        self.objects[key] = self.objects.get(key, data[:-1]) if self.fault == "garbling" else data
        self.unreadable.discard(key)

    @property
    def size_bytes(self):
        return sum(map(len, self.objects.values()))

    def files(self):
        """Those of batches."""
        return {
            key: data
            for key, data in self.objects.items()
            if "/readme" not in key and "/deleted/" not in key and "/kept/" not in key
        }

    def of(self, batch):
        return {key: data for key, data in self.objects.items() if f"{batch}/" in key}

    def folders(self):
        self._reach()
        return sorted({key.partition("/")[0] for key in self.objects})

    def get(self, key):
        self._reach()
        if key in self.unreadable:
            raise OSError(errno.EIO, "Input/output error")
        return self.objects.get(key)

    def list(self, folder):
        self._reach()
        return [Entry(key, 0, 0.0) for key in self.objects if key.startswith(f"{folder}/")]

    def delete(self, keys):
        self._reach()
        assert not self.serves_a_broker, f"a broker removes {keys}"
        for key in keys:
            if self.removals_left is not None:
                if not self.removals_left:
                    raise OSError("it broke off")
                self.removals_left -= 1
            self.objects.pop(key, None)


class _Machine(Machine):
    def boot(self):
        super().boot()
        stores = self.broker.cluster.archive.stores
        stores.all, stores.in_thread = self.cluster.archives, self._in_thread
        stores.cluster = self.cluster.id
        self.broker.cluster.archive.places = [Place(at=name) for name in stores.all]
        self.broker.verdicts.judge = self.cluster.judge or self.broker.verdicts.judge

    def _in_thread(self, work):
        """The work may be done after its broker has died, as a request on its way is."""

        def run():
            try:
                for store in self.cluster.stores:
                    store.serves_a_broker = True
                result = work()
            except _Hangs:
                return
            except OSError as error:
                result = error
            finally:
                for store in self.cluster.stores:
                    store.serves_a_broker = False
            process.after(0.0, done.set, result)

        done, process = Future(), self.process
        self.cluster.after(self.cluster.archive_delay_s * self.random.random(), run)
        return done


class ArchivingCluster(Cluster):
    def __init__(self, *arguments, archives=1, id="ours", **options):
        self.id, self.machines = id, {}
        self.use({f"archive-{number + 1}": FakeStore() for number in range(archives)}, init=True)
        self.archive_delay_s = 0.01
        self.judge = None  # of each broker that starts from now on
        super().__init__(*arguments, **options)

    def start_machine(self, name):
        self.machines[name] = _Machine(self, name, self.witness)
        self[name].boot()

    def use(self, archives, init=False, at_once=False):
        """From each broker's next start."""
        self.archives, self.stores = dict(archives), list(archives.values())
        for shelf in self.shelves() if init else ():
            shelf.init()
        for machine in self.machines.values() if at_once else ():
            machine.broker.cluster.archive.stores.all = self.archives
            machine.broker.cluster.archive.places = [Place(at=name) for name in archives]

    def shelves(self):
        return [Shelf(store, self.id) for store in self.stores]

    def prune(self, ask=None, **options):
        ask = ask or (lambda: self.demand(admin.GetArchives(), who=OPERATOR))
        return pruning.prune(self.shelves(), ask, **options)

    def remove_by_hand(self, path, stores=None):
        """A file or folder that `prune` has named."""
        for store in stores or self.stores:
            for key in [key for key in store.objects if f"{key}/".startswith(f"cluster-{self.id}/{path}/")]:
                del store.objects[key]

    def restore(self, backups):
        reboot(self, list(backups), {name: disk.copy() for name, disk in backups.items()})

    def clone(self):
        """A second cluster, with a clock of its own and no host, that has these disks, keys and archives."""
        clone = ArchivingCluster(self.random.getrandbits(64), len(self.founders), archives=0, id=self.id)
        clone.use(self.archives)
        cut(clone, clone.hosts)
        clone.restore(back_up(self))
        clone.run(15)
        return clone
