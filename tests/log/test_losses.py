"""More is lost than a log can bear, so the brokers halt. And the scrub, which makes that rarer."""

import pytest
from sim.cluster import Cluster
from sim.disk import Image

from convoy.log.model import DIRECTORY

LOG = "run"


def founded(members="abc", log=LOG, names=None, **options):
    cluster = Cluster(names or members, **options)
    cluster.create(log, members)
    cluster.clock.run(1)
    cluster.save(log)
    cluster.expect_everything(log, members)
    return cluster


def assert_halted(cluster, evidence, log=LOG):
    cluster.clock.run(10)
    assert cluster.leaders(log) == []
    assert all(evidence in cluster[name].losses[0] for name in cluster.running())


@pytest.mark.parametrize("seed", range(12))
def test_two_emptied_disks_and_a_lagging_third_halt_with_no_outsiders_word(seed):
    cluster = founded(seed=seed, log=DIRECTORY)
    cluster.kill("c")
    cluster.save(DIRECTORY)
    cluster.restart("ab", disk=Image())
    cluster.start("c")
    assert_halted(cluster, "a and b came back with empty or old data", DIRECTORY)
    cluster.restart("abc")
    for name in "abc":
        cluster[name].vouch()
    assert_halted(cluster, "a and b came back", DIRECTORY)


@pytest.mark.parametrize("witness", [False, True])
@pytest.mark.parametrize("found", ["a", "ab"])
def test_a_halt_ends_by_itself_and_nothing_is_lost_if_a_real_disk_turns_up(found, witness):
    cluster = founded(log=DIRECTORY, witness=witness)
    cluster.kill("c")
    index, real = cluster.save(DIRECTORY), {name: cluster.copy_disk(name) for name in found}
    cluster.restart("ab", disk=Image())
    cluster.start("c")
    for name in "abc":
        cluster[name].was_saved(DIRECTORY, (cluster.checker.truth[DIRECTORY].epoch, index))
    assert_halted(cluster, "a and b came back", DIRECTORY)
    assert cluster["a"].own_batch().is_provisional, "or sweeping would make the real disk look old"
    for name in found:
        cluster.restart(name, disk=real[name])
    assert cluster.save(DIRECTORY) > index
    cluster.expect_everything(DIRECTORY, "abc")
    assert not any(cluster[name].losses for name in "abc")


@pytest.mark.parametrize("members", ["a", "abc"])
def test_witnesses_show_that_every_disk_is_old(members):
    cluster = founded(members, witness=True, least_copies=1)
    backups = {name: cluster.copy_disk(name) for name in members}
    for _ in range(2):
        cluster.save(LOG)
    cluster.expect_everything(LOG, members)
    cluster.checker.suspend()
    for name in members:
        cluster.restart(name, disk=backups[name])
    assert_halted(cluster, "came back with empty or old data")


def test_disks_that_are_emptied_in_turn_lose_nothing():
    cluster = founded(witness=True)
    for name in "abcab":
        cluster.restart(name, disk=Image())
        cluster.save(LOG)
        cluster.expect_everything(LOG, "abc")
    assert not any(cluster[name].losses for name in "abc")


def test_a_follower_refuses_a_master_that_would_replace_what_it_has_saved():
    cluster = founded(log=DIRECTORY, names="abcd")
    backups = {name: cluster.copy_disk(name) for name in "abc"}
    cluster.save(DIRECTORY)
    cluster.expect_everything(DIRECTORY, "abcd")
    kept = cluster["d"].saved_position(DIRECTORY)
    cluster.checker.suspend()
    cluster.kill("d")
    for name in "abc":
        cluster.restart(name, disk=backups[name])
    cluster.save(DIRECTORY)
    cluster.start("d")
    assert_halted(cluster, "of the directory was saved", DIRECTORY)
    assert cluster["d"].saved_position(DIRECTORY) == kept


def test_a_receipt_shows_a_loss_even_after_the_log_has_grown_past_it():
    cluster = founded()
    backups = {name: cluster.copy_disk(name) for name in "abc"}
    cluster.restart("abc")
    cluster.save(LOG)
    receipt = cluster[cluster.master(LOG)].saved_position(LOG)
    cluster.checker.suspend()
    cluster.kill("abc")
    cluster.clock.run(1)  # or an envelope that is still on its way would show the restore
    for name in "abc":
        cluster.restart(name, disk=backups[name])
    for _ in range(5):
        cluster.save(LOG)
    cluster["b"].was_saved(LOG, receipt)
    assert_halted(cluster, f"record {receipt[1]} of run run was saved")


def test_a_saved_record_cannot_be_cut_off():
    replica = founded()["b"]._state.replicas[LOG]
    saved = replica.head.saved
    with pytest.raises(AssertionError, match="would be cut off"):
        replica.cut(saved)
    assert replica.head.saved == replica.head.length == saved


def test_records_that_nobody_reads_are_repaired_before_the_last_copy_goes():
    cluster = founded()
    for name in "abcabc":
        disk = cluster.brokers[name].disk
        disk.damage(LOG, 2)
        cluster.wait(lambda disk=disk: not disk.damaged(), f"the scrub of {name}", limit_s=40)


@pytest.mark.parametrize("seed", range(4))
def test_a_log_that_moved_and_then_lost_every_copy_does_not_begin_again_with_its_founders(seed):
    cluster = founded(names="abcde", seed=seed)
    cluster["a"].change_members(LOG, "ade")
    cluster.expect_everything(LOG, "ade")
    cluster.clock.run(2)
    cluster.checker.suspend()
    cluster.restart("ade", disk=Image())
    cluster.create(LOG, "abc")
    cluster.clock.run(10)
    assert cluster.leaders(LOG) == [] and any("was saved" in str(cluster[name].losses) for name in "abc")


def test_a_founder_that_dies_before_it_has_noted_its_merge_does_not_count_as_emptied():
    cluster = Cluster("abc")
    cluster.create(DIRECTORY, "abc")
    slow = cluster.brokers["a"]
    slow.disk.sync_s = 1.0
    assert cluster.clock.run_until(lambda: not slow.logs._state.ledger.forgetful, 30, 0.001)
    slow.disk.full = True
    cluster.clock.run(2)
    slow.disk.full, slow.disk.sync_s = False, 0.004
    cluster.restart("b", disk=Image())
    cluster.restart("a")
    cluster.clock.run(5)
    assert not any(cluster[name].losses for name in "abc")
