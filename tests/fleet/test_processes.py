import json
import os
import shutil
import signal
import subprocess
import time

import psutil
import pytest

from convoy.fleet import processes

# A main process, a worker in its session, and a worker that has left it.
FAMILY = """
import os, time
for leave in (False, True):
    if os.fork() == 0:
        if leave:
            os.setsid()
        break
open(f"{os.getpid()}.up", "w").close()
time.sleep(600)
"""


@pytest.fixture
def start(tmp_path):
    def start(name):
        folder = tmp_path / name
        folder.mkdir()
        (folder / "family.py").write_text(FAMILY)
        processes.start(folder, "family")
        while len(list(folder.glob("*.up"))) < 3:
            time.sleep(0.01)
        return folder

    yield start
    processes.send(list(tmp_path.iterdir()), signal.SIGKILL)


def states(folder):
    return {process.state for process in processes.find([folder])[0]}


def test_signals_reach_all_of_one_node_and_nothing_of_another(start):
    one, other = start("one"), start("other")
    found = processes.find([one])[0]
    assert {process.pid for process in found} == {int(path.stem) for path in one.glob("*.up")}
    assert found[0].parent == os.getpid()
    processes.send([one], signal.SIGSTOP)
    assert states(one) == {"T"} and "T" not in states(other)
    processes.send([one], signal.SIGCONT)
    assert "T" not in states(one)
    processes.send([one], signal.SIGSTOP)
    processes.send([one], signal.SIGKILL)
    assert [len(each) for each in processes.find([one, other])] == [0, 3]
    assert not processes.is_running(one) and processes.is_running(other)


def test_workers_that_outlive_their_agent_are_still_found(start):
    folder = start("one")
    main, *workers = processes.find([folder])[0]
    stayed, left = sorted(workers, key=lambda worker: worker.session != main.pid)
    os.kill(left.pid, signal.SIGKILL)
    os.kill(main.pid, signal.SIGKILL)
    while len(processes.find([folder])[0]) > 1:
        time.sleep(0.01)
    assert [process.pid for process in processes.find([folder])[0]] == [stayed.pid]
    assert not processes.is_running(folder)


@pytest.mark.parametrize("leader_lives", [True, False])
def test_a_pid_that_went_to_someone_else_is_left_alone(start, leader_lives):
    folder = start("one")
    processes.send([folder], signal.SIGKILL)
    script = "sleep 600 >/dev/null & echo $!" + "; wait" * leader_lives
    with subprocess.Popen(["sh", "-c", script], start_new_session=True, stdout=subprocess.PIPE) as leader:
        bystander = psutil.Process(int(leader.stdout.readline()))
        try:
            if not leader_lives:
                leader.wait()
            record = json.loads((folder / "process.json").read_text())
            (folder / "process.json").write_text(json.dumps(record | {"pid": leader.pid, "start_ticks": 1}))
            assert processes.find([folder]) == [[]]
            processes.send([folder], signal.SIGKILL)
            assert bystander.status() != psutil.STATUS_ZOMBIE
        finally:
            bystander.kill()


def test_a_copy_of_the_folder_does_not_own_the_originals_processes(start, tmp_path):
    folder = start("one")
    copy = shutil.copytree(folder, tmp_path / "copy")
    processes.send([copy], signal.SIGKILL)
    assert processes.is_running(folder)
