"""A revoked host's name is free for any supplier, while runs' logs may still name it."""

from support import toys
from support.stepping import World

from convoy.master.masters import Masters
from convoy.wire.messages.hosting import Offer, Pulse


def test_a_new_master_tells_the_heir_of_a_name_nothing():
    world = World()
    world.supplier("ash", hosts=1)
    world.supplier("birch", hosts=1)
    log = world.submit(toys.ring(["ash", "birch"], 400), scouts=False)
    world.until(lambda: log.status().saved_step >= 50)

    sent = []
    masters = Masters("other", lambda host, message: sent.append((host, type(message))), 0)
    masters.host_connected("birch-1", "cedar", world.now_s)
    masters.receive("birch-1", Offer([], 1.0, 1 << 30), world.now_s)
    masters.lead(log.job, log.epoch + 1, log, world.now_s)
    assert masters.status(log.job.id).units["u0"].host == "ash-1"
    assert {kind for host, kind in sent if host == "birch-1"} == {Pulse}
