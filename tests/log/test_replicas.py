"""Starting, repairing, moving and deleting the copies of a log."""

import pytest
from sim.cluster import Cluster
from sim.disk import Image

from convoy.errors import Refused, Unavailable
from convoy.log.election import CHORES_A_TICK
from convoy.log.messages import Ack, Retire, payload_bytes
from convoy.log.model import DIRECTORY, ERA_EPOCHS, MAX_RECORD_BYTES
from convoy.log.replication import APPEND_BYTES, PEER_WINDOW_BYTES
from convoy.wire.formats.records import Kind

LOG = "run"


def founded(members="abc", names=None, log=LOG, **options):
    cluster = Cluster(names or members, **options)
    cluster.clock.run(1)
    cluster.create(log, members)
    cluster.save(log)
    cluster.expect_everything(log, members)
    return cluster


def move(cluster, members):
    cluster.wait(
        lambda: all([cluster[name].change_members(LOG, members) for name in cluster.running()]),  # noqa: C419
        f"moving to {members}",
    )


def test_one_broker_alone_keeps_its_log_over_a_power_cut():
    cluster = founded("a", least_copies=1)
    cluster.cut_power("a")
    cluster.start("a")
    cluster.save(LOG)
    assert len(cluster["a"].read(LOG, Kind.ROWS, 0, 1000)) == 2


@pytest.mark.parametrize("members", ["abc", "abcde"])
def test_saved_records_survive_a_power_cut_of_all(members):
    cluster = founded(members, witness=True)
    index = cluster.save(LOG)
    cluster.cut_power(members)
    cluster.start(members)
    assert cluster.save(LOG) > index
    cluster.expect_everything(LOG, members)


@pytest.mark.parametrize(
    ("members", "witness", "goes_on"), [("abc", False, False), ("abc", True, True), ("abcde", False, True)]
)
def test_one_dead_and_another_restarted_needs_a_witness_or_five_replicas(members, witness, goes_on):
    cluster = founded(members, witness=witness)
    cluster.kill("a")
    cluster.restart("b")
    cluster.clock.run(10)
    assert bool(cluster.leaders(LOG)) == goes_on
    assert cluster["b"].waiting_for(LOG) == ([] if goes_on else ["a"])
    if members == "abcde":
        cluster.kill("c")
        cluster.save(LOG, among="bde")


def test_a_dead_broker_does_not_hold_up_logs_that_it_has_no_part_in():
    cluster = founded("abc", names="abcdefghijkl")
    cluster.kill("l")
    cluster.restart("b", disk=Image())
    cluster.expect_everything(LOG, "b")
    cluster.kill("a")
    cluster.save(LOG, among="bc")


def test_a_log_can_be_founded_while_a_member_is_down():
    cluster = founded()
    cluster.kill("a")
    cluster.create("later", "abc")
    cluster.save("later", kind=Kind.END)
    cluster.start("a")
    cluster.expect_everything("later", "abc")


def test_an_empty_disk_gets_back_ended_logs_that_it_never_heard_of():
    cluster = founded()
    cluster.save(LOG, kind=Kind.END)
    cluster.clock.run(2)
    assert cluster["a"].master(LOG) is None
    cluster.restart("a", disk=Image())
    assert not cluster["a"].caught_up()
    cluster.wait(cluster["a"].caught_up, "a catching up")
    cluster.expect_everything(LOG, "abc")
    assert cluster["a"].ended(LOG)


def test_many_ended_logs_are_refilled_a_few_at_a_time():
    cluster = founded()
    logs = [f"run-{number}" for number in range(20 * CHORES_A_TICK)]
    for log in logs:
        cluster.create(log, "abc")
    cluster.clock.run(1)
    for log in logs:
        cluster.append("a", log, Kind.END)
    cluster.clock.run(1)
    cluster.restart("b", disk=Image())
    cluster.wait(lambda: any(map(cluster["b"].ended, logs)), "the first log")
    cluster.clock.run(0.2)
    assert sum(map(cluster["b"].ended, logs)) < len(logs) / 2
    cluster.wait(lambda: all(map(cluster["b"].ended, logs)), "the last log")


