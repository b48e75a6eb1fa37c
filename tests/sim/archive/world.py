"""A simulated cluster whose brokers share archives in memory."""

import errno

from support.front import Cluster, Machine

from convoy.broker.base.tasks import Future
from convoy.objects.store import Entry


class _Hangs(Exception):
    pass


class FakeStore:
    def __init__(self):
        self.objects = {}
        self.fault = None  # "down", "hanging", "full", or "garbling" what it stores

    def _reach(self):
        if self.fault == "hanging":
            raise _Hangs
        if self.fault == "down":
            raise OSError("it is down")

    def put(self, key, data):
        self._reach()
        if self.fault == "full":
            raise OSError(errno.ENOSPC, "No space left on device")
        self.objects[key] = self.objects.get(key, data[:-1]) if self.fault == "garbling" else data

    def get(self, key):
        self._reach()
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
        super().__init__(*arguments, **options)

    def start_machine(self, name):
        self.machines[name] = _Machine(self, name, self.witness)
        self[name].boot()
