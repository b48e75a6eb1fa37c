"""Whether one policy lets a unit reach all that another did (bugs 2454, 2802, 2804)."""

from types import SimpleNamespace

import pytest

from convoy.fmi.run import leave
from convoy.host.owner.config import Policy

SERVER = Policy(forward=("licences:27000",))


def paths(*listed):
    return Policy(shared_paths=tuple(map(str, listed)))


def suffices(first, later, own_process=True):
    def models(policy):
        return [SimpleNamespace(name="m", access=policy.access(), own_process=own_process)]

    return all(set(ways) & set(leave.grants("r", models(later))) for ways in leave.needs("r", models(first)))


@pytest.mark.parametrize(
    ("first", "later", "expected"),
    [
        (paths("/a", "/a/b"), paths("/a/"), True),
        (paths("/a"), paths("/a", "/b"), True),
        (Policy(network="own"), Policy(), True),
        (SERVER, Policy(network="host"), True),
        (paths("/a"), paths("/a/b"), False),
        (paths("/ab"), paths("/a"), False),
        (Policy(network="host"), Policy(network="own"), False),
        (Policy(network="host"), SERVER, False),
        (SERVER, Policy(forward=("licences:27001",)), False),
    ],
)
def test_reach_is_compared_and_not_its_spelling(first, later, expected):
    assert suffices(first, later) == expected
    assert suffices(first, later, own_process=False)


def test_a_link_counts_as_its_target_and_as_itself(tmp_path):
    (link := tmp_path / "link").symlink_to("/a")
    first = paths(tmp_path, link)
    assert not suffices(first, paths(tmp_path))
    assert suffices(first, paths(tmp_path, "/a")) and suffices(paths("/a"), first)


def test_a_target_does_not_cover_a_link_that_is_out_of_sight(tmp_path):  # bug 3064
    (link := tmp_path / "link").symlink_to("/a/b")
    assert suffices(paths(link), paths(link))
    assert not suffices(paths(link), paths("/a/b")) and not suffices(paths(link), paths("/a"))
