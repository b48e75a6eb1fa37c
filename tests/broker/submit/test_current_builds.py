"""A run on a build that is not its owner's file says so, and a silent host holds up no submission."""

import pytest
from msgspec.structs import replace
from support import front
from support.front import Cluster, ring

from convoy.wire.messages.hosting import Look, Looked, Offer
from convoy.wire.messages.requests import Cancel


@pytest.fixture
def folders(monkeypatch):
    """By host: its files' hashes by model, or None if it never answers. Others have what they offer."""
    files, send, from_broker = {}, front.Host.send, front.Host.from_broker

    def offer(host, broker, message):
        send(host, broker, replace(message, looks=True) if isinstance(message, Offer) else message)

    def hear(host, broker, message):
        if not isinstance(message, Look):
            from_broker(host, broker, message)
        elif (own := files.get(host.name, {host.interface.name: host.interface.sha256})) is not None:
            send(host, broker, Looked(message.number, own))

    monkeypatch.setattr(front.Host, "send", offer)
    monkeypatch.setattr(front.Host, "from_broker", hear)
    return files


def submitted(cluster):
    """The notes about builds, and how long that took."""
    began_s, reply = cluster.now_s, cluster.demand(cluster.submission([ring(), ring()]))
    return (
        [note for note in reply.notes if "build" in note],
        cluster.now_s - began_s,
        [run.id for run in reply.runs],
    )


@pytest.mark.parametrize("files", [{}, {"toy": "f" * 64}], ids=["not probed yet", "not yet heard of"])
def test_a_file_that_was_replaced_a_moment_ago_is_noticed(folders, files):  # bug 4044
    cluster = Cluster(hosts=2)
    assert submitted(cluster)[0] == []
    folders.update({"ash-1": files, "ash-2": files})
    [note], _, runs = submitted(cluster)
    assert "of ash/toy was not current" in note
    assert all(status.state == "finished" and note in status.notes for status in cluster.finish(runs))


def test_one_silent_host_costs_no_time_and_all_only_a_little(folders):
    cluster = Cluster(hosts=2)
    folders.update({"ash-1": None, "ash-2": {}})
    notes, took_s, _ = submitted(cluster)
    assert notes and took_s < 1
    folders["ash-2"] = None
    notes, took_s, _ = submitted(cluster)
    assert not notes and 2 <= took_s < 3


def test_a_file_that_was_replaced_while_its_hosts_were_silent_is_noticed_later(folders):  # bug 5222
    cluster = Cluster(hosts=2)
    folders.update({"ash-1": None, "ash-2": None})
    _, _, runs = submitted(cluster)
    folders.update({"ash-1": {}, "ash-2": {}})
    assert all("not current" in " ".join(status.notes) for status in cluster.finish(runs))


@pytest.mark.parametrize(("answers", "said"), [(True, []), (False, ["no host said"])])
def test_silence_leaves_a_note_only_if_it_lasts(folders, answers, said):  # bug 5222
    cluster = Cluster(hosts=2)
    folders.update({"ash-1": None, "ash-2": None})
    _, _, runs = submitted(cluster)
    cluster.run(5)
    cluster.demand(Cancel(runs[0]))
    if answers:
        folders.clear()
    cancelled, status = cluster.finish(runs)
    assert (cancelled.state, status.state) == ("cancelled", "finished")
    assert [note[:12] for note in status.notes if "build" in note] == said


def test_a_run_whose_builds_are_being_confirmed_names_the_silent_supplier(folders):  # bug 5602
    cluster = Cluster(hosts=2)
    folders.update({"ash-1": None, "ash-2": None})
    _, _, runs = submitted(cluster)
    cluster.run(5)
    asked_s = cluster.now_s
    for status in cluster.status(runs):
        assert (status.state, status.saved_step, status.waiting_for) == ("stalled", -1, ["ash"])
        assert "a host of ash/toy" in status.notes[-1]
    assert cluster.now_s - asked_s < 1
    folders.clear()
    assert not any("ash/toy" in " ".join(status.notes) for status in cluster.finish(runs))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5601: only silent hosts are asked again")
def test_a_file_that_was_replaced_while_its_supplier_was_away_is_noticed_later(folders):
    cluster = Cluster(hosts=1)
    for host in cluster.hosts.values():
        host.blocked.update(cluster.live())
        host.hang_up()
    cluster.run(5)
    _, _, runs = submitted(cluster)
    folders["ash-1"] = {}
    for host in cluster.hosts.values():
        host.blocked.clear()
    assert all("not current" in " ".join(status.notes) for status in cluster.finish(runs))
