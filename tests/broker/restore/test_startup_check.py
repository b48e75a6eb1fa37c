"""Brokers that may have been restored serve no customer until an outsider has vouched."""

import asyncio

import pytest
from msgspec.structs import replace
from support import toys
from support.front import OPERATOR, Cluster, ring
from support.restores import ANYTHING, back_up, cut, reboot, with_known_hosts

from convoy.broker.directory.entries import Location, Stated
from convoy.host.links.receipts import KeptReceipts, ReceiptFile
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.access_policy import Statement
from convoy.wire.messages.receipts import Receipts
from convoy.wire.trust.identity import Identity
from convoy.wire.trust.revocation import Holder


def assert_waits(cluster, request, words="waiting for most hosts"):
    for name in cluster.live():
        reply = cluster.ask(request, name)
        assert isinstance(reply, rq.Failure) and not reply.refused and words in reply.text, reply


def assert_halted(cluster, request, evidence):
    assert_waits(cluster, request, "the brokers have halted")
    assert all(evidence in cluster.ask(rq.GetBatches(), name, OPERATOR).text for name in cluster.live())


@pytest.mark.parametrize("seed", range(3))
def test_restored_machines_deny_nothing_while_the_hosts_are_away_and_halt_when_they_are_back(seed):
    cluster, _ = with_known_hosts(seed)
    backups = back_up(cluster)
    (later,) = cluster.finish(cluster.submit([ring(2)]))
    cluster.run(1)
    cut(cluster, cluster.hosts)
    reboot(cluster, list(backups), backups)
    cluster.run(60)
    assert_waits(cluster, rq.GetStatus([later.id]))
    assert "waiting for most hosts" in cluster.demand(rq.GetBrokers(), who=OPERATOR).doubt
    cut(cluster, cluster.hosts, False)
    for _ in range(20):
        cluster.run(0.2)
        assert_waits(cluster, rq.GetStatus([later.id]), "")
    assert_waits(cluster, rq.GetStatus([later.id]), "the brokers have halted")


def test_a_host_that_has_been_away_since_the_backup_does_not_vouch_alone():
    cluster, _ = with_known_hosts(hosts=2)
    stale, *others = cluster.hosts
    cut(cluster, [stale])
    backups = back_up(cluster)
    (later,) = cluster.finish(cluster.submit([ring(2)]))
    cut(cluster, others)
    reboot(cluster, list(backups), backups)
    cut(cluster, [stale], False)
    cluster.run(30)
    assert_waits(cluster, rq.GetStatus([later.id]))


def test_after_a_power_cut_most_hosts_are_enough_and_nobody_has_to_act():
    cluster, run = with_known_hosts(hosts=2)
    cut(cluster, list(cluster.hosts)[:1])
    reboot(cluster, list(cluster.machines))
    cluster.run(1)
    assert cluster.status([run])[0].state == "finished"


@pytest.mark.parametrize("witnessed", ["all restart", "one reboots"])
def test_brokers_that_can_prove_themselves_need_no_host(witnessed):
    cluster, run = with_known_hosts()
    cut(cluster, cluster.hosts)
    for machine in cluster.machines.values() if witnessed == "all restart" else ():
        machine.kill()
        machine.boot()
    reboot(cluster, ["b1"])
    cluster.run(3)
    assert {cluster.status([run], name)[0].state for name in cluster.machines} == {"finished"}


def test_an_operator_can_vouch_and_can_work_afterwards():
    cluster, run = with_known_hosts()
    cut(cluster, cluster.hosts)
    reboot(cluster, list(cluster.machines))
    cluster.run(10)
    assert_waits(cluster, rq.GetStatus([run]))
    redeemed = cluster["b1"].broker.redeem("0" * 64, "newcomer", "0" * 64)
    cluster.until(lambda: redeemed.done)
    assert "waiting for most hosts" in str(redeemed.value)
    cluster.demand(admin.Vouch(), who=OPERATOR)
    cluster.run(1)
    cluster.demand(admin.SetRetention(7), who=OPERATOR)
    assert {cluster.status([run], name)[0].state for name in cluster.machines} == {"finished"}


