"""The owner's audit log, on a disk that hangs or fails."""

import asyncio
import errno
import json
import os
import random
import shutil
import threading
import time
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest
from support.lab import GAIN, Y
from support.waiting import find, until

from convoy.host.owner import access_log


@pytest.fixture
def config(tmp_path):
    return SimpleNamespace(name="ash-1", audit=tmp_path)


@pytest.fixture
def disk_answers(monkeypatch):
    answers, append = threading.Event(), access_log.AccessLog._append
    monkeypatch.setattr(
        access_log.AccessLog, "_append", lambda *arguments: answers.wait(60) and append(*arguments)
    )
    yield answers
    answers.set()


def references(config):
    return [entry.get("reference") for entry in access_log.entries(config)]


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_it_outlasts_an_emptied_data_folder(tmp_path, is_upgraded):  # bug 2282
    config = SimpleNamespace(name="ash-1", audit=None, data=tmp_path / "data", credentials=tmp_path)
    (config.data / "audit").mkdir(parents=True)
    earlier = ["ash-1-0"] * is_upgraded
    if is_upgraded:
        (config.data / "audit/2020-01-01-ash-1.jsonl").write_text('{"reference": "ash-1-0"}\n')
    assert references(config) == earlier
    log = access_log.AccessLog(config)
    made = log.record("started")
    assert asyncio.run(log.written())
    log.close()
    shutil.rmtree(config.data)
    assert references(config) == [*earlier, made]


def test_a_stuck_disk_holds_up_those_who_wait_for_it_but_not_the_agent(config, disk_answers):
    async def main():
        log = access_log.AccessLog(config)
        made = [log.record("started", run=f"run-{number}") for number in range(100)]
        given_up, patient = asyncio.create_task(log.written()), asyncio.create_task(log.written())
        await asyncio.sleep(0.1)
        assert not given_up.done() and not references(config) and not log.problem
        given_up.cancel()
        await asyncio.sleep(0.01)
        disk_answers.set()
        assert await patient
        assert references(config) == made
        log.close()

    asyncio.run(main())


def test_a_disk_that_is_stuck_for_long_is_a_problem_until_it_answers(config, disk_answers, monkeypatch):
    monkeypatch.setattr(access_log, "_STUCK_S", 0.01)
    log = access_log.AccessLog(config)
    log.record("started")
    assert not asyncio.run(log.written())
    time.sleep(0.02)
    assert "does not answer" in log.problem
    disk_answers.set()
    log.close()
    assert log.problem is None and asyncio.run(log.written())


def test_a_full_queue_keeps_every_entry_but_refusals_and_counts_those(config, disk_answers):
    log = access_log.AccessLog(config)
    for _ in range(10_500):
        log.record("refused")
    log.record("ended")
    assert log.problem.startswith("10,001 entries")
    disk_answers.set()
    log.close()
    *refusals, ended, left_out = access_log.entries(config)
    assert (len(refusals), ended["event"]) == (10_000, "ended")
    assert (left_out["event"], left_out["count"]) == ("refusals left out", 500)


def test_closing_on_a_stuck_disk_ends_and_gives_the_entries_to_the_agents_log(
    config, disk_answers, monkeypatch, caplog
):
    monkeypatch.setattr(access_log, "_CLOSING_S", 0.01)
    log = access_log.AccessLog(config)
    reference = log.record("ended")
    log.close()
    assert reference in caplog.text


def test_a_write_that_fails_is_tried_again_and_repeats_no_entry(config, monkeypatch):
    failures, fsync = [OSError(errno.ENOSPC, "full")] * 3, os.fsync

    def failing(descriptor):
        if failures:
            raise failures.pop()
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", failing)
    monkeypatch.setattr(access_log, "_RETRY_S", 0.01)
    log = access_log.AccessLog(config)
    made = [log.record("started"), log.record("ended")]
    log.close()
    assert not failures and references(config) == made


def test_a_line_that_a_power_cut_tore_does_not_spoil_the_next(config):
    log = access_log.AccessLog(config)
    first = log.record("started")
    asyncio.run(log.written())
    with next(config.audit.iterdir()).open("a") as file:
        file.write('{"time": "20')
    second = log.record("started")
    log.close()
    assert references(config) == [first, None, second]


