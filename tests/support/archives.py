"""Steps of the tests that use `sim.archive.world`."""

from support.front import OPERATOR, batch_of

from convoy.broker.archive import files
from convoy.broker.base.tasks import Future
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.verdicts import Judgement

DAY_S = 86_400


def await_archiving(cluster):
    cluster.until(lambda: not any(cluster[name].runs() for name in cluster.live()))


def archived(cluster, scenarios):
    cluster.finish(runs := cluster.submit(scenarios))
    await_archiving(cluster)
    return runs


def trouble(cluster, who=OPERATOR):
    return "".join(each.archive_trouble or "" for each in cluster.demand(rq.GetBrokers(), who=who).brokers)


def damage(store, part, batch=""):
    for key in [key for key in store.objects if f"{batch}/{part}-" in key]:
        store.objects[key] = store.objects[key][:-1] + b"?"


def batches(cluster):
    return {each.id: each for each in cluster.demand(rq.GetBatches()).batches}


def judge_with(cluster, judge):
    def answer(case):
        (judged := Future()).set(judge(case))
        return judged

    cluster.judge = answer
    for machine in cluster.machines.values():
        machine.broker.verdicts.judge = answer


def judge_by_the_files(cluster):
    def judge(case):
        stored = (each for store in cluster.stores for each in store.of(batch_of([case.run])).items())
        has_rows = any("/rows-" in key and files.is_intact(key, data) for key, data in stored)
        return Judgement(step_s=7.0) if has_rows else Judgement(error="it cannot be read")

    judge_with(cluster, judge)


def expire_rows(cluster, judge):
    judge_with(cluster, judge)
    cluster.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
    cluster.until(lambda: not any(each.has_rows for each in batches(cluster).values()))
    cluster.prune()
    assert not any("/rows-" in key for key in cluster.stores[0].objects)


def _intact_files(store, run):
    """Those of its batch, unpacked, by name."""
    own = {key.rpartition("/")[2]: data for key, data in store.of(batch_of([run])).items()}
    return {name: files.unpack(name, data)[0] for name, data in own.items() if files.is_intact(name, data)}


def _number(run):
    return int(run.rpartition("-")[2])


def is_whole(store, run):
    found = _intact_files(store, run)
    indexes = [each for each in found.values() if isinstance(each, files.Index)]
    return any(_number(run) not in each.without and each.files() <= found.keys() for each in indexes)


def has_traces(store, run):
    pieces = [each for each in _intact_files(store, run).values() if isinstance(each, dict)]
    return any(number == _number(run) for piece in pieces for number, _ in piece)
