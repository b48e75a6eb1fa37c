"""Five ways in which a simpler design lost a saved record. The checker in `Cluster` watches every one."""

from sim.cluster import Cluster
from sim.disk import Image

from convoy.log.messages import Answer, Append

LOG = "run"


def founded(members, names=None, **options):
    cluster = Cluster(names or members, **options)
    cluster.create(LOG, members)
    assert cluster.master(LOG) == members[0]
    cluster.save(LOG)
    cluster.expect_everything(LOG, members)
    return cluster


def test_two_of_five_return_empty_and_do_not_recover_from_each_other():
    cluster = founded("abcde")
    cluster.isolate("abc")
    index = cluster.save(LOG)
    cluster.kill("a")
    cluster.restart("bc", disk=Image())
    cluster.network.heal()
    cluster.create(LOG, "abcde")
    cluster.clock.run(20)
    assert cluster.leaders(LOG) == []
    assert cluster["b"].waiting_for(LOG) == ["a"]
    cluster.start("a")
    assert cluster.save(LOG) > index
    cluster.expect_everything(LOG, "abcde")


def test_an_acknowledgement_from_a_life_that_has_ended_does_not_count():
    cluster = founded("abcde")
    master = cluster.brokers["a"]
    master.lets_out = lambda peer, message: peer == "b" or not isinstance(message, Append)
    index = cluster.append("a", LOG)
    cluster.clock.run(0.2)
    assert cluster.brokers["b"].disk.record(LOG, index)

    # b loses the record, and merges from the three that never had it. Then c gets it: two copies, three acks.
    cluster.network.cut("a", "b")
    cluster.restart("b", disk=Image())
    cluster.clock.run(1.0)
    master.lets_out = lambda peer, message: peer == "c" or not isinstance(message, Append)
    cluster.wait(lambda: cluster.brokers["c"].disk.record(LOG, index), "c getting the record")
    cluster.clock.run(1.0)
    assert cluster["a"].saved_index(LOG) < index

    cluster.kill("ac")
    cluster.save(LOG, among="bde")
    cluster.expect_everything(LOG, "bde")


def test_an_old_masters_longer_unsaved_tail_loses_to_a_saved_record():
    cluster = founded("abc")
    cluster.isolate("a")
    tail = [cluster.append("a", LOG) for _ in range(10)]
    index = cluster.save(LOG, among="bc")
    assert index < tail[-1]
    second = cluster.master(LOG, among="bc")
    cluster.kill(second)
    cluster.network.heal()
    survivor = "bc".replace(second, "")
    assert cluster.master(LOG) == survivor
    cluster.expect_everything(LOG, "a" + survivor)
    assert cluster["a"].saved_index(LOG) < tail[-1]


def test_added_brokers_cannot_form_an_empty_majority():
    cluster = founded("abc", names="abcde")
    assert not cluster["d"].holds(LOG)
    # d and e hear that they are to be members, but get no records before the old members fail.
    cluster.brokers["a"].lets_out = lambda peer, message: peer in "bc" or not getattr(message, "records", 0)
    cluster["a"].change_members(LOG, "ade")
    cluster.clock.run(2)
    assert cluster["d"].holds(LOG)
    cluster.kill("abc")
    cluster.clock.run(20)
    assert cluster.leaders(LOG) == []
    cluster.brokers["a"].lets_out = None
    cluster.start("abc")
    cluster.expect_everything(LOG, "ade")


def test_a_disk_copied_earlier_in_the_same_boot_does_not_pass_the_witness():
    cluster = founded("abc", witness=True)
    earlier = cluster.copy_disk("b")
    cluster.isolate("c")
    index = cluster.save(LOG)
    cluster.kill("a")
    cluster.restart("b", disk=earlier)
    cluster.network.heal()
    cluster.clock.run(20)
    assert cluster.leaders(LOG) == []
    cluster.start("a")
    assert cluster.save(LOG) > index
    cluster.expect_everything(LOG, "abc")


def test_a_replica_that_merged_but_has_no_records_yet_does_not_vote_for_a_worse_log():
    cluster = founded("abc")
    cluster.brokers["a"].lets_out = lambda peer, message: peer == "b" or not isinstance(message, Append)
    index = cluster.save(LOG)
    cluster.brokers["a"].lets_out = lambda peer, message: not isinstance(message, Append)
    cluster.restart("b", disk=Image())
    cluster.wait(lambda: cluster["b"].holds(LOG), "b hearing of the log")
    cluster.clock.run(1)
    cluster.kill("a")
    cluster.clock.run(20)
    assert cluster.leaders(LOG) == []
    cluster.brokers["a"].lets_out = None
    cluster.start("a")
    assert cluster.save(LOG) > index


def test_a_replica_does_not_take_part_before_it_has_merged():
    cluster = founded("abc")
    cluster.brokers["c"].lets_out = lambda peer, message: not isinstance(message, Answer)
    cluster.restart("b")
    cluster.clock.run(1)
    cluster.kill("c")
    index = cluster.append("a", LOG)
    cluster.clock.run(10)
    assert cluster["a"].saved_index(LOG) < index
    assert cluster["a"].waiting_for(LOG) == cluster["b"].waiting_for(LOG) == ["c"]
