"""No answer of any broker contradicts a change that was granted."""

import pytest
from support.front import CUSTOMER, OPERATOR, Cluster, batch_of, ring

from convoy.broker.runs.status import Surveyor
from convoy.wire.formats.packed_batch import pack_scenarios
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq


def reads(run):
    return [
        rq.GetStatus(),
        rq.GetStatus([run]),
        rq.GetStatus(["last"]),
        rq.GetStatus(["ring"]),
        rq.GetRunIds(batch_of([run])),
        rq.GetBatches(),
        rq.GetJob(run),
        rq.GetRows(run),
        rq.GetTable(run, 0),
        rq.GetVerdicts({run: 1}, brief=True),
        rq.GetModels(),
        rq.GetHosts(),
        rq.GetBrokers(current=True),
        rq.Check(pack_scenarios([ring()])),
    ]


def cannot_tell(reply):
    return isinstance(reply, rq.Failure) and not reply.refused and "majority" in reply.text


def with_an_ended_run(**settings):
    cluster = Cluster(**settings)
    [run] = cluster.submit([ring(2)])
    cluster.finish([run])
    cluster.run(1)
    return cluster, run


@pytest.mark.parametrize("fault", ["cut", "restart"])
def test_a_broker_that_missed_changes_and_has_no_majority_says_that_it_cannot_tell(fault):
    cluster, run = with_an_ended_run()
    cluster.network.cut(["b3"], ["b1", "b2"]) if fault == "cut" else cluster["b3"].kill()
    cluster.submit([ring(2)], "b1")
    cluster.demand(rq.Delete(run), "b1")
    if fault == "restart":
        cluster["b1"].kill()
        cluster["b2"].kill()
        cluster["b3"].boot()
    assert [request for request in reads(run) if not cannot_tell(cluster.ask(request, "b3"))] == []
    assert cluster.demand(rq.GetBrokers(), "b3").stale


@pytest.mark.parametrize("broker", ["b3", "b5"])  # a member of the directory, and a mere follower
def test_a_broker_that_lags_catches_up_before_it_answers(broker):
    cluster, run = with_an_ended_run(brokers=5)
    for name in cluster.machines:
        cluster[name].lets_out = lambda peer, message: peer != broker or type(message).__name__ != "Append"
    cluster.demand(rq.Delete(run), "b1")
    assert cluster[broker].broker.cluster.directory.fate(run) == "committed"
    replies = [cluster.begin(each, broker) for each in (rq.GetStatus([run]), rq.GetJob(run), rq.GetRows(run))]
    cluster.run(0.2)
    for name in cluster.machines:
        cluster[name].lets_out = None
    cluster.until(lambda: all(reply.done for reply in replies))
    assert all(reply.value.refused and "deleted" in reply.value.text for reply in replies)


def test_without_a_majority_a_status_shows_the_stall_and_nothing_else():
    cluster = Cluster()
    ended, going = cluster.submit([ring(2), ring(1000)])
    cluster.finish([ended])
    cluster.run(1)
    cluster["b1"].kill()
    cluster["b2"].kill()
    for targets in [], [batch_of([ended])], [ended, going]:
        reply = cluster.demand(rq.GetStatus(targets))
        assert reply.stale
        shown = [(run.state, run.saved_step, run.waiting_for) for run in reply.runs]
        assert shown == [("stalled", None, ["b1", "b2"])] * 2
        assert cannot_tell(cluster.ask(rq.GetStatus(targets, current=True)))


def test_a_request_ends_when_catching_up_has_revoked_its_caller():
    cluster, run = with_an_ended_run()
    ticket = cluster.demand(rq.GetTicket()).ticket
    cluster.network.cut(["b3"], ["b1", "b2"])
    cluster.demand(admin.Revoke(CUSTOMER.company, CUSTOMER.name), "b1", OPERATOR)
    revocations = cluster["b3"].broker.cluster.directory.identities.revocations
    assert not revocations
    cluster.network.heal()
    reply = cluster["b3"].broker.ask(CUSTOMER, rq.Delete(run, ticket=ticket), gone=lambda: bool(revocations))
    cluster.until(lambda: reply.done)
    assert isinstance(reply.value, rq.Failure)
    assert cluster.status([run], who=OPERATOR)[0].state == "finished"


def test_a_status_that_overlaps_a_cancellation_names_who_cancelled(monkeypatch):  # bug 2204
    cluster = Cluster(brokers=5)
    runs = cluster.submit([ring(4000)] * 5)
    cluster.run(2)
    run = next(each.id for each in cluster.status(runs) if each.master != "b5")
    page, context, surveys = Surveyor.page, cluster["b5"].broker.cluster, []

    async def late_page(surveyor, *arguments):
        if surveyor._cluster is context:
            surveys.append("begun")
            await context.tasks.sleep(0.3)
        found = await page(surveyor, *arguments)
        if surveyor._cluster is context:
            surveys.append("done")
        return found

    monkeypatch.setattr(Surveyor, "page", late_page)
    reply = cluster.begin(rq.GetStatus([run]), "b5")
    cluster.until(lambda: surveys)
    for machine in cluster.machines.values():
        machine.lets_out = lambda peer, message: peer != "b5" or type(message).__name__ != "Append"
    cluster.demand(rq.Cancel(run), "b1")
    cluster.until(lambda: "done" in surveys)
    assert not context.directory.cancellation(run)
    for machine in cluster.machines.values():
        machine.lets_out = None
    cluster.until(lambda: reply.done)
    assert [(each.state, each.cancelled_by) for each in reply.value.runs] == [("cancelled", CUSTOMER.name)]
