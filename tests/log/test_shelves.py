"""Ended logs leave memory, and neither a restart nor a merge goes through them. `sim.years` adds faults."""

import sqlite3
from contextlib import closing
from random import Random
from unittest.mock import Mock

import pytest
from sim.cluster import Cluster
from sim.disk import Image

from convoy.broker.storage.sqlite_store import Damaged, Disk
from convoy.broker.storage.witness import Witness
from convoy.log import answers, scrub
from convoy.log.logs import Logs
from convoy.log.messages import Answer, Page
from convoy.log.model import DIRECTORY
from convoy.wire.formats.records import Kind

LOGS = [f"night-{number}" for number in range(1015, 1035)]  # on two sections' shelves


def aged(names="abc", **options):
    cluster = Cluster(names, **options)
    cluster.create(DIRECTORY, "abc")
    cluster.clock.run(1)
    for log in LOGS:
        cluster.create(log, "abc")
        cluster.save(log, kind=Kind.END)
    cluster.clock.run(1)
    return cluster


def watch_merges(cluster, lets_out=lambda message: True):
    """Gives a list, which gains the logs that each Page and Answer tells of."""
    told = []

    def note(target, message):
        if isinstance(message, Answer | Page):
            told.append({summary.log for summary in message.summaries})
        return lets_out(message)

    for broker in cluster.brokers.values():
        broker.lets_out = note
    return told


def test_a_reboot_of_all_reads_no_ended_logs_head_and_tells_of_none():
    cluster = aged()
    told = watch_merges(cluster)
    cluster.cut_power("abc")
    assert [list(broker.disk.open().heads) for broker in cluster.brokers.values()] == [[DIRECTORY]] * 3
    cluster.start("abc")
    cluster.wait(lambda: all(cluster[name].caught_up() for name in "abc"), "catching up")
    assert set().union(*told) == {DIRECTORY}
    for log in LOGS:
        cluster.expect_everything(log, "abc")


def test_an_old_disk_that_nothing_gives_away_hears_of_a_shelved_log_that_has_moved():
    cluster = aged("abcd")
    backup = cluster.copy_disk("a")
    cluster.cut_power("a")
    cluster.wait(lambda: all([cluster[name].change_members(LOGS[0], "bcd") for name in "bc"]), "the move")  # noqa: C419
    cluster.clock.run(5)
    told = watch_merges(cluster)
    cluster.restart("a", backup)
    cluster.wait(lambda: not cluster["a"].holds(LOGS[0]), "a giving up the log")
    assert sum(LOGS[0] in each for each in told) >= 3  # by every peer
    assert set().union(*told).isdisjoint(LOGS[9:])


def test_an_empty_disk_is_told_in_pages_and_asks_again_if_one_is_lost(monkeypatch):
    monkeypatch.setattr(answers, "PAGE_LOGS", 4)
    cluster, losing = aged(), True
    told = watch_merges(cluster, lambda message: not (losing and getattr(message, "number", 0) == 2))
    cluster.restart("a", Image())
    cluster.clock.run(10)
    assert max(map(len, told)) == 4 and not cluster["a"].names() and not cluster["a"].caught_up()
    losing = False
    for log in LOGS:
        cluster.expect_everything(log, "a")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4620: a merge wakes every log at once")