def test_every_broker_follows_the_directory_but_only_members_count():
    cluster = founded("abc", names="abcde", log=DIRECTORY)
    cluster.restart("e", disk=Image())
    cluster.expect_everything(DIRECTORY, "abcde")
    assert (cluster["e"].master(DIRECTORY), cluster["e"].members(DIRECTORY)) == ("a", tuple("abc"))
    cluster.kill("bc")
    index = cluster.append("a", DIRECTORY)
    cluster.clock.run(10)
    assert all(cluster[name].saved_index(DIRECTORY) < index for name in "ade")


def test_a_damaged_record_is_never_shown_and_is_repaired_from_a_peer():
    cluster = founded()
    index = cluster.save(LOG)
    cluster.brokers["a"].disk.damage(LOG, index)
    assert [record.index for record in cluster["a"].read(LOG, Kind.ROWS, 0, 1000)] == [index - 1]
    with pytest.raises(Unavailable, match="damaged on a"):
        cluster["a"].last(LOG, Kind.ROWS)
    cluster.clock.run(1)
    assert cluster.brokers["a"].disk.damaged() == []
    assert cluster["a"].last(LOG, Kind.ROWS).index == index


@pytest.mark.parametrize("trouble", [{"full": True}, {"sync_s": 1e6}], ids=["full", "hung"])
def test_a_failing_disk_stops_only_its_replica(trouble):
    cluster = founded()
    vars(cluster.brokers["a"].disk).update(trouble)
    cluster.append("a", LOG)
    cluster.save(LOG, among="bc")
    assert cluster["a"].waiting_for(LOG) == ["a"]
    assert cluster["b"].alive() == {"b", "c"}


def test_a_replica_rejoins_once_its_disk_has_room():
    cluster = founded()
    cluster.brokers["b"].disk.full = True
    cluster.save(LOG)
    cluster.clock.run(5)
    cluster.brokers["b"].disk.full = False
    cluster.expect_everything(LOG, "abc")


def test_a_slow_replica_is_sent_one_window_and_slows_nobody():
    cluster = founded()
    logs = [f"run-{number}" for number in range(16)]
    for log in logs:
        cluster.create(log, "abc")
    cluster.clock.run(1)
    sent = []
    cluster.brokers["a"].lets_out = lambda peer, message: (
        peer != "c" or not sent.append(payload_bytes(message))
    )
    cluster.brokers["c"].lets_out = lambda peer, message: not isinstance(message, Ack)
    indexes = [cluster.append("a", log, size_bytes=1 << 20) for log in logs]
    cluster.clock.run(10)
    assert [cluster["a"].saved_index(log) for log in logs] == indexes
    assert PEER_WINDOW_BYTES <= sum(sent) <= PEER_WINDOW_BYTES + APPEND_BYTES
    cluster.brokers["c"].lets_out = None
    for log in logs:
        cluster.expect_everything(log, "c")


@pytest.mark.parametrize("ended", [False, True])
def test_a_dead_member_is_replaced_and_frees_its_records_if_it_returns(ended):
    cluster = founded("abc", names="abcd")
    cluster.save(LOG, kind=Kind.END if ended else Kind.ROWS)
    cluster.clock.run(1)
    cluster.kill("a")
    move(cluster, "bcd")
    cluster.expect_everything(LOG, "bcd")
    cluster.start("a")
    cluster.wait(lambda: not cluster["a"].holds(LOG), "a retiring")
    cluster.clock.run(1)
    assert cluster.brokers["a"].disk.cache.records[LOG] == {}


