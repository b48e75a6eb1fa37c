"""A request takes effect at most once, and never after its caller has had another answer."""

import pytest
from msgspec import structs
from support import toys
from support.front import CUSTOMER, OPERATOR, RIVAL, Cluster, batch_of, ring

from convoy.broker.directory import outcomes
from convoy.broker.directory.entries import Deleted
from convoy.wire.formats.packed_batch import pack_scenarios
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.trust.identity import Identity

COLLEAGUE = Identity("customer", "korvath", "cy")


def ticketed(cluster, request, at=None, who=CUSTOMER):
    issued = cluster.demand(rq.GetTicket(isinstance(request, admin.Vouch)), at, who)
    return structs.replace(request, ticket=issued.ticket)


def retention(cluster):
    return cluster.demand(rq.GetBrokers()).retention_days


def test_a_refused_deletion_stays_refused_when_the_run_has_ended():
    cluster = Cluster()
    runs = cluster.submit([ring()])
    request = ticketed(cluster, rq.Delete(runs[0]))
    text = cluster.refusal(request, "b2")
    cluster.finish(runs)
    for machine in cluster.machines.values():
        machine.kill()
    for machine in cluster.machines.values():
        machine.boot()
    cluster.run(5)
    assert cluster.refusal(request, "b1") == text
    assert cluster.rows(runs[0])


@pytest.mark.parametrize("seed", range(12))
def test_a_broker_that_is_paused_at_any_point_of_a_request_agrees_with_the_others(seed):
    cluster = Cluster(seed)
    request = ticketed(cluster, admin.SetRetention(1e-9), who=OPERATOR)
    slow = cluster.begin(request, "b1", OPERATOR)
    cluster.run(0.002 * seed)
    cluster["b1"].process.pause()
    cluster.run(3)
    answer = cluster.demand(request, "b2", OPERATOR)
    cluster.demand(admin.SetRetention(None), "b2", OPERATOR)
    cluster["b1"].process.resume()
    cluster.run(10)
    assert slow.value == answer or not slow.value.refused
    assert retention(cluster) is None


def test_a_refused_batch_is_not_accepted_once_its_model_exists():
    cluster = Cluster()
    request = ticketed(cluster, cluster.submission([toys.ring(["ash", "cedar"], 5)]))
    text = cluster.refusal(request, "b2")
    cluster.start_host("cedar-1", toys.interface("cedar"))
    cluster.run(2)
    assert cluster.refusal(request, "b1") == text
    assert cluster.status() == []
    assert cluster.demand(structs.replace(request, ticket=None)).runs  # a refusal does not spend the key


def test_a_request_that_was_given_up_cannot_undo_a_later_one():
    cluster = Cluster()
    runs = cluster.submit([ring(1000)])
    setting = ticketed(cluster, admin.SetRetention(1e-9), who=OPERATOR)
    deletion = ticketed(cluster, rq.Delete(runs[0]))
    cluster.demand(admin.SetRetention(None), who=OPERATOR)
    cluster.refusal(rq.Delete(batch_of(runs)))
    cluster.demand(rq.Cancel(runs[0]))
    assert cluster.ask(setting, who=OPERATOR) == cluster.ask(deletion) == rq.Void()
    assert retention(cluster) is None and cluster.status(runs)


@pytest.mark.parametrize("first, second", [(CUSTOMER, OPERATOR), (OPERATOR, CUSTOMER)])
def test_an_operators_request_and_a_customers_about_one_batch_keep_their_order(first, second):
    cluster = Cluster()
    runs = cluster.submit([ring(1000)])
    deletion = ticketed(cluster, rq.Delete(runs[0]), who=first)
    assert cluster.demand(rq.Cancel(runs[0]), who=second).runs[0].state == "cancelled"
    assert cluster.ask(deletion, who=first) == rq.Void()
    assert cluster.status(runs)[0].state == "cancelled"


def test_another_company_can_neither_use_nor_void_a_ticket():
    cluster = Cluster()
    runs = cluster.submit([ring(1000)])
    request = ticketed(cluster, rq.Cancel(runs[0]))
    cluster.refusal(request, who=RIVAL)
    assert cluster.demand(request).runs[0].state == "cancelled"


def test_a_late_revocation_does_not_void_the_invitation_that_followed_it():
    cluster = Cluster()
    request = ticketed(cluster, admin.Revoke("korvath"), who=OPERATOR)
    answer = cluster.demand(request, "b1", OPERATOR)
    cluster.demand(admin.Invite("0" * 64, "customer", "korvath", cluster.unix_s + 100), who=OPERATOR)
    assert cluster.demand(request, "b2", OPERATOR) == answer
    joined = cluster["b3"].broker.redeem("0" * 64, "cy", "key")
    cluster.run(1)
    assert Identity(joined.value.role, joined.value.company, joined.value.name) == COLLEAGUE