def test_an_empty_disk_is_refilled_a_part_at_a_time(monkeypatch):
    monkeypatch.setattr(answers, "PAGE_LOGS", 4)
    cluster = aged()
    cluster.restart("a", Image())
    assert not cluster.clock.run_until(lambda: len(cluster["a"].awake()) > len(LOGS) // 2, 10, 0.01)


def test_a_scrub_reaches_the_last_log_though_restarts_come_sooner(monkeypatch):  # bug 2343
    monkeypatch.setattr(scrub, "BYTES_A_TICK", 4 << 10)  # a pass takes 13 s
    monkeypatch.setattr(scrub, "_NOTE_S", 1.0)
    cluster = aged(witness=True)
    cluster.brokers["a"].disk.damage(LOGS[-1], 1)
    for _ in range(5):
        cluster.restart("a")
        cluster.clock.run(8)
    assert not cluster.brokers["a"].disk.damaged()


class Lone:
    """One broker's logs on a real store. Its commits are made only by `run`."""

    def __init__(self, folder):
        self.folder, self.starts, self.now_s = folder, 0, 0.0
        self.open()

    def open(self):
        self.starts += 1
        self.disk = Disk("a", self.folder / "data", Witness(self.folder / "witness", "a"))
        self.stored = self.disk.open()
        self.logs = Logs("a", self.stored, self.disk, Mock(), Mock(), Mock(), self.starts)

    def restart(self, sql=None):
        self.disk.close()
        if sql:
            with closing(sqlite3.connect(self.folder / "data" / "logs.sqlite")) as store, store:
                assert store.execute(sql).rowcount
        self.open()

    def run(self, ticks):
        for _ in range(ticks):
            self.now_s += 0.15
            self.logs.tick(self.now_s)
            self.logs.flush()
            if batch := self.logs.take_batch():
                self.disk.commit(batch)
                self.logs.written()

    def end(self, logs):
        for log in logs:
            self.logs.create(log, ["a"])
        while not all(map(self.logs.leads, logs)):
            self.run(1)
        for log in logs:
            self.logs.append(log, Kind.END, 0, log.encode())
        while not all(map(self.logs.ended, logs)):
            self.run(1)
        self.run(1)

    def ends(self):
        return {log: self.logs.end(log).data.decode() for log in self.logs.names()}


@pytest.fixture
def lone(tmp_path):
    broker = Lone(tmp_path)
    yield broker
    broker.disk.close()


@pytest.mark.parametrize("seed", range(5))
def test_the_real_store_keeps_its_index_through_random_work_and_crashes(lone, seed):
    random, ended = Random(seed), []
    for turn in range(40):
        match random.choice(["end", "end", "wake", "delete", "crash", "rest"]):
            case "end":
                lone.end(new := [f"night{turn % 2}-{50 * turn + n}" for n in range(random.randint(1, 4))])
                ended += new
            case "wake" if ended:
                lone.logs.change_members(random.choice(ended), ["a", "absent"])
                lone.logs._state.replicas[random.choice(ended)].involve([f"b{turn}"])
            case "delete" if ended:
                lone.logs.delete(ended.pop(random.randrange(len(ended))))
                lone.run(1)
            case "crash" if ended:
                lone.restart()
                assert lone.stored.current
            case "rest":
                lone.run(random.randint(1, 8))
        assert lone.ends() == {log: log for log in ended}
    lone.run(40)
    lone.restart()
    assert lone.stored.current and lone.stored.heads.keys().isdisjoint(ended)


@pytest.mark.parametrize(
    "sql",
    [
        "DELETE FROM broker WHERE name GLOB 'index*'",  # as 0.6.0 leaves it
        "UPDATE broker SET crc = 0 WHERE name = 'index shelves night 1024'",
        "DELETE FROM broker WHERE name = 'index awake unnumbered'",
        "UPDATE broker SET (crc, data) = (0, 'stale') WHERE name = 'index'",
    ],
)
def test_a_store_without_a_sound_index_opens_whole_and_gets_a_new_one(lone, sql):
    lone.end(logs := [*LOGS, "unnumbered"])
    lone.run(10)
    lone.restart(sql)
    assert lone.stored.current and lone.stored.heads.keys() == {*logs}
    lone.run(10)
    lone.restart()
    assert lone.stored.current and list(lone.stored.heads) == ["unnumbered"]
    assert lone.ends() == {log: log for log in logs}


HARMS = ["UPDATE heads SET crc = 0", "DELETE FROM heads"]


@pytest.mark.parametrize("harm", HARMS)
def test_a_shelved_logs_damaged_head_costs_nothing_and_is_mended(lone, harm):  # bug 5286
    lone.end(LOGS)
    lone.run(10)
    lone.restart(f"{harm} WHERE name = '{LOGS[3]}'")
    lone.run(200)
    assert lone.ends() == {log: log for log in LOGS}
    lone.end(["later-1"])
    lone.restart("DELETE FROM broker WHERE name GLOB 'index*'")  # so it reads every head, and no spare
    assert lone.stored.current and lone.stored.heads.keys() == {*LOGS, "later-1"}


def test_a_spare_head_is_never_older_than_its_log(lone):
    lone.end(LOGS)
    lone.run(10)
    lone.logs._state.replicas[LOGS[3]].involve(["newcomer"])
    lone.run(10)
    lone.restart(f"DELETE FROM heads WHERE name = '{LOGS[3]}'")
    assert "newcomer" in lone.logs._state.replicas[LOGS[3]].head.involved


@pytest.mark.parametrize("harm", HARMS)
def test_a_shelved_logs_lost_head_is_found_by_the_scrub_and_costs_the_witness(lone, harm):
    lone.end(LOGS)
    lone.run(10)
    lone.restart(f"{harm} WHERE name IN ('{LOGS[3]}', 'spare {LOGS[3]}')")
    with pytest.raises(Damaged, match=LOGS[3]):
        lone.run(40)
    lone.restart()
    assert lone.stored.outdated and lone.stored.heads.keys() == {*LOGS} - {LOGS[3]}
