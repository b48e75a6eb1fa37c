"""A scout that is ended from outside says nothing about its model."""

import math
import os
import signal

import pytest
from support.fmi import pack

from convoy.fmi.run import scouts
from convoy.fmi.run.scout_process import ScoutProcess


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGUSR1])
def test_scouts_that_get_sigterm_are_not_held_against_their_model(bench, monkeypatch, number):
    group, begin = bench.lag("plain"), ScoutProcess.begin

    def ended_at_once(process, window):
        os.kill(process.pid, signal.SIGSTOP)
        began = begin(process, window)
        os.kill(process.pid, number)
        os.kill(process.pid, signal.SIGCONT)
        return began

    monkeypatch.setattr(scouts, "QUEUED_FORK_S", math.inf)
    monkeypatch.setattr(ScoutProcess, "begin", ended_at_once)
    for _ in range(4 * scouts.STRIKES):
        group.scout(pack([1.0] * 40), 40, 60)
    reason = group.scouts_off
    group.close()
    assert reason is None
