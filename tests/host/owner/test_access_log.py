"""The owner's audit log, on a disk that hangs or fails."""

import asyncio
import errno
import os
import threading
import time
from types import SimpleNamespace

import pytest

from convoy.host.owner import access_log


@pytest.fixture
def config(tmp_path):
    return SimpleNamespace(name="ash-1", audit=tmp_path)


@pytest.fixture
def disk_answers(monkeypatch):
    answers, append = threading.Event(), access_log.Audit._append
    monkeypatch.setattr(
        access_log.Audit, "_append", lambda *arguments: answers.wait(60) and append(*arguments)
    )
    yield answers
    answers.set()


def references(config):
    return [entry.get("reference") for entry in access_log.entries(config)]


def test_a_stuck_disk_holds_up_those_who_wait_for_it_but_not_the_agent(config, disk_answers):
    async def main():
        log = access_log.Audit(config)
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
    log = access_log.Audit(config)
    log.record("started")
    assert not asyncio.run(log.written())
    time.sleep(0.02)
    assert "does not answer" in log.problem
    disk_answers.set()
    log.close()
    assert log.problem is None and asyncio.run(log.written())


def test_a_full_queue_keeps_every_entry_but_refusals_and_counts_those(config, disk_answers):
    log = access_log.Audit(config)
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
    log = access_log.Audit(config)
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
    log = access_log.Audit(config)
    made = [log.record("started"), log.record("ended")]
    log.close()
    assert not failures and references(config) == made


def test_a_line_that_a_power_cut_tore_does_not_spoil_the_next(config):
    log = access_log.Audit(config)
    first = log.record("started")
    asyncio.run(log.written())
    with next(config.audit.iterdir()).open("a") as file:
        file.write('{"time": "20')
    second = log.record("started")
    log.close()
    assert references(config) == [first, None, second]
