"""A run that waits with no master at work has only its log to speak for it."""

from master.test_opening import SUPPLIERS, leaves, refuse, slow_ash, world_with
from support import toys

from convoy.master.runlog import saved_places


def test_its_log_has_its_lasting_notes_though_it_was_never_paused():  # bug 2664
    def on_message(worker, message):
        if worker.supplier == "birch" and leaves(message) and not worker.create.start.care.told_stop:
            refuse(worker)
        return slow_ash(worker, message)

    world = world_with(on_message)
    log = world.submit(toys.ring(SUPPLIERS, 20))
    world.finish()
    assert saved_places(log).notes == ["u1 was told the stop time, as it did not start without."]