@pytest.mark.parametrize(
    ("before", "after"), [("a", "abc"), ("abc", "abcde"), ("abcde", "cde"), ("abc", "def")]
)
def test_a_log_grows_shrinks_and_moves(before, after):
    cluster = founded(before, names="abcdef", least_copies=1)
    move(cluster, after)
    cluster.save(LOG, among=after)
    cluster.expect_everything(LOG, after)
    assert "".join(name for name in "abcdef" if cluster[name].holds(LOG)) == after


def test_a_change_to_dead_members_does_not_begin():
    cluster = founded("abc", names="abcde")
    cluster.kill("de")
    cluster.clock.run(3)
    assert not cluster["a"].change_members(LOG, "ade")
    cluster.save(LOG)
    assert cluster["a"].members(LOG) == tuple("abc")


@pytest.mark.parametrize("disk", ["current", "empty"])
def test_vouching_ends_the_wait_for_a_dead_member_unless_the_disk_is_known_to_be_old(disk):
    cluster = founded()
    cluster.kill("a")
    cluster.restart("b", disk=Image() if disk == "empty" else None)
    cluster.clock.run(10)
    assert cluster.leaders(LOG) == []
    for name in "bc":
        cluster[name].vouch()
    cluster.clock.run(10)
    assert bool(cluster.leaders(LOG)) == (disk == "current")
    cluster.start("a")
    cluster.save(LOG)
    cluster.expect_everything(LOG, "abc")


def test_a_rebuilt_log_has_all_that_its_keeper_held_and_outranks_any_epoch_of_the_lost():
    cluster = founded(least_copies=1)
    master = cluster.master(LOG)
    saved = cluster[master].read_from(LOG, 1, 1 << 20)
    cluster.kill(set("abc") - {master})
    cluster.append(master, LOG)
    cluster.clock.run(5)
    assert cluster[master].read_from(LOG, 1, 1 << 20) == saved
    for _ in range(2):
        cluster[master].rebuild(LOG, 1)
        cluster.clock.run(1)
        assert cluster[master].read_from(LOG, 1, 1 << 20)[:-1] == saved
    assert cluster.users[master].epochs[LOG] == ERA_EPOCHS
    cluster.save(LOG)


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_a_rebuilt_log_keeps_an_unsaved_end_unless_it_is_to_get_another(is_cut_short):
    cluster = founded(least_copies=1)
    keeper = cluster[master := cluster.master(LOG)]
    cluster.kill(set("abc") - {master})
    assert cluster.append(master, LOG, Kind.END)
    cluster.clock.run(5)
    keeper.rebuild(LOG, 1, is_cut_short)
    cluster.clock.run(1)
    assert keeper.ended(LOG) != is_cut_short


def test_a_rebuilt_log_takes_no_record_while_it_could_fall_back_to_its_keeper_alone():  # bug 4501
    cluster = founded("cde", names="abcde", least_copies=1)
    cluster.create(DIRECTORY, "abc")
    cluster.save(DIRECTORY)
    keeper = cluster["c"]
    cluster.kill("de")
    cluster.clock.run(5)
    keeper.rebuild(LOG, 1)
    cluster.clock.run(1)
    assert keeper.append(LOG, Kind.ROWS, 0, b"") == 0

    cluster.brokers["b"].lets_out = lambda peer, message: getattr(message, "log", "") != LOG
    cluster.wait(lambda: keeper.change_members(LOG, "abc") or keeper.changing(LOG), "a change")
    cluster.clock.run(0.5)
    assert (keeper.members(LOG), keeper.append(LOG, Kind.ROWS, 0, b"")) == (tuple("abc"), 0)

    move(cluster, "ac")  # the change that b holds up is undone first
    cluster.save(LOG)


def test_the_directory_is_never_rebuilt():
    cluster = founded(log=DIRECTORY)
    cluster.kill("ab")
    cluster["c"].rebuild(DIRECTORY, 1)
    cluster["c"].vouch()
    cluster.clock.run(10)
    assert cluster.leaders(DIRECTORY) == []