def test_restored_brokers_delete_nothing_by_a_retention_that_was_since_turned_off():
    cluster, run = with_known_hosts()
    cluster.demand(admin.SetRetention(60 / 86_400), who=OPERATOR)
    backups = back_up(cluster)
    cluster.demand(admin.SetRetention(None), who=OPERATOR)
    cut(cluster, cluster.hosts)
    reboot(cluster, list(backups), backups)
    cluster.run(300)
    assert all(run in machine.runs() for machine in cluster.machines.values())


def test_a_majority_that_proves_its_disks_needs_neither_the_third_nor_a_host():
    cluster, run = with_known_hosts()
    cut(cluster, cluster.hosts)
    cluster["b3"].kill()
    restart(cluster, ["b1", "b2"])
    cluster.run(5)
    assert cluster.status([run])[0].state == "finished"


def test_a_broker_that_was_away_does_not_vouch_for_two_that_were_restored_meanwhile():
    cluster, _ = with_known_hosts()
    backups = back_up(cluster)
    cluster["b3"].kill()
    (later,) = cluster.finish(cluster.submit([ring(2)]))
    cut(cluster, cluster.hosts)
    reboot(cluster, ["b1", "b2"], backups)
    cluster["b3"].boot()
    cluster.run(30)
    assert_waits(cluster, rq.GetStatus([later.id]), "")


@pytest.mark.parametrize("rebooted", [["b1"], ["b1", "b2"]])
def test_vouching_lets_rebooted_brokers_go_on_and_replace_one_that_never_returns(rebooted):
    cluster, _ = with_known_hosts()
    (run,) = cluster.submit([ring(100)])
    cluster.run(1)
    cluster["b3"].kill()
    reboot(cluster, rebooted)
    cluster.run(10)
    assert "convoy broker vouch" in cluster.ask(rq.GetBatches(), who=OPERATOR).text
    cluster.demand(admin.Vouch(), who=OPERATOR)
    cluster.finish([run])
    assert cluster.rows(run) == toys.lockstep(ring(100))
    cluster.demand(admin.AddBroker("b4", "b4:443", "b4"), who=OPERATOR)
    cluster.demand(admin.RemoveBroker("b3"), who=OPERATOR)
    cluster.start_machine("b4")
    cluster.until(lambda: "b3" in cluster["b1"].broker.cluster.directory.removed)


@pytest.mark.parametrize(
    "request_", [admin.Vouch(), admin.GiveUp(["b1", "b2"], True)], ids=["vouch", "give up"]
)
def test_nothing_lets_a_minority_go_on_so_a_majority_that_was_cut_off_loses_no_batch(request_):  # bug 2348
    cluster, _ = with_known_hosts()
    cluster.network.cut(["b1", "b2"], ["b3"])
    for host in cluster.hosts.values():
        host.blocked.update(["b1", "b2"])
        host.hang_up(["b1", "b2"])
    cluster.run(5)
    answer = cluster.ask(request_, "b3", OPERATOR)
    assert isinstance(answer, rq.Failure) and "convoy broker recover" in answer.text
    runs = cluster.submit([ring(2)], "b1")
    cluster.network.heal()
    for host in cluster.hosts.values():
        host.blocked.clear()
    cluster.run(5)
    assert cluster.finish(runs)[0].state == "finished"


def test_a_clients_receipt_shows_a_loss_of_which_no_host_knows():
    cluster, _ = with_known_hosts()
    cut(cluster, cluster.hosts)
    backups = back_up(cluster)
    (run,) = cluster.submit([ring(2)], "b2")
    receipt = cluster["b2"].broker.receipts.for_clients()
    reboot(cluster, list(backups), backups)
    cut(cluster, cluster.hosts, False)
    cluster.run(10)
    cluster["b3"].broker.receipts.check(Receipts([receipt]))
    assert not cluster.ask(rq.GetStatus([run]), "b3").refused
    cluster.run(5)
    assert_halted(cluster, rq.GetStatus([run]), "of the directory was saved")


