"""Who is master, and how soon. Times are those of the simulator's clock."""

from collections import Counter
from statistics import median
from unittest.mock import Mock

import pytest
from sim.cluster import Cluster

from convoy.log.messages import Resign
from convoy.wire.formats.records import Kind

LOG = "run"


def with_logs(count, names="abc", **options):
    cluster = Cluster(names, **options)
    cluster.clock.run(1)
    logs = [f"run-{number}" for number in range(count)]
    for log in logs:
        cluster.create(log, "abc")
    cluster.wait(lambda: all(cluster["a"].leads(log) for log in logs), "a leading every log")
    cluster.clock.run(1)
    return cluster, logs


def activity(cluster):
    return [(broker.sent_messages, broker.disk.syncs) for broker in cluster.brokers.values()]


@pytest.mark.parametrize(("closing", "median_s"), [(True, 0.6), (False, 2.0)])
def test_a_dead_brokers_logs_soon_have_masters_spread_over_the_survivors(closing, median_s):
    cluster, logs = with_logs(400)
    cluster.kill("a", closing)
    died_s, took_s = cluster.clock.now_s, {}

    def all_led():
        for log in logs:
            if cluster.leaders(log):
                took_s.setdefault(log, cluster.clock.now_s - died_s)
        return len(took_s) == len(logs)

    cluster.wait(all_led, "new masters", limit_s=3)
    assert median(took_s.values()) <= median_s
    shares = Counter(cluster.master(log) for log in logs)
    assert min(shares["b"], shares["c"]) > 160


def test_idle_logs_cost_no_messages_and_no_writes():
    cluster, _ = with_logs(50)
    before = activity(cluster)
    cluster.clock.run(30)
    assert activity(cluster) == before


def test_ended_logs_need_no_election_when_their_master_dies():
    cluster, logs = with_logs(20)
    for log in logs:
        cluster.append("a", log, Kind.END)
    cluster.clock.run(2)
    before = activity(cluster)
    cluster.kill("a", closing=True)
    cluster.clock.run(10)
    assert activity(cluster) == before
    cluster.cut_power("bc")
    cluster.start("b")
    assert all(cluster["b"].ended(log) and cluster["b"].last(log, Kind.END) for log in logs)


def test_one_fsync_serves_all_logs():
    cluster, logs = with_logs(200)
    disk = cluster.brokers["b"].disk
    before, disk.write = disk.syncs, Mock(wraps=disk.write)
    indexes = [cluster.append("a", log) for log in logs]
    cluster.clock.run(1)
    assert [cluster["b"].saved_index(log) for log in logs] == indexes
    batches = [call.args[0] for call in disk.write.call_args_list]
    assert [len(each.changes) for each in batches if each.changes or each.heads] == [len(logs)]
    assert disk.syncs - before == len(batches) <= 2  # peers' commit counts are stored once a second


@pytest.mark.parametrize(
    "disturb",
    [
        lambda cluster: cluster.isolate("c"),
        lambda cluster: cluster.network.cut("a", "c"),
        lambda cluster: cluster.network.cut("ab", "c", both_ways=False),
        lambda cluster: cluster.brokers["c"].process.pause(),
        lambda cluster: cluster["c"].peer_closed("a") or cluster["b"].peer_closed("a"),
    ],
    ids=["cut off", "cut from the master", "deaf", "paused", "connections closed"],
)
def test_a_troubled_replica_does_not_depose_the_master(disturb):
    cluster, (log,) = with_logs(1)
    disturb(cluster)
    cluster.clock.run(20)
    cluster.network.heal()
    cluster.brokers["c"].process.resume()
    cluster.clock.run(5)
    assert cluster.elections(log) == {1: "a"}
    cluster.save(log)
    cluster.expect_everything(log, "abc")


def test_a_pause_of_the_whole_machine_deposes_nobody():
    cluster, (log,) = with_logs(1)
    for broker in cluster.brokers.values():
        broker.process.pause()
    cluster.clock.run(60)
    for broker in cluster.brokers.values():
        broker.process.resume()
        cluster.clock.run(0.2)
    cluster.clock.run(5)
    assert cluster.elections(log) == {1: "a"}


@pytest.mark.parametrize("sides", [("a", "bc"), ("bc", "a")], ids=["mute", "deaf"])
def test_a_master_without_a_majority_steps_down_and_names_whom_it_lacks(sides):
    cluster, (log,) = with_logs(1)
    cluster.network.cut(*sides, both_ways=False)
    index = cluster.append("a", log)
    cluster.clock.run(4)
    assert cluster.leaders(log) in (["b"], ["c"])
    assert cluster["a"].saved_index(log) < index
    assert cluster["a"].waiting_for(log) == ["b", "c"]
    assert cluster["b"].waiting_for(log) == []
    assert cluster.append("a", log) == 0


def test_a_master_tells_even_peers_that_seem_dead_that_it_has_resigned():
    """One of them may be about to get an earlier Append, and would then trust this master for ever."""
    cluster, (log,) = with_logs(1)
    told, epoch = [], cluster.users["a"].epochs[log]
    cluster.brokers["a"].lets_out = lambda peer, message: told.append((peer, message)) is None
    cluster.isolate("a")
    cluster.clock.run(3)
    assert [peer for peer, message in told if message == Resign(log, epoch, None)] == ["b", "c"]


def test_a_woken_master_is_neither_confirmed_nor_able_to_save():
    cluster, (log,) = with_logs(1)
    cluster.isolate("a")
    cluster.brokers["a"].process.pause()
    cluster.save(log, among="bc")
    cluster.network.heal()
    cluster.brokers["a"].process.resume()
    answers = []
    assert cluster.append("a", log)
    cluster["a"].confirm([log], answers.append)
    cluster.clock.run(2)
    assert answers == [set()]
    cluster.expect_everything(log, "abc")


def test_many_logs_are_confirmed_with_one_message_to_each_peer():
    cluster, logs = with_logs(100)
    cluster.kill("c")
    answers, before = [], cluster.brokers["a"].sent_messages
    cluster["a"].confirm([*logs, "unknown"], answers.append)
    cluster["b"].confirm(logs, answers.append)
    cluster.clock.run(0.01)
    assert answers == [set(), set(logs)]
    assert cluster.brokers["a"].sent_messages == before + 2


def test_a_hand_over_is_quick_and_keeps_every_record():
    cluster, (log,) = with_logs(1, names="abcd")
    assert not cluster["a"].hand_over(log, "d")
    assert not cluster["b"].hand_over(log, "c")
    index = cluster.append("a", log)
    assert cluster["a"].hand_over(log, "c")
    cluster.clock.run(0.2)
    assert cluster.leaders(log) == ["c"]
    assert cluster["c"].last(log, Kind.ROWS).index == index
    assert cluster["a"].master(log) == "c"


def test_a_peer_that_is_left_out_of_the_list_for_a_moment_is_heard_again_at_once():
    cluster = Cluster()
    cluster.clock.run(60)
    cluster["a"].set_peers("ab")
    cluster["a"].set_peers("abc")
    cluster.clock.run(3)
    assert cluster["a"].alive() == cluster["c"].alive() == set("abc")
