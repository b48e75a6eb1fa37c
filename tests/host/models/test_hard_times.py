"""An agent outlives a failing disk and a shortage of threads, and logs its work when it is stopped."""

import _thread
import asyncio
import errno
import json
import threading
from pathlib import Path

import psutil
import pytest
from support.lab import U, Y
from support.net import until
from support.supplier import host_config

from convoy.examples.build import build
from convoy.host import distrusted_builds, service
from convoy.host.base import checked_file
from convoy.host.models import library, preparer, schedule
from convoy.host.service import Service
from convoy.objects import threads
from convoy.vault import access


def refuse_threads(*_):
    raise RuntimeError("can't start new thread")


def test_work_is_done_by_standing_threads_or_waits_for_a_new_one(monkeypatch, tmp_path):
    pool, release = threads._Pool(), threading.Event()
    monkeypatch.setattr(threads, "submit", pool.submit)
    monkeypatch.setattr(threads, "grow", pool.grow)

    async def main():
        await access.in_thread(int)
        with monkeypatch.context() as patch:
            patch.setattr(_thread, "start_new_thread", refuse_threads)
            assert await asyncio.gather(*(access.in_thread(int) for _ in range(5))) == [0] * 5
            access.discard(tmp_path)
            await until(lambda: not tmp_path.exists())
            hanging, behind = access.in_thread(release.wait), access.in_thread(release.set)
        await asyncio.wait_for(asyncio.gather(hanging, behind), 60)

    asyncio.run(main())


@pytest.mark.parametrize("from_the_start", [True, False])
def test_an_agent_waits_for_its_disk_and_forgets_nothing(tmp_path, monkeypatch, from_the_start):
    config, errors, failing = host_config(tmp_path), [], set()
    config.data.mkdir(parents=True)
    checked_file.write(config.data / distrusted_builds.FILE, ["build"])
    monkeypatch.setattr(service, "_CHORES_S", 0.02)

    def break_method(name):
        real = getattr(Path, name)

        def method(path, *arguments, **options):
            if name in failing and path.is_relative_to(config.data):
                errors.append(path)
                raise OSError(errno.EIO, "Input/output error")
            return real(path, *arguments, **options)

        monkeypatch.setattr(Path, name, method)

    break_method("read_bytes")
    break_method("stat")

    async def main():
        failing.update(["read_bytes"] * from_the_start)
        host, status = Service(config), config.data / "status.json"
        running = asyncio.create_task(host.run())
        if not from_the_start:
            await until(status.exists)
            failing.add("stat")
        await until(lambda: len(errors) > 8 or running.done())
        failing.clear()
        (config.data / "drain").touch()
        await until(lambda: host._agent.draining or running.done())
        await until(lambda: status.exists() or running.done())
        assert not running.done() and host._agent.unfaithful == {"build"}

    asyncio.run(main())


def test_a_model_is_soon_prepared_again_after_a_long_fault_of_the_disk(tmp_path, monkeypatch):
    config = host_config(tmp_path)
    (config.models / "lag.fmu").write_bytes(build(["lag2"])["lag2"])
    (config.models / "junk.fmu").write_text("not a zip")
    waits_s = {}

    def fail_to_stock(*_):
        raise OSError(errno.EIO, "Input/output error")

    async def prepare_here(self, order):
        return preparer.prepare(order)

    monkeypatch.setattr("convoy.fmi.package.checksums.take_stock", fail_to_stock)
    monkeypatch.setattr(library.PreparerPool, "prepare", prepare_here)
    monkeypatch.setattr(
        schedule.Schedule, "failed", lambda _, work, longest_s: waits_s.update({work[0]: longest_s})
    )

    async def main():
        await library.Library(config, lambda: None).refresh()

    asyncio.run(main())
    assert waits_s == {"lag": 10, "junk": 600}


def audit_of(lab, run):
    done = lab.convoy("host", "audit", run, "--json", "--config", lab.dir / "nodes/s-1/host.toml")
    return json.loads(done.stdout)["entries"]


def test_a_model_with_over_1024_open_files_is_scouted_without_a_crash(lab):
    opens = 'for (int i = 0; i < 1100; i++) if (!fopen("/dev/null", "r")) abort();'
    lab.fmu("cell", [U, Y], new=opens, step="R[2] += h * (R[1] - R[2]);")
    lab.fmu("load", [U, Y], supplier="b", step="R[2] += h * (1 - R[1] - R[2]);")
    lab.up(round_trip_ms=10, more="scouts = true")
    wires = [("x.y", "y.u"), ("y.y", "x.u")]
    run = lab.submit(lab.scenario("run", {"x": "cell", "y": "b/load"}, wires, step=0.01, stop=5))
    assert lab.wait(run)["state"] == "finished"
    entries = audit_of(lab, run)
    assert "failed" not in {entry["event"] for entry in entries}
    assert any(entry.get("scout_cpu_s") for entry in entries)


def test_an_agent_that_is_stopped_logs_the_end_of_its_copies(lab):
    lab.fmu("cell", [U, Y], step="R[2] += h; usleep(100);")
    lab.up(more="defaults.seats = 1")  # so that it has no second copy
    run = lab.submit(lab.scenario("run", {"x": "cell"}, step=0.01, stop=100_000))
    lab.wait(run, lambda status: (status["computed_step"] or 0) > 100)
    nodes = json.loads(lab.fleet("status", "--json").stdout)["nodes"]
    agent = psutil.Process(next(node["pids"][0] for node in nodes if node["name"] == "s-1"))
    agent.terminate()
    while agent.is_running() and not psutil.wait_procs([agent], 0.1)[0] and agent.status() != "zombie":
        pass
    started, ended = audit_of(lab, run)
    assert (started["event"], ended["event"]) == ("started", "ended") and ended["cpu_s"] > 0