def test_a_loss_shows_even_if_another_entry_has_taken_its_epoch_and_index(monkeypatch):
    monkeypatch.setattr("convoy.log.election.LONGEST_STRIDE", 1)
    cluster = Cluster(hosts=0)
    backups, receipts = back_up(cluster), []
    for days in 1, 2:
        reboot(cluster, list(backups), backups)
        cluster.run(10)
        cluster.demand(admin.SetRetention(days), "b1", OPERATOR)
        receipts.append(
            (cluster["b1"].logs.saved_position("directory"), cluster["b1"].broker.receipts.for_clients())
        )
    (position, lost), (same, kept) = receipts
    assert position == same
    cluster["b1"].broker.receipts.check(Receipts([kept]))
    assert not cluster["b1"].logs.losses
    cluster["b1"].broker.receipts.check(Receipts([lost]))
    assert "of the directory was saved" in cluster["b1"].logs.losses[0]


@pytest.mark.parametrize("seed", range(3))
def test_restarting_restored_brokers_does_not_end_their_doubt(seed):
    cluster, _ = with_known_hosts(seed)
    backups = back_up(cluster)
    (later,) = cluster.finish(cluster.submit([ring(2)]))
    cut(cluster, cluster.hosts)
    reboot(cluster, list(backups), backups)
    for machine in cluster.machines.values():
        cluster.run(10)
        machine.kill()
        machine.boot()
    cluster.run(10)
    assert_waits(cluster, rq.GetStatus([later.id]))


def test_a_broker_that_was_alone_but_for_a_host_vouches_for_one_that_was_away():
    cluster, run = with_known_hosts()
    cut(cluster, list(cluster.hosts)[1:])
    for name in "b2", "b3":
        cluster[name].kill()
    cluster.run(10)
    cluster["b2"].boot()
    cluster.run(10)
    assert {cluster.status([run], name)[0].state for name in ("b1", "b2")} == {"finished"}


@pytest.mark.parametrize("seed", range(3))
def test_a_restore_shows_though_the_suppliers_that_were_at_work_are_away(seed):
    cluster, _ = with_known_hosts(seed, hosts=3)
    scenario = ring(400)
    busy = next(iter(scenario.units.values())).model
    alone = replace(scenario, units={name: replace(u, model=busy) for name, u in scenario.units.items()})
    away = [name for name, host in cluster.hosts.items() if busy.startswith(host.config.supplier)]
    for name in away[1:]:  # so that the other supplier has most of the known hosts
        cluster.demand(admin.Revoke(busy.partition("/")[0], name), who=OPERATOR)
    # A revocation drops the model until the host that is left has been heard to offer it.
    cluster.until(
        lambda: all(
            busy in each.broker.cluster.directory.suppliers.models for each in cluster.machines.values()
        )
    )
    cut(cluster, away)
    (run,) = cluster.submit([alone])
    cluster.run(3)
    backups = back_up(cluster)
    cut(cluster, away[:1], False)
    cluster.finish([run])
    cluster.run(3)
    cut(cluster, away)
    reboot(cluster, list(backups), backups)
    cluster.run(30)
    assert all(machine.logs.losses for machine in cluster.machines.values())


@pytest.mark.xfail(
    strict=True, reason="bug 117: after a reboot they cannot prove that their disks are current"
)
def test_two_whole_brokers_go_on_after_a_power_cut():
    cluster, run = with_known_hosts()
    cluster["b3"].kill()
    reboot(cluster, ["b1", "b2"])
    cluster.run(60)
    assert cluster.status([run], "b1")[0].state == "finished"


def test_two_rebooted_brokers_do_not_deny_a_batch_that_only_the_third_has():
    cluster, _ = with_known_hosts()
    backups = back_up(cluster)
    cluster["b2"].kill()
    cut(cluster, cluster.hosts)
    cluster.run(5)
    (later,) = cluster.submit([ring(2)], "b1")
    cluster["b3"].kill()
    reboot(cluster, ["b1", "b2"], backups)
    cut(cluster, cluster.hosts, False)
    cluster.run(60)
    assert_waits(cluster, rq.GetStatus([later]), "")
    cluster["b3"].boot()
    cluster.run(10)
    cluster.finish([later])


