"""A simulated cluster whose brokers share archives in memory."""

import errno
import math

from support.front import OPERATOR, Cluster, Machine
from support.restores import reboot

from convoy.broker.base.tasks import Future
from convoy.objects.store import Entry
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq


class _Hangs(Exception):
    pass


class FakeStore:
    def __init__(self):
        self.objects = {}
        self.fault = None  # "down", "hanging", "full", or "garbling" what it stores
        self.room_bytes = math.inf  # for all its objects
        self.unreadable = set()  # keys that give read errors until they are written anew

    def _reach(self):
        if self.fault == "hanging":
            raise _Hangs
        if self.fault == "down":
            raise OSError("it is down")

    def put(self, key, data):
        self._reach()
        if self.fault == "full" or self.size_bytes + len(data) > self.room_bytes:
            raise OSError(errno.ENOSPC, "No space left on device")
        self.objects[key] = self.objects.get(key, data[:-1]) if self.fault == "garbling" else data
        self.unreadable.discard(key)

    @property
    def size_bytes(self):
        return sum(map(len, self.objects.values()))

    def files(self):
        """Those of batches."""
        return {key: data for key, data in self.objects.items() if not key.startswith("owner/")}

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
        for key in keys:
            self.objects.pop(key, None)


class _Machine(Machine):
    def boot(self):
        super().boot()
        stores = self.broker.cluster.archive.stores
        stores.all, stores.in_thread = self.cluster.archives, self._in_thread
        self.broker.cluster.archive.cluster_id = self.cluster.id
        self.broker.ownership.home = f"{self.cluster.place}_{self.name}"
        self.broker.ownership.boot = str(self.cluster.boot)  # less the home, so that each is tested alone

    def _in_thread(self, work):
        """The work may be done after its broker has died, as a request on its way is."""

        def run():
            try:
                result = work()
            except _Hangs:
                return
            except OSError as error:
                result = error
            process.after(0.0, done.set, result)

        done, process = Future(), self.process
        self.cluster.after(self.cluster.archive_delay_s * self.random.random(), run)
        return done


class ArchivingCluster(Cluster):
    def __init__(self, *arguments, archives=1, **options):
        self.archives = {f"archive-{number + 1}": FakeStore() for number in range(archives)}
        self.stores = list(self.archives.values())
        self.archive_delay_s = 0.01
        self.id, self.place = "ours", "home"
        self.boot = 0  # the boot id of each machine whose broker starts from now on
        super().__init__(*arguments, **options)

    def start_machine(self, name):
        self.machines[name] = _Machine(self, name, self.witness)
        self[name].boot()

    def use(self, archives):
        """From each broker's next start."""
        self.archives, self.stores = dict(archives), list(archives.values())

    def restore(self, backups):
        reboot(self, list(backups), {name: disk.copy() for name, disk in backups.items()})

    def accept_loss(self):
        """If the brokers halt, or stay in doubt."""
        self.run(15)
        while not isinstance(self.ask(admin.Override([], True), who=OPERATOR), rq.Failure):
            self.run(8)

    def on_trial(self, backups, place="elsewhere", boot=0):
        """A second cluster, with a clock of its own, that starts on the backups and has the same archives."""
        trial = ArchivingCluster(self.random.getrandbits(64), len(self.founders), archives=0)
        trial.use(self.archives)
        trial.place, trial.boot = place, boot
        trial.restore(backups)
        trial.accept_loss()
        return trial
