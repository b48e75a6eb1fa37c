"""A model does not notice the copies made for scouts and snapshots, and a snapshot holds all of its own."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from support import fmus
from support.fmi import started, take, unit
from support.lab import Lab, U, Y

from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe
from convoy.fmi.run import state

HEADERS = "".join(f"#include <{name}.h>\n" for name in ("fcntl", "pthread", "signal", "sys/file", "sys/wait"))
# Each leaves y at 0 unless it notices something.
WATCHES = {
    "wait": {"step": "R[2] += waitpid(-1, 0, WNOHANG) >= 0;"},
    "SIGCHLD": {"leave": "signal(SIGCHLD, note);", "step": "R[2] = noted;"},
    "fork handlers": {"leave": "pthread_atfork(note, note, 0);", "step": "R[2] = noted;"},
    "a lock": {"step": 'close(N[1] ?: -1), R[2] += flock(N[1] = creat("lock", 0600), LOCK_EX | LOCK_NB);'},
}
# In a new process, which has no other children or handlers. On one core, a new copy has to wait its turn.
COPIED = """
import os, sys
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
from pathlib import Path
from support.fmi import Bench, pack, started, take, unit
from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.scout_process import Window
group = started(Bench(Path.cwd()).group(unit(unpack(Path(sys.argv[1]), Path("unpacked").absolute()))))
for _ in range(20):
    group.end_scout(), group._scouts.end_rest()
    group.begin_scouting(Window(pack([0.0]), 1, 60, bytes(4)))
    assert group._scouts.process
    take(group, [0.0])
    group._scouts.close()
    group.save(Path("state"))
print(take(group, [0.0]))
"""


def built(folder, **snippets):
    return unpack(Lab(folder).fmu("m", [U, Y], **snippets), folder / "m")


@pytest.mark.parametrize("watch", WATCHES)
def test_a_model_does_not_notice_its_copies(tmp_path, monkeypatch, watch):
    top = HEADERS + "static volatile int noted; static void note() { noted = 1; }"
    fmu = Lab(tmp_path).fmu("m", [U, Y], top=top, link=["-pthread"], **WATCHES[watch])
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    assert subprocess.check_output([sys.executable, "-c", COPIED, fmu]) == b"[0.0]\n"


@pytest.mark.parametrize(
    "save", ["R[5]++;", "rand();", "fesetround(FE_UPWARD);", 'write(N[1], "x", 1);', "m->hidden++;"]
)
def test_saving_a_state_changes_no_later_row(bench, tmp_path, save):
    step = "R[2] += R[5] + m->hidden + rand() / 3.0 + lseek(N[1], 0, SEEK_CUR);"
    top, leave = HEADERS + "#include <fenv.h>", 'N[1] = creat("log", 0600);'
    model = built(tmp_path, top=top, leave=leave, step=step, save=save)
    plain, saved = (started(bench.group(unit(model))) for _ in range(2))
    for _ in range(5):
        saved.save(tmp_path / "state")
        assert take(saved, [0.0] * 3) == take(plain, [0.0] * 3)


@pytest.mark.parametrize(
    ("save", "why"),
    [
        ("return 3;", "GetFMUState returned Error"),
        ("abort();", r"crashed \(Aborted\)"),
        ("_exit(0);", "exited"),
        ('unlink("kept");', "uses files"),
    ],
)
def test_a_model_that_cannot_give_its_state_goes_on_unharmed(bench, tmp_path, save, why):
    Path("kept").touch()
    group = started(bench.group(unit(built(tmp_path, step="R[2]++;", save=f"R[2] = 9; {save}"))))
    with pytest.raises(state.Unsaved, match=why):
        group.save(tmp_path / "state")
    assert (take(group, [0.0] * 2), group.failure, Path("kept").exists()) == ([1, 2], None, True)


@pytest.mark.parametrize(
    "parts",
    [
        {"step": "R[2] = drand48();"},
        {"leave": "lcong48((unsigned short[]){1, 2, 3, 5, 6, 7, 9});", "step": "R[2] = lrand48();"},
        {"top": "#include <fenv.h>", "step": "R[2] = fetestexcept(FE_OVERFLOW), feraiseexcept(FE_OVERFLOW);"},
        {"top": "#include <dlfcn.h>", "step": 'R[2] = ((int (*)(void))dlsym(RTLD_DEFAULT, "rand"))();'},
    ],
    ids=["drand48", "lcong48", "flags", "rand, not imported"],
)
def test_a_snapshot_holds_a_units_generators_and_flags(tmp_path, parts):
    assert probe(built(tmp_path, **parts)).restore_problem is None


def test_and_a_python_units_random(tmp_path):
    content = fmus.content_of(fmus.build("python", tmp_path))
    source = content["resources/python_lag.py"].decode().replace("math.sin(current_time)", "random.random()")
    content["resources/python_lag.py"] = f"import random; random.seed(1)\n{source}"
    found = probe(unpack(fmus.pack(tmp_path / "m.fmu", content), tmp_path / "m"))
    assert (found.problem, found.restore_problem) == (None, None)


def test_a_unit_keeps_the_state_that_it_gave_to_initstate(bench, tmp_path):
    top = "static char own[2][256]; static struct random_data twin; static int32_t drawn;"
    leave = "initstate(7, own[0], 256), initstate_r(7, own[1], 256, &twin);"
    model = built(tmp_path, top=top, leave=leave, step="random_r(&twin, &drawn), R[2] = random() - drawn;")
    group = started(bench.group(unit(model)))
    assert take(group, [0.0] * 5) == [0] * 5
    group.close()