def billed(config, *events):
    found = [entry for entry in access_log.entries(config) if entry["event"] in events]
    cpu_s = {entry["copy"]: entry["cpu_s"] for entry in found}
    assert len(cpu_s) == len(found)
    return cpu_s


@pytest.mark.parametrize("seed", range(3))
def test_a_kill_at_any_write_counts_each_copys_noted_cpu_once(tmp_path, monkeypatch, seed):
    """The folder is copied at each sync, as a kill would leave it. The date jumps both ways."""
    draw, fsync, day = random.Random(seed), os.fsync, [1]
    (live := tmp_path / "live").mkdir()
    running, used, safe, kills = set(), {}, {}, []

    def killing(descriptor):
        kills.append((shutil.copytree(live, tmp_path / str(len(kills))), dict(safe), dict(used)))

    monkeypatch.setattr(os, "fsync", killing)
    clock = SimpleNamespace(now=lambda _: datetime(2030, 1, day[0], tzinfo=UTC))
    monkeypatch.setattr(access_log, "datetime", clock)
    log = access_log.AccessLog(SimpleNamespace(name="ash-1", audit=live))
    for number in range(12):
        running.add(f"c{number}")
        used |= {copy: used.get(copy, 0) + 1 for copy in running}
        log.note_running([log.running({"copy": copy, "cpu_s": used[copy]}) for copy in running])
        for copy in draw.sample(sorted(running), draw.randint(0, len(running))):
            day[0], used[copy] = draw.randint(1, 3), used[copy] + 1
            running.remove(copy)
            log.record("ended", copy=copy, cpu_s=used[copy])
        log.record("started")
        assert asyncio.run(log.written())
        safe |= used
    log.close()
    for live, safe, used in list(kills):  # noqa: B007  # The next life is killed too.
        access_log.AccessLog(SimpleNamespace(name="ash-1", audit=live)).close()
    monkeypatch.setattr(os, "fsync", fsync)
    for folder, least, most in kills:
        config = SimpleNamespace(name="ash-1", audit=folder)
        while_dead = billed(config, "ended", "running")
        access_log.AccessLog(config).close()
        assert billed(config, "ended") == while_dead and not billed(config, "running")
        assert all(least.get(copy, 0) <= while_dead.get(copy, 0) <= most[copy] for copy in most)


def test_noting_cpu_does_not_make_the_folder_grow(config):
    log, sizes = access_log.AccessLog(config), []
    for cpu_s in range(10, 30):
        log.note_running([log.running({"copy": f"c{number}", "cpu_s": cpu_s}) for number in range(300)])
        log.record("started")
        asyncio.run(log.written())
        sizes.append(sum(file.stat().st_size for file in config.audit.iterdir()))
    log.close()
    assert sizes[-1] < 1.1 * sizes[0] and list(billed(config, "running").values()) == [29] * 300


def test_a_killed_host_bills_what_it_had_used_even_inside_one_long_step(lab):
    lab.fmu("m", [Y, GAIN], step="while (*(volatile double *)&R[3] > 1 && t > 0.25) {}")
    lab.up(more="defaults.seats = 1")  # so that it has no second copy
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters.gain = 2")}))

    def entries(event):
        done = lab.convoy("host", "audit", run, "--json", "--config", next(find(lab.dir, "host.toml")))
        found = [] if done.returncode else json.loads(done.stdout)["entries"]
        return [each for each in found if each["event"] == event]

    lab.wait(run, lambda _: any(each["cpu_s"] > 0.5 for each in entries("running")))
    lab.fleet("kill", "s-1")
    (noted,) = entries("running")
    lab.fleet("start", "s-1")
    assert until(lambda: entries("ended")) == [noted | {"event": "ended", "host_killed": True}]
    assert noted["copy"] not in [each["copy"] for each in entries("running")]


def test_a_smaller_fleet_keeps_its_former_hosts_log(lab):  # bug 2364
    lab.fmu("m", [Y])
    lab.up(hosts=2), lab.down()
    log = lab.write("fleet/nodes/s-2/credentials/audit/2020-01-01-s-2.jsonl", "{}\n")
    lab.up(hosts=1)
    assert log.exists() and not log.parent.with_name("key.pem").exists()