def test_vouching_does_not_revive_the_founders_of_a_log_that_has_moved():
    cluster = founded("abc", names="abcde")
    for broker in cluster.brokers.values():
        broker.lets_out = lambda peer, message: not isinstance(message, Retire)
    cluster["a"].change_members(LOG, "ade")
    cluster.clock.run(1)
    cluster.restart("bc", disk=Image())
    cluster.create(LOG, "abc")
    cluster.clock.run(2)
    cluster.kill("a")
    cluster.clock.run(2)
    for name in "bcde":
        cluster[name].vouch()
    cluster.clock.run(10)
    assert cluster.leaders(LOG) in (["d"], ["e"])
    cluster.expect_everything(LOG, "de")


def test_a_deleted_log_does_not_come_back():
    cluster = founded()
    cluster.kill("c")
    for name in "ab":
        cluster[name].delete(LOG)
    cluster.clock.run(1)
    cluster.restart("abc")
    cluster.create(LOG, "abc")
    cluster.clock.run(5)
    for name, broker in cluster.brokers.items():
        assert cluster[name].names() == []
        assert broker.disk.cache.records[LOG] == {}


def test_a_deleted_log_does_not_come_back_with_an_old_disk_after_the_others_were_emptied_in_turn():
    cluster = founded()
    old_disk = cluster.copy_disk("a")
    for name in "abc":
        cluster[name].delete(LOG)
    cluster.founders.clear()
    for name, disk in ("b", Image()), ("c", Image()), ("a", old_disk):
        cluster.clock.run(2)
        cluster.restart(name, disk)
    cluster.clock.run(5)
    assert [cluster[name].names() for name in "abc"] == [[], [], []]


def test_reading_by_kind_mark_and_size():
    cluster = founded()
    logs = cluster["a"]
    cluster.checker.saved = lambda *_: 1
    for mark in (10, 20, 30):
        logs.append(LOG, Kind.ROWS, mark, bytes(100))
        logs.append(LOG, Kind.PLACES, 0, b"%d" % mark)
    assert logs.read(LOG, Kind.ROWS, 10, 1000) == []
    cluster.clock.run(1)
    assert [record.mark for record in logs.read(LOG, Kind.ROWS, 11, 1000)] == [20, 30]
    assert [record.mark for record in logs.read(LOG, Kind.ROWS, 10, 250)] == [10, 20]
    assert [record.mark for record in logs.read(LOG, Kind.ROWS, 10, 1)] == [10]
    assert logs.last(LOG, Kind.PLACES).data == b"30"
    assert (logs.last_mark(LOG, Kind.ROWS), logs.last_mark(LOG, Kind.END)) == (30, -1)
    assert (logs.read("other", Kind.ROWS, 0, 1), logs.last("other", Kind.ROWS)) == ([], None)


def test_bad_calls_are_refused():
    logs = founded()["a"]
    with pytest.raises(Refused, match="over the limit"):
        logs.append(LOG, Kind.ROWS, 0, bytes(MAX_RECORD_BYTES + 1))
    with pytest.raises(ValueError, match="belong to the log"):
        logs.append(LOG, 1, 0, b"")
    with pytest.raises(Refused, match="different brokers"):
        logs.create("other", "aab")


def test_a_stream_of_small_rows_shares_commits_but_an_end_waits_for_none():
    cluster = founded("a", least_copies=1)
    logs, disk = cluster["a"], cluster.brokers["a"].disk
    disk.sync_s, syncs = 0.0001, disk.syncs
    for _ in range(200):
        index = cluster.append("a", LOG)
        cluster.clock.run(0.005)
    assert disk.syncs - syncs <= 22
    cluster.wait(lambda: logs.saved_index(LOG) == index, "the last rows being saved", limit_s=0.06)
    index = cluster.append("a", LOG, Kind.END)
    cluster.wait(lambda: logs.saved_index(LOG) >= index, "the end being saved", limit_s=0.005)
