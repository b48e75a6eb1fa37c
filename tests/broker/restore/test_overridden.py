"""What is left of the overrides of earlier releases. tests/releases/test_overridden.py opens a real one."""

import pytest
from msgspec import msgpack
from support.front import ring
from support.restores import back_up, reboot, with_known_hosts

from convoy.broker.directory.entries import LossesSettled, MetricsToken
from convoy.broker.directory.state import Directory
from convoy.log.model import Past
from convoy.wire.messages import requests as rq


@pytest.mark.parametrize(("waivers", "stands"), [(0, True), (1, False)])
def test_an_override_that_gave_up_data_ended_a_metrics_token_of_any_build(waivers, stands):  # bug 3573
    directory = Directory({})
    directory.past = Past(overrides=1, waivers=waivers)
    directory.apply(1, MetricsToken("a" * 64, waivers=None))
    directory.apply(2, LossesSettled(1))
    assert (directory.metrics_token is not None) == stands


def as_after_an_override(image):
    old = {"accepted": 1, "lineage": [[[1, b"nonce"]], 1, 1]}
    image.ledger = msgpack.encode(msgpack.decode(image.ledger) | old)
    return image


def test_a_store_of_a_time_that_an_override_undid_deletes_nothing_and_stalls_nobody():  # bug 761
    cluster, run = with_known_hosts()
    monday = back_up(cluster)
    cluster.demand(rq.Delete(run))
    cluster.run(2)
    undone = back_up(cluster)
    for machine in cluster.machines.values():
        machine.kill()
    cluster.run(1)
    reboot(cluster, list(monday), {name: as_after_an_override(image) for name, image in monday.items()})
    cluster.run(10)
    reboot(cluster, ["b3"], undone)
    cluster.run(20)
    assert cluster.status([run], "b1")[0].state == "finished"
    assert cluster.ask(cluster.submission([ring(2)]), "b1").runs
    cluster["b3"].kill(empty_disk=True)
    cluster["b3"].boot()
    cluster.until(lambda: run in cluster["b3"].runs() and cluster["b3"].logs.past.overrides == 1)
