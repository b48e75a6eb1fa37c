"""Links and cookies."""

import time

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from convoy.web import passes
from convoy.web.passes import Passes, make_link
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Denied, Identity

ENGINEER = Identity("customer", "korvath", "engineer")


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        self.authority = Authority.create(folder)
        self.revoked = set()
        self.user = self.issue(ENGINEER)
        self.first, self.second = (self.door(Identity("broker", "convoy", name)) for name in "ab")

    def issue(self, identity):
        return self.authority.issue(identity, self.folder / identity.name)

    def link(self, user=None):
        return make_link(user or self.user, "a", self.first.start)

    def door(self, identity):
        return Passes(self.issue(identity), lambda certificate: certificate.identity.name in self.revoked)


@pytest.fixture
def cluster(tmp_path):
    return Cluster(tmp_path)


def later(monkeypatch, seconds):
    now_s = time.time() + seconds
    monkeypatch.setattr(passes.time, "time", lambda: now_s)


def test_a_link_works_once_at_one_broker_and_its_cookie_at_all(cluster):
    link = cluster.link()
    with pytest.raises(Denied, match="for another broker"):
        cluster.second.spend(link)
    cookie = cluster.first.spend(link)
    assert cluster.first.holder(cookie)[0] == cluster.second.holder(cookie)[0] == ENGINEER
    assert len(cookie) < 4000, "browsers drop a longer one"
    with pytest.raises(Denied, match="has been used"):
        cluster.first.spend(link)


@pytest.mark.parametrize("ahead_s", [-200, 0, 200])
def test_a_spent_link_stays_spent_after_a_restart_whatever_the_users_clock(cluster, monkeypatch, ahead_s):
    def link():
        with monkeypatch.context() as patch:
            later(patch, ahead_s)
            return cluster.link()

    cookie = cluster.first.spend(spent := link())
    cluster.first = cluster.door(Identity("broker", "convoy", "a"))
    with pytest.raises(Denied, match="has restarted"):
        cluster.first.spend(spent)
    assert cluster.first.holder(cookie)[0] == cluster.first.holder(cluster.first.spend(link()))[0] == ENGINEER


def test_neither_passes_for_the_other(cluster):
    link = cluster.link()
    with pytest.raises(Denied, match="no broker made"):
        cluster.first.holder(link)
    with pytest.raises(Denied, match="not a sign-in link"):
        cluster.first.spend(cluster.first.spend(link))


def test_both_expire(cluster, monkeypatch):
    link, cookie = cluster.link(), cluster.first.spend(cluster.link())
    later(monkeypatch, passes.LINK_S + 1)
    with pytest.raises(Denied, match="minutes old"):
        cluster.first.spend(link)
    assert cluster.second.holder(cookie)[0] == ENGINEER
    later(monkeypatch, passes.COOKIE_S)
    with pytest.raises(Denied, match="expired"):
        cluster.second.holder(cookie)


def test_a_link_cannot_be_made_to_last(cluster, monkeypatch):
    with monkeypatch.context() as patch:
        later(patch, 3600)
        link = cluster.link()
    with pytest.raises(Denied, match="clock is wrong"):
        cluster.first.spend(link)


@pytest.mark.parametrize("name", ["engineer", "a"])
def test_a_cookie_falls_with_its_user_or_its_broker(cluster, name):
    cookie = cluster.first.spend(cluster.link())
    cluster.revoked.add(name)
    with pytest.raises(Denied, match="revoked"):
        cluster.second.holder(cookie)


def test_hosts_and_other_clusters_stay_out(cluster, tmp_path):
    host = Identity("host", "voltcell", "voltcell-1")
    with pytest.raises(Denied, match="for customers and operators"):
        cluster.first.spend(cluster.link(cluster.issue(host)))
    with pytest.raises(Denied, match="not issued by this cluster"):
        cluster.first.spend(cluster.link(Cluster(tmp_path / "other").user))
    door = cluster.door(host)
    forged = door.spend(make_link(cluster.user, host.name, door.start))
    with pytest.raises(Denied, match="no broker made"):
        cluster.first.holder(forged)


def test_no_change_to_a_cookie_is_accepted(cluster):
    cookie = cluster.first.spend(cluster.link())

    @settings(max_examples=300, derandomize=True, deadline=None)
    @given(st.integers(0, len(cookie) - 4), st.sampled_from("Az09-_é="), st.booleans())
    def check(place, letter, cut):
        changed = cookie[:place] + ("" if cut else letter + cookie[place + 1 :])
        if changed != cookie:
            with pytest.raises(Denied):
                cluster.first.holder(changed)

    check()
