"""A disk that is newer than the restored brokers' wins or is named, whatever overrides came in between."""

import pytest
from support.front import OPERATOR, ring
from support.restores import back_up, cut, reboot, with_known_hosts

from convoy.wire.messages import admin


class Story:
    """All brokers are restored while the hosts are away. b3's real disk is kept."""

    def __init__(self, seed, brokers, accepted_before=False):
        self.cluster = cluster = with_known_hosts(seed, brokers=brokers)[0]
        self.oldest = back_up(cluster)
        if accepted_before:
            cluster.finish(cluster.submit([ring(2)]))
            cluster.run(2)
            reboot(cluster, list(self.oldest), self.oldest)
            cluster.run(10)
            self.override()
        cut(cluster, cluster.hosts)
        cluster.submit([ring(2)] * 10)  # so that writing off two brokers puts a run at risk
        cluster.run(2)
        backups = back_up(cluster)
        cut(cluster, cluster.hosts, False)
        later = cluster.submit([ring(2)] * 6)
        cluster.finish(later)
        cluster.run(2)
        self.kept = [run for run in later if run in cluster["b3"].runs()]
        self.disks = back_up(cluster)
        cut(cluster, cluster.hosts)
        reboot(cluster, list(backups), backups)
        cluster.run(10)

    def override(self, *lost):
        for name in lost:
            self.cluster[name].kill()
        self.cluster.run(5)
        said = self.cluster.demand(admin.Override(list(lost), True), self.cluster.live()[0], OPERATOR).text
        self.cluster.run(10)
        return said

    def restore_again(self, name):
        reboot(self.cluster, [name], self.oldest)
        self.cluster.run(10)

    def halt(self):
        cut(self.cluster, self.cluster.hosts, False)
        self.cluster.run(10)
        assert self.cluster["b1"].logs.losses

    def put_in(self):
        reboot(self.cluster, ["b3"], self.disks)
        self.cluster.run(10)

    def assert_that_it_wins(self):
        self.override()
        self.cluster.run(20)
        assert not any(self.cluster[name].logs.losses for name in self.cluster.live())
        assert {status.state for status in self.cluster.status(self.kept)} == {"finished"}


@pytest.mark.parametrize("seed", range(3))
def test_a_disk_that_is_put_in_before_any_halt_is_not_overwritten_after_a_harmless_write_off(seed):
    story = Story(seed, 3)
    story.restore_again("b1")  # so that b3's is the only disk in question
    assert "No log is at risk" in story.override("b2")
    story.put_in()
    story.halt()
    story.assert_that_it_wins()


@pytest.mark.parametrize("seed", range(3))
def test_a_broker_that_learns_of_a_write_off_and_an_acceptance_together_gives_way(seed):
    story = Story(seed, 5, accepted_before=True)
    assert "No log is at risk" in story.override("b2")
    story.restore_again("b4")
    story.halt()
    story.put_in()
    story.assert_that_it_wins()


@pytest.mark.parametrize("seed", range(3))
def test_a_second_write_off_leaves_standing_what_the_first_had_spared(seed):
    story = Story(seed, 5, accepted_before=True)
    said = story.override("b2", "b5")
    assert "runs may lose" in said and "The directory may lose" not in said
    story.halt()
    story.override("b4")
    story.put_in()
    story.assert_that_it_wins()


@pytest.mark.parametrize("seed", range(3))
def test_a_disk_is_named_though_an_earlier_override_gave_its_entries_up(seed):
    story = Story(seed, 3)
    cluster = story.cluster
    story.halt()
    cut(cluster, cluster.hosts)
    story.override()
    reboot(cluster, ["b2", "b3"], story.disks)
    cluster.run(10)
    assert "left only on b" in cluster.refusal(admin.Override([], True), "b1", OPERATOR)
