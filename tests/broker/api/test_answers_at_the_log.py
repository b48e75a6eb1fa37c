"""An answer tells what the directory did, though an entry came between a request's check and its own."""

import pytest
from sim.archive.world import ArchivingCluster
from support.front import CUSTOMER, OPERATOR, Cluster, batch_of, ring

from convoy.broker.base.tasks import Future
from convoy.broker.directory.entries import BrokerLeaving, Decided, Deleted
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.verdicts import Judgement

SECOND_IN_DAYS = 1 / 86_400


def checked(cluster, request, who=CUSTOMER):
    """Holds a request up after its check. Gives a function that lets it go on, and returns its reply."""
    log, held, go = cluster["b1"].broker.cluster.directory_log, [], Future()
    propose = log.propose

    async def propose_late(entry, *rest):
        if isinstance(entry, Decided) and not held:
            held.append(entry)
            await go
        await propose(entry, *rest)

    def reply():
        go.set(None)
        cluster.until(lambda: asked.done)
        return asked.value

    log.propose = propose_late
    request.ticket = cluster.demand(rq.GetTicket(), "b1", who).ticket
    asked = cluster.begin(request, "b1", who)
    cluster.until(lambda: held)
    assert not held[0].outcome.refused
    return reply


def finished_batch(cluster):
    cluster.finish(runs := cluster.submit([ring(5)]))
    return batch_of(runs)


def listed(cluster):
    return cluster.demand(rq.GetBatches()).batches


@pytest.mark.parametrize("kind", [rq.Keep, rq.Pause, rq.Cancel])
def test_a_change_to_a_batch_that_the_retention_has_just_deleted_is_refused_by_every_broker(kind):
    cluster = Cluster()
    reply = checked(cluster, request := kind(finished_batch(cluster)))
    cluster.demand(admin.SetRetention(SECOND_IN_DAYS), who=OPERATOR)
    cluster.until(lambda: not listed(cluster))
    assert "was deleted by the retention setting" in reply().text
    assert cluster.refusal(request, "b2") == cluster.refusal(request, "b1") == reply().text


def test_a_keep_says_that_the_rows_have_just_expired():
    cluster, judged = ArchivingCluster(), Future()
    judged.set(Judgement())
    for machine in cluster.machines.values():
        machine.broker.verdicts.judge = lambda case: judged
    reply = checked(cluster, rq.Keep(finished_batch(cluster)))
    cluster.demand(admin.SetRetention(1, SECOND_IN_DAYS), who=OPERATOR)
    cluster.until(lambda: not listed(cluster)[0].has_rows)
    assert reply().text.endswith("but its rows are gone already") and listed(cluster)[0].kept


def test_a_refused_keep_does_not_undo_an_earlier_one_of_a_batch_that_only_seems_deleted():
    cluster = Cluster()
    cluster.demand(rq.Keep(batch := finished_batch(cluster)))
    reply, other = checked(cluster, rq.Keep(batch)), cluster["b2"].broker.cluster
    other.tasks.spawn(other.directory_log.propose(Deleted(batch, None, is_inferred=True)))
    cluster.until(lambda: not listed(cluster))
    assert "was deleted" in reply().text and batch in cluster["b1"].broker.cluster.directory.kept


def test_a_new_address_is_refused_for_a_broker_that_has_just_been_written_off():
    cluster = Cluster()
    reply = checked(cluster, admin.AddBroker("b3", "elsewhere:7000"), OPERATOR)
    other = cluster["b2"].broker.cluster
    other.tasks.spawn(other.directory_log.propose(BrokerLeaving("b3")))
    cluster.until(lambda: "b3" in other.directory.leaving)
    assert "b3 was removed" in reply().text
