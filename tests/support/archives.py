"""Steps of the tests that use `sim.archive.world`."""

from support.front import OPERATOR

from convoy.wire.messages import requests as rq

DAY_S = 86_400


def await_archiving(cluster):
    cluster.until(lambda: not any(cluster[name].runs() for name in cluster.live()))


def archived(cluster, scenarios):
    cluster.finish(runs := cluster.submit(scenarios))
    await_archiving(cluster)
    return runs


def trouble(cluster, who=OPERATOR):
    return "".join(each.archive_trouble or "" for each in cluster.demand(rq.GetBrokers(), who=who).brokers)


def damage(store, part):
    for key in [key for key in store.objects if f"/{part}-" in key]:
        store.objects[key] = store.objects[key][:-1] + b"?"


def batches(cluster):
    return {each.id: each for each in cluster.demand(rq.GetBatches()).batches}