def test_a_refusal_to_give_up_a_broker_stands_when_that_broker_dies():
    cluster = Cluster()
    refused, unsent = (ticketed(cluster, admin.GiveUp(["b3"], True), "b1", OPERATOR) for _ in range(2))
    text = cluster.refusal(refused, "b1", OPERATOR)
    cluster["b3"].kill()
    cluster.run(4)
    assert {cluster.refusal(refused, name, OPERATOR) for name in ("b1", "b2")} == {text}
    assert isinstance(cluster.ask(unsent, "b1", OPERATOR), rq.Void)
    assert not cluster["b1"].broker.cluster.directory.lost


def test_a_ticket_older_than_the_directorys_memory_is_never_granted(monkeypatch):
    monkeypatch.setattr(outcomes, "REMEMBERED", 2)
    cluster = Cluster()
    request = ticketed(cluster, admin.SetRetention(5), who=OPERATOR)
    cluster.demand(request, who=OPERATOR)
    cluster.demand(admin.SetRetention(7), who=OPERATOR)
    for _ in range(2):
        cluster.submit([ring()])
    assert not cluster.ask(request, who=OPERATOR).refused
    assert retention(cluster) == 7


def test_an_expiry_that_arrives_after_the_setting_has_changed_deletes_nothing():
    cluster = Cluster()
    runs = cluster.submit([ring(1)])
    cluster.finish(runs)
    parts = cluster["b1"].broker.cluster
    parts.tasks.spawn(parts.directory_log.propose(Deleted(batch_of(runs), None, retention_days=1e-9)))
    cluster.run(1)
    assert cluster.rows(runs[0])


def test_a_cancellation_holds_although_its_broker_and_the_master_die_at_once():
    cluster = Cluster(brokers=5, replicas=5)
    runs = cluster.submit([ring(1000)])
    cluster.run(1)
    master = cluster.status(runs)[0].master
    cluster[master].kill()
    asked, directory = cluster.live()[0], cluster[cluster.live()[1]].broker.cluster.directory
    cluster.begin(rq.Cancel(runs[0]), asked)
    assert cluster.clock.run_until(lambda: directory.cancellation(runs[0]), 10, 0.001)
    cluster[asked].kill()
    cluster.run(5)
    assert cluster.status(runs)[0].state == "cancelled"


def test_a_key_depends_on_the_scenarios_and_options_and_not_on_their_paths():
    cluster = Cluster()

    def request(origin, steps=20, **options):
        return rq.Submit("night", pack_scenarios([structs.replace(ring(steps), origin=origin)]), **options)

    batch = cluster.demand(request("night.toml")).batch
    assert cluster.demand(request("/home/ada/../ada/night.toml")).batch == batch
    assert "other scenarios" in cluster.refusal(request("night.toml", 21))
    assert "other options" in cluster.refusal(request("night.toml", priority=1))
    assert "other options" in cluster.refusal(request("night.toml", scouts=False))


def test_last_is_ones_own_and_every_change_has_a_name():
    cluster = Cluster()
    own = cluster.submit([ring(1000)] * 2)
    assert "no batch yet of cy" in cluster.refusal(rq.GetStatus(["last"]), who=COLLEAGUE)
    other = cluster.submit([ring(1)], who=COLLEAGUE)
    assert [(s.id, s.submitted_by) for s in cluster.status(["last"])] == [(run, "ada") for run in own]
    assert [status.id for status in cluster.status(["last"], who=COLLEAGUE)] == other
    cluster.demand(rq.Cancel(own[1], not_mine=True), who=COLLEAGUE)
    cluster.demand(rq.Cancel(batch_of(own)), who=OPERATOR)
    assert [status.cancelled_by for status in cluster.status(own)] == ["operator eve", "cy"]
    cluster.demand(rq.Delete(batch_of(own)))
    assert "was deleted by ada, at 2027-01-15" in cluster.refusal(rq.GetStatus(own[:1]), who=COLLEAGUE)
    first, second = cluster.demand(rq.GetBatches(deleted=True)).batches
    assert (first.submitted_by, first.cancelled.by, first.deleted.by, first.runs) == ("ada", "cy", "ada", 0)
    assert cluster.demand(rq.GetBatches()).batches == [second]
