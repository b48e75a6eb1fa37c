"""How long a silent broker is given. Times are those of the simulator's clock."""

import pytest
from sim.cluster import Cluster

LOG = "run"


@pytest.fixture
def cluster():
    """It has been calm for a while, with `a` as the master."""
    cluster = Cluster()
    cluster.clock.run(1)
    cluster.create(LOG, "abc")
    cluster.clock.run(60)
    return cluster


def stall(cluster, names, duration_s):
    for name in names:
        cluster.brokers[name].process.pause()
    cluster.clock.run(duration_s)
    for name in names:
        cluster.brokers[name].process.resume()
    cluster.clock.run(0.5)


def noticing_s(cluster, name):
    cluster.kill(name)
    died_s = cluster.clock.now_s
    cluster.wait(lambda: name not in cluster["b"].alive(), "the verdict")
    return cluster.clock.now_s - died_s


def test_a_calm_cluster_notices_a_death_within_a_second(cluster):
    assert noticing_s(cluster, "a") < 0.9


def test_a_master_that_grows_ever_busier_is_not_deposed_but_its_death_is_still_noticed(cluster):
    for duration_s in (0.55, 0.8, 1.3, 2.0, 2.7, 2.7, 2.7):
        stall(cluster, "a", duration_s)
    assert cluster.elections(LOG) == {1: "a"}
    assert noticing_s(cluster, "a") < 3.1


def test_a_broker_that_has_itself_been_late_gives_the_others_longer(cluster):
    stall(cluster, "bc", 0.6)
    stall(cluster, "a", 1.0)
    assert cluster.elections(LOG) == {1: "a"}


@pytest.mark.parametrize(("stall_s", "calm_s"), [(2.5, 100), (10, 1)], ids=["old load", "an outage"])
def test_neither_old_load_nor_an_outage_delays_the_next_verdict(cluster, stall_s, calm_s):
    stall(cluster, "a", stall_s)
    cluster.clock.run(calm_s)
    assert noticing_s(cluster, "a") < 0.9


def test_a_broker_that_was_itself_cut_off_or_paused_is_no_slower_to_judge_others(cluster):
    cluster.isolate("b")
    cluster.clock.run(2)
    cluster.network.heal()
    cluster.clock.run(1)
    stall(cluster, "b", 2)
    assert noticing_s(cluster, "a") < 0.9


def test_a_log_waits_for_nobody_while_a_majority_elects(cluster):
    cluster.kill("a")
    cluster["c"].peer_closed("a")
    while not cluster.leaders(LOG):
        assert cluster["b"].waiting_for(LOG) == cluster["c"].waiting_for(LOG) == []
        cluster.clock.run(0.01)


def test_a_confirmation_ends_once_all_have_answered(cluster):
    answers = []
    cluster["a"].confirm([LOG], answers.append)
    cluster["a"].hand_over(LOG, "b")
    cluster.clock.run(0.1)
    assert answers == [set()]


@pytest.mark.parametrize("seed", range(10))
def test_a_death_during_a_change_of_members_takes_one_election(seed):
    cluster = Cluster("abcd", seed)
    cluster.network.delay_s = 0.1
    cluster.clock.run(1)
    cluster.create(LOG, "abc")
    cluster.save(LOG)
    cluster.clock.run(20)
    cluster["a"].change_members(LOG, "dab")
    cluster.wait(lambda: cluster["b"].changing(LOG) and cluster["c"].changing(LOG), "the change")
    cluster.kill("a")
    cluster.master(LOG, among="bcd")
    assert list(cluster.elections(LOG).items())[:2] == [(1, "a"), (2, "b")]


def test_two_members_that_stand_at_once_do_not_split_the_vote(cluster, monkeypatch):
    monkeypatch.setattr("convoy.log.election.Elections._rank", lambda *_: 0)
    cluster.network.delay_s = 0.1
    cluster.kill("a", closing=True)
    cluster.master(LOG, among="bc")
    assert list(cluster.elections(LOG)) == [1, 2]


def test_a_peer_is_alive_while_a_large_envelope_of_its_arrives(cluster):
    cluster.network.cut("a", "bc", both_ways=False)
    for _ in range(50):
        for name in "bc":
            cluster[name].peer_arriving("a")
        cluster.clock.run(0.1)
    assert cluster["a"].leads(LOG)


@pytest.mark.parametrize("first", "bc")
def test_the_election_follows_at_once_when_the_second_member_notices(cluster, first):
    cluster.kill("a")
    cluster[first].peer_closed("a")
    cluster.wait(lambda: all("a" not in cluster[name].alive() for name in "bc"), "both verdicts")
    cluster.clock.run(0.08)
    assert cluster.leaders(LOG)


def hang(cluster, names, duration_s):
    """Their next writes begin only after so long."""
    until_s = cluster.clock.now_s + duration_s
    for broker in (cluster.brokers[name] for name in names):

        def write(batch, broker=broker, write=broker._write):
            broker.process.after(max(until_s - cluster.clock.now_s, 0), write, batch)

        broker._write = write


def test_a_master_whose_disk_hangs_is_replaced_within_five_seconds(cluster):
    hang(cluster, "a", 60)
    began_s = cluster.clock.now_s
    cluster.append("a", LOG)
    cluster.save(LOG, among="bc")
    assert cluster.clock.now_s - began_s < 5
    cluster.clock.run(60)
    cluster.expect_everything(LOG, "abc")


@pytest.mark.parametrize("names", ["abc", "ab"])
def test_disks_that_stall_together_depose_nobody(cluster, names):
    hang(cluster, names, 8)
    for name in names:
        cluster[name].create("another", ("a", "b", "c"))
    cluster.save(LOG)
    assert cluster.elections(LOG) == {1: "a"}


def test_a_slow_disk_that_the_log_depends_on_still_saves():
    cluster = Cluster("abcde")
    cluster.clock.run(1)
    cluster.create(LOG, "abc")
    cluster.save(LOG)
    cluster.kill("c")
    broker = cluster.brokers["a"]
    broker._disk_step = lambda action, *arguments: broker.process.after(2, action, *arguments)
    cluster.append("a", LOG)
    cluster.clock.run(30)
    for _ in range(3):
        cluster.save(LOG)
    assert len(cluster.elections(LOG)) <= 2


@pytest.mark.xfail(strict=True, reason="bug 118: with one broker gone, a row needs both other disks")
def test_a_takeover_beside_a_stalled_disk_takes_under_five_seconds(cluster):
    cluster.isolate("a")
    began_s = cluster.clock.now_s
    heir = cluster.master(LOG, among="bc")
    hang(cluster, {"b", "c"} - {heir}, 6)
    cluster.save(LOG, among="bc")
    assert cluster.clock.now_s - began_s < 5
