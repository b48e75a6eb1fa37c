"""`convoy fleet watch` runs a node, and notes what only its machine can see."""

import os
import signal
import subprocess
import sys

import psutil
import pytest
from support.checker import until
from support.fleets import convoy, running

from convoy.checker.events import Exit, Inspection, Watched, decoder


def test_a_watched_host_serves_and_its_exits_are_noted(tmp_path):
    output = tmp_path / "watch.jsonl"
    with running(tmp_path, "exact", steps=50) as night:
        night.fleet.kill("eastwork")
        config = night.fleet.status("eastwork-1")[0].config
        command = [sys.executable, "-m", "convoy", "fleet", "watch", config, "-o", output]
        for killed in True, False:
            with subprocess.Popen(command) as watcher:
                try:
                    night.assert_matches_reference(night.client.wait(night.client.submit(night.scenarios)))
                    if killed:
                        os.kill(until(psutil.Process(watcher.pid).children)[0].pid, signal.SIGKILL)
                        assert watcher.wait() == 128 + signal.SIGKILL
                finally:
                    watcher.terminate()
    events = [decoder.decode(line) for line in output.read_bytes().splitlines()]
    assert [event.node for event in events if isinstance(event, Watched)] == ["eastwork-1"] * 2
    assert [event.status for event in events if isinstance(event, Exit)] == [-signal.SIGKILL, 0]
    looks = [event for event in events if isinstance(event, Inspection)]
    assert any(look.amount for look in looks) and not any(look.findings for look in looks)


@pytest.mark.parametrize("text", ["", "not toml"])
def test_another_file_is_refused(tmp_path, text):
    (tmp_path / "fleet.toml").write_text(text)
    refusal = convoy("fleet", "watch", "fleet.toml", "-o", "lines", cwd=tmp_path, expect=2).stderr
    assert "neither a broker.toml nor a host.toml" in refusal