def test_hosts_that_have_lost_their_receipts_do_not_vouch_however_often_they_dial():
    cluster, _ = with_known_hosts()
    backups = back_up(cluster)
    (later,) = cluster.finish(cluster.submit([ring(2)]))
    cut(cluster, cluster.hosts)
    for host in cluster.hosts.values():
        host.agent.receipts = KeptReceipts()
        host.agent.receipts.has_gap = True
    reboot(cluster, list(backups), backups)
    for _ in range(2):
        cut(cluster, cluster.hosts, False)
        cluster.run(10)
        assert_waits(cluster, rq.GetStatus([later.id]))
    cluster.demand(admin.Vouch(), who=OPERATOR)
    cluster.run(1)
    (run,) = cluster.finish(cluster.submit([ring(2)]))
    reboot(cluster, list(backups))
    cluster.run(10)
    assert cluster.status([run.id])[0].state == "finished", "with new receipts they vouch again"


@pytest.mark.parametrize("flaw", ["damaged", "deleted"])
def test_hosts_whose_files_of_receipts_were_deleted_do_not_vouch(tmp_path, monkeypatch, flaw):
    monkeypatch.setattr("convoy.wire.messages.receipt_file.path_of", lambda name: tmp_path / name)
    cluster, _ = with_known_hosts()
    backups = back_up(cluster)
    (later,) = cluster.finish(cluster.submit([ring(2)]))
    cut(cluster, cluster.hosts)
    for name, host in cluster.hosts.items():
        ReceiptFile(host.agent.receipts, name, tmp_path)._write(host.agent.receipts.all())
        if flaw == "deleted":
            (tmp_path / name).unlink()
        else:
            (tmp_path / name).write_bytes((tmp_path / name).read_bytes()[:-9])
        host.agent.receipts = KeptReceipts()
        asyncio.run(ReceiptFile(host.agent.receipts, name, tmp_path).load())
    reboot(cluster, list(backups), backups)
    cut(cluster, cluster.hosts, False)
    cluster.run(10)
    assert_waits(cluster, rq.GetStatus([later.id]), "")


def test_a_host_of_an_earlier_release_without_receipts_is_not_waited_for_until_it_has_dialled_this_one():
    def reboot_all_with_one_host_emptied():
        cut(cluster, cluster.hosts)
        cluster.hosts["ash-1"].agent.receipts = KeptReceipts()
        reboot(cluster, list(cluster.machines))
        cut(cluster, cluster.hosts, False)
        cluster.run(10)

    cluster, run = with_known_hosts()
    cut(cluster, cluster.hosts)
    b1 = cluster["b1"].broker.cluster
    for name, host in cluster.hosts.items():
        b1.tasks.spawn(b1.directory_log.propose(Stated(host.config.supplier, name, host.agent.statement)))
    cluster.run(1)
    reboot_all_with_one_host_emptied()
    assert cluster.status([run])[0].state == "finished"
    reboot_all_with_one_host_emptied()
    assert_waits(cluster, rq.GetStatus([run]))


def start_new_hosts(cluster, count):
    for number in range(count):
        name = f"new-{number}"
        cluster.start_host(name, toys.interface("ash"))
        cluster.hosts[name].agent.statement = Statement(1, {"toy": ANYTHING})
        cluster.hosts[name].agent.offer()


@pytest.mark.parametrize("restored", [True, False])
def test_hosts_that_are_new_since_a_reboot_neither_vouch_nor_are_waited_for(restored):
    cluster, _ = with_known_hosts()
    backups, known = back_up(cluster), list(cluster.hosts)
    (later,) = cluster.finish(cluster.submit([ring(2)]))
    cut(cluster, known)
    reboot(cluster, list(backups), backups if restored else None)
    start_new_hosts(cluster, 3)
    cluster.run(10)
    assert_waits(cluster, rq.GetStatus([later.id]))
    cut(cluster, known, False)
    cluster.run(10)
    if restored:
        assert_waits(cluster, rq.GetStatus([later.id]), "the brokers have halted")
    else:
        assert cluster.status([later.id])[0].state == "finished"
        assert "new-0" in cluster["b1"].broker.cluster.directory.suppliers.statements["ash"]


