"""A forked child leaves the agent of its parent alone."""

import os
import subprocess
import sys
from pathlib import Path

from convoy.client.link.own_host import OwnHost


def test_a_child_does_not_take_its_parents_agent_for_dead(monkeypatch):  # bug 5220
    host, touched = OwnHost(None), []
    monkeypatch.setattr(host, "_offer", touched.append)
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE, text=True) as agent:
        host._agent, host._hosted = agent, {Path("m.fmu")}
        if not (child := os.fork()):
            try:
                host.keep_up()
                host.close()
                os._exit(len(touched))
            finally:
                os._exit(2)
        _, status = os.waitpid(child, 0)
        assert host.is_hosting and agent.poll() is None
        agent.communicate("\n")
    assert status == 0
