"""What an agent can see of a worker that does not answer."""

import os
import signal
import subprocess
import sys
import time

from support import snippets
from support.fmi import started, take, unit

from convoy.fmi.probe.describe import unpack
from convoy.fmi.run import progress

SPINS = """
import sys, time
from convoy.fmi.run import progress
progress.sign(int(sys.argv[1]))
while time.process_time() < 0.3:
    pass
print(flush=True)
while True:
    pass
"""


def test_a_worker_shows_its_cpu_time_only_while_it_wants_a_core():
    fd = progress.create()
    assert progress.runnable_cpu_s(fd) is None
    with subprocess.Popen(
        [sys.executable, "-c", SPINS, str(fd)], pass_fds=[fd], stdout=subprocess.PIPE
    ) as worker:
        try:
            worker.stdout.readline()
            assert progress.runnable_cpu_s(fd) > 0.2
            assert progress.read(fd) == (-1, 0, 0)
            worker.send_signal(signal.SIGSTOP)
            os.waitpid(worker.pid, os.WUNTRACED)
            assert progress.runnable_cpu_s(fd) is None
        finally:
            worker.kill()
    assert progress.runnable_cpu_s(fd) is None
    os.close(fd)


def test_a_worker_that_cannot_be_interrupted_is_held_up(tmp_path):
    """posix_spawn waits like that until its child has opened the pipe."""
    os.mkfifo(pipe := tmp_path / "pipe")
    code = f"""
import os, sys
from convoy.fmi.run import progress
progress.sign(int(sys.argv[1]))
os.posix_spawnp("true", ["true"], os.environ, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "{pipe}", 0, 0)])
"""
    fd = progress.create()
    with subprocess.Popen([sys.executable, "-c", code, str(fd)], pass_fds=[fd]) as worker:
        while not progress.is_held_up(fd):
            assert worker.poll() is None
            time.sleep(0.01)
        pipe.write_bytes(b"")
    assert not progress.is_held_up(fd)
    os.close(fd)


def test_a_units_cpu_is_found_though_it_works_late_and_in_only_some_steps(bench, tmp_path):  # bug 3610
    step = """static int steps; steps++;
        if (gain == 2 ? steps > 300 && steps % 8 == 0 : steps < 100)
            for (clock_t until = clock() + 500; clock() < until;) {}"""
    model = unpack(snippets.build(tmp_path / "m.fmu", "#include <time.h>", step=step), tmp_path / "m")
    fd = progress.create()
    group = started(bench.group(unit(model, "early"), unit(model, "late", gain=2.0), progress_fd=fd))
    take(group, [0] * 16_000)
    early, late = progress.cpu_shares(fd, 2)
    assert 0 < early < late
    os.close(fd)