def test_brokers_that_reboot_just_before_their_first_hosts_dial_need_no_operator():
    cluster = Cluster(hosts=0)
    reboot(cluster, list(cluster.machines))
    start_new_hosts(cluster, 2)
    cluster.run(5)
    assert cluster.status() == []


def pause_without_hosts(cluster, paused, meanwhile=lambda: None):
    """Has b1 and b2 lose touch with b3 and the hosts, and pauses these for 8 s."""
    cut(cluster, cluster.hosts)
    cluster.network.cut(["b1", "b2"], ["b3"])
    cluster.run(4)
    until_s = cluster.now_s + 8
    for name in paused:
        cluster[name].process.pause()
    meanwhile()
    cluster.run(until_s - cluster.now_s)
    for name in paused:
        cluster[name].process.resume()
    cluster.run(10)


@pytest.mark.parametrize("paused", [["b1"], ["b1", "b2"]])
def test_a_pause_beside_a_dead_broker_shuts_no_customer_out_while_the_hosts_are_away(paused):  # bug 239
    cluster, run = with_known_hosts()
    pause_without_hosts(cluster, paused, cluster["b3"].kill)
    assert cluster.status([run], "b1")[0].state == "finished"


RESTORED, OTHERS = ["b3", "b4", "b5"], ["b1", "b2"]


def five_brokers_with_runs_that_ended_after_a_backup(seed):
    cluster, _ = with_known_hosts(seed, brokers=5)
    cut(cluster, cluster.hosts)
    runs = cluster.submit([ring(2)] * 20)
    cluster.run(2)
    backups = back_up(cluster)
    cut(cluster, cluster.hosts, False)
    cluster.finish(runs)
    cluster.run(2)
    return cluster, runs, backups


def restart(cluster, names):
    for name in names:
        cluster[name].kill()
    for name in names:
        cluster[name].boot()


def assert_halted_unless_whole(cluster, runs, is_whole):
    """The directory keeps its majority, so only the restored brokers halt, and no run goes on from them."""
    cluster.run(10)
    if is_whole:
        assert {status.state for status in cluster.status(runs)} == {"finished"}
        return
    assert all("came back with empty or old data" in cluster[name].logs.losses[0] for name in RESTORED)
    for name in OTHERS:
        reply = cluster.ask(rq.GetStatus(runs, current=True), name)
        shown = {(status.state, status.saved_step) for status in getattr(reply, "runs", [])}
        assert shown <= {("finished", 2), ("stalled", None)} and not getattr(reply, "refused", False)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("how", ["restored", "restored one by one", "survivors restart", "only rebooted"])
def test_the_restore_of_a_runs_machines_shows_to_the_brokers_that_do_not_hold_it(how, seed):
    cluster, runs, backups = five_brokers_with_runs_that_ended_after_a_backup(seed)
    cut(cluster, cluster.hosts)
    for name in RESTORED:
        cluster[name].kill()
    for name in OTHERS if how == "survivors restart" else ():
        restart(cluster, [name])
        cluster.run(2)
    for name in RESTORED:
        reboot(cluster, [name], None if how == "only rebooted" else backups)
        cluster.run(5 if how == "restored one by one" else 0)
    assert_halted_unless_whole(cluster, runs, how == "only rebooted")


@pytest.mark.parametrize("is_whole", [False, True])
@pytest.mark.parametrize("start", [restart, reboot])
def test_the_restore_of_a_runs_machines_shows_though_the_other_brokers_restart_together(start, is_whole):
    cluster, runs, backups = five_brokers_with_runs_that_ended_after_a_backup(0)
    for name in RESTORED:
        cluster[name].kill()
    start(cluster, OTHERS)
    cluster.run(10)  # the hosts vouch for these two
    cut(cluster, cluster.hosts)
    reboot(cluster, RESTORED, None if is_whole else backups)
    assert_halted_unless_whole(cluster, runs, is_whole)


