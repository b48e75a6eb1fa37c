"""Workers for `stepping.World` that step real models, and have real scouts, in the test's own process."""

from functools import partial

from support.stepping import Worker

from convoy.fmi.run.group import Group
from convoy.host.base.worker_messages import Create
from convoy.host.workers.stepper import Stepper


class _Waiting(Group):
    """The fake clock stands still while a scout is at work."""

    def scouted(self):
        return self._scouts.answer(wait=True)


class RealWorker(Worker):
    def __init__(self, models, folder, host, events):
        """`models` is keyed by SHA-256."""
        super().__init__(host, events)
        self._models, self._folder = models, folder

    def _receive(self, message):
        if not isinstance(message, Create):
            return super()._receive(message)
        spec, care = message.spec, (message.start.beginning or message.start).care
        make = partial(_Waiting, spec, [self._models[u.sha256] for u in spec.units], self._folder, care=care)
        self.stepper = Stepper(message, make, self.answers.append, self.cpu.__next__, lambda: None)
        return self.host.after(0, self._attempt, self._work)

    def progress(self):
        return Worker(self.host, None).progress()

    def stop(self, *arguments):
        if self.stepper and self.events:
            self.stepper.close()
        super().stop(*arguments)