@pytest.mark.parametrize("is_whole", [False, True])
@pytest.mark.parametrize("start", [restart, reboot])
def test_a_restore_shows_though_its_brokers_start_again_before_they_hear_the_others(start, is_whole):
    cluster, runs, backups = five_brokers_with_runs_that_ended_after_a_backup(0)
    cluster.network.cut(RESTORED, OTHERS)
    for host in cluster.hosts.values():
        host.blocked = set(RESTORED)
    reboot(cluster, RESTORED, None if is_whole else backups)
    for _ in range(2):
        cluster.run(5)
        start(cluster, RESTORED)
    cluster.network.heal()
    assert_halted_unless_whole(cluster, runs, is_whole)


def test_idle_brokers_soon_stop_writing_down_each_others_claims():
    cluster, _ = with_known_hosts(brokers=5)
    cluster.run(5)
    commits = [image.commits for image in back_up(cluster).values()]
    cluster.run(60)
    assert [image.commits for image in back_up(cluster).values()] == commits


def restored_to_before_the_revocation_of(leaver):
    cluster, run = with_known_hosts()
    cluster["b1"].broker.membership.expect([Holder("operator", OPERATOR.company, OPERATOR.name, "key", 0.0)])
    cluster.run(1)
    backups = back_up(cluster)
    cluster.demand(admin.Revoke(leaver.company, leaver.name), who=OPERATOR)
    cluster.run(1)
    cut(cluster, cluster.hosts)
    reboot(cluster, list(backups), backups)
    cluster.run(10)
    return cluster, run


def test_brokers_in_doubt_grant_an_operator_no_change_and_list_no_members():
    leaver = Identity("operator", "acme", "leaver")
    cluster, _ = restored_to_before_the_revocation_of(leaver)
    version = cluster["b1"].broker.cluster.directory.version
    for request in (
        admin.Revoke(OPERATOR.company, OPERATOR.name),
        admin.Revoke(OPERATOR.company, OPERATOR.name, in_doubt=True),
        admin.Revoke("acme", in_doubt=True),
        admin.Invite("a" * 64, "operator", "acme", cluster.unix_s + 1e6, 1),
        admin.Withdraw("any"),
        admin.SetRetention(1.0),
        admin.SetMetricsToken("a" * 64),
        admin.AddBroker("b9", "b9:1", "m9"),
        admin.RemoveBroker("b3"),
        admin.GetMembers(),
    ):
        assert "waiting for most hosts" in cluster.ask(request, "b1", leaver).text
    assert cluster["b1"].broker.cluster.directory.version == version


def test_a_fleet_can_retire_the_hosts_that_its_brokers_wait_for():
    cluster, run = with_known_hosts()
    cut(cluster, cluster.hosts)
    reboot(cluster, list(cluster.machines))
    cluster.run(10)
    for name, host in cluster.hosts.items():
        cluster.demand(admin.Revoke(host.config.supplier, name, in_doubt=True), who=OPERATOR)
    cluster.run(3)
    assert cluster.status([run])[0].state == "finished"


@pytest.mark.parametrize("state", ["in doubt", "halted"])
def test_an_operator_who_was_revoked_since_the_backup_cannot_vouch(state):
    leaver = Identity("operator", "acme", "leaver")
    cluster, _ = restored_to_before_the_revocation_of(leaver)
    old_code = cluster["b2"].broker.operators.code
    restart(cluster, ["b2"])
    cut(cluster, cluster.hosts, state == "in doubt")
    cluster.run(10)
    cluster["b3"].kill()
    cluster.run(5)
    assert bool(cluster["b1"].logs.losses) == (state == "halted")
    for code in "", old_code:
        reply = cluster.ask(admin.Vouch(code), "b1", leaver)
        assert isinstance(reply, rq.Failure) and ("--code" if state == "in doubt" else "halted") in reply.text
    cluster["b3"].boot()
    cluster.run(5)
    for name, host in cluster.hosts.items():
        retirement = admin.Revoke(host.config.supplier, name, in_doubt=True)
        assert isinstance(cluster.ask(retirement, "b1", leaver), rq.Failure)
    assert_waits(cluster, rq.GetStatus([], current=True), "")
    if state == "in doubt":
        cluster.demand(admin.Vouch(cluster["b2"].broker.operators.code), "b1", OPERATOR)
        cluster.run(10)
        cluster.demand(admin.GetMembers(), who=OPERATOR)


def test_vouching_brings_back_no_retention_and_no_invitation():
    cluster, run = with_known_hosts()
    days, token = 60 / 86_400, "a" * 64
    cluster.demand(admin.SetRetention(days), who=OPERATOR)
    cluster.demand(admin.Invite(token, "customer", "acme", cluster.unix_s + 1e6, 1), who=OPERATOR)
    cluster.run(1)
    backups = back_up(cluster)
    cluster.demand(admin.SetRetention(None), who=OPERATOR)
    cluster.demand(admin.Withdraw(admin.invitation_id(token)), who=OPERATOR)
    cut(cluster, cluster.hosts)
    reboot(cluster, list(backups), backups)
    cluster.run(10)
    said = cluster.demand(admin.Vouch(), who=OPERATOR).text
    cluster.run(200)
    assert cluster.status([run])[0].state == "finished"
    assert not cluster.demand(admin.GetMembers(), who=OPERATOR).invitations
    assert cluster.demand(rq.GetBrokers(), who=OPERATOR).suspended_retention_days == days
    assert "retention is suspended" in said and "invitation is void" in said
    cluster.demand(admin.SetRetention(days), who=OPERATOR)
    cluster.run(100)
    assert "deleted by the retention" in cluster.ask(rq.GetStatus([run])).text


def test_hosts_of_an_earlier_release_that_have_lost_their_receipts_hide_no_restore():
    cluster, _ = with_known_hosts()
    cut(cluster, cluster.hosts)
    b1 = cluster["b1"].broker.cluster
    for name, host in cluster.hosts.items():  # as 0.4.0 saved their terms
        b1.tasks.spawn(b1.directory_log.propose(Stated(host.config.supplier, name, host.agent.statement)))
        host.agent.receipts = KeptReceipts()
    cluster.run(1)
    backups = back_up(cluster)
    (later,) = cluster.submit([ring(2)])
    reboot(cluster, list(backups), backups)
    cut(cluster, cluster.hosts, False)
    cluster.run(10)
    assert not cluster.ask(rq.GetStatus([later]), "b1").refused


def test_an_operator_is_told_where_every_broker_keeps_its_code():
    cluster, _ = with_known_hosts()
    for name, machine in cluster.machines.items():
        machine.broker.operators.code_folder = f"/{name}"
    cluster.run(2)
    assert cluster.demand(rq.GetTicket(True), "b2", OPERATOR).code_folders == ["/b1", "/b2", "/b3"]
    assert cluster.demand(rq.GetTicket(False), "b2").code_folders == []


def test_restored_brokers_also_dial_where_their_files_have_a_founder():  # bug 645
    cluster, _ = with_known_hosts()
    cluster.demand(admin.AddBroker("b2", "b2:7", "b2"), who=OPERATOR)
    cluster.run(2)
    backups = back_up(cluster)
    cluster.demand(admin.AddBroker("b2", "b2:8", "b2"), who=OPERATOR)
    cluster.founders["b2"] = Location("b2:8", "b2")
    reboot(cluster, list(backups), backups)
    cluster.run(5)
    addresses = cluster["b1"].broker.addresses
    assert (addresses.all()["b2"], addresses.others()["b2"]) == ("b2:7", ["b2:8"])


@pytest.mark.parametrize("disks", ["old", "empty"])
def test_brokers_that_have_forgotten_each_others_moves_dial_where_a_peer_lists_them(disks):  # bug 542
    cluster, _ = with_known_hosts()
    backups, moved = back_up(cluster), {"b1": "b1:7", "b2": "b2:7"}
    for name, address in moved.items():
        cluster.demand(admin.AddBroker(name, address, name), who=OPERATOR)
    cluster.run(2)
    for name in moved:
        cluster[name].kill(empty_disk=True)
    for name, other in ("b1", "b2"), ("b2", "b1"):  # each alone, so that neither gets the directory
        reboot(cluster, [name], backups) if disks == "old" else cluster[name].boot()
        cluster.run(5)
        addresses = cluster[name].broker.addresses
        assert addresses.own()[other] != addresses.all()[other] == moved[other]
        cluster[name].kill()
        assert addresses.others()[other] == [addresses.own()[other]]  # it may have gone back there: bug 546
