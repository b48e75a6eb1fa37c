"""On a real fleet and in the reference, what a model writes at a fixed path stays with its instance."""

import ctypes
import json
import os
import secrets
from pathlib import Path

import pytest
from support import refusing
from support.lab import GAIN, Y, var
from support.trust import wait_for

from convoy.errors import Refused
from convoy.fmi.sandbox import landlock, namespaces
from convoy.host.owner import config

needs_namespaces = pytest.mark.skipif(bool(namespaces.refusal()), reason="namespaces are refused here")
needs_landlock = pytest.mark.skipif(not landlock.version(), reason="there is no Landlock here")

# Adds a byte to the file, and gives its size, or -1.
GROW = """#include <fcntl.h>
#include <sys/shm.h>
#include <sys/stat.h>
static double grow(const char *path) {
    int file = open(path, O_WRONLY | O_CREAT | O_APPEND, 0600);
    double size = write(file, "", 1) == 1 ? lseek(file, 0, SEEK_END) : -1;
    return close(file), size;
}"""
PRIVATE = ["/tmp", "/var/tmp", "/dev/shm"]
COUNTS = [float(step) for step in range(11)]


@pytest.fixture
def name():
    """Of a file that no other test uses."""
    name = f"convoy-test-{secrets.token_hex(8)}"
    yield name
    for folder in PRIVATE:
        Path(folder, name).unlink(missing_ok=True)


def grower(lab, paths, more=""):
    """Its output `yN` is the size of the file N."""
    outputs = [var(f"y{n}", 10 + n, "output") for n in range(len(paths))]
    step = "".join(f'R[{10 + n}] = grow("{path}");' for n, path in enumerate(paths))
    lab.fmu("m", [*outputs, Y, GAIN], top=GROW, step=step + more)
    lab.shares_folder = False


def host_file(lab):
    (path,) = lab.dir.glob("nodes/*/host.toml")
    return path


def findings(lab):
    return " ".join(lab.convoy("host", "check", "--config", host_file(lab)).stdout.split())


@needs_namespaces
def test_each_run_probe_and_reference_begins_with_empty_temporary_folders(lab, name):
    segment = f"shmat(shmget({secrets.randbits(30) + 1}, 1, IPC_CREAT | 0600), 0, 0)"
    grower(lab, [f"{folder}/{name}" for folder in PRIVATE], f"R[2] = ++*(char *){segment};")
    for found in lab.run({"a": "m"}), lab.run({"a": "m"}), lab.reference(), lab.reference():
        assert [found[f"a.{each}"] for each in ("y0", "y1", "y2", "y")] == [COUNTS] * 4
    assert not any(Path(folder, name).exists() for folder in PRIVATE)
    assert "each has its own /tmp" in findings(lab)


@needs_namespaces
def test_a_rebuilt_unit_finds_neither_the_lock_nor_the_spool_of_the_killed_one(lab, name):
    gate = lab.write("shared/gate", "")
    lab.fmu(
        "m",
        [Y, GAIN],
        top=GROW,
        leave=f'if (open("/tmp/{name}", O_CREAT | O_EXCL, 0600) < 0) return 3;',
        step=f"""R[2] = grow("/var/tmp/{name}"), usleep(30000 * (R[3] > 1));
            while (R[3] > 1 && m->s.k == 8 && !access("{gate}", F_OK)) usleep(10000);""",
    )
    lab.up()
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters.gain = 2")}))
    lab.wait(run, lambda status: status["saved_step"])
    lab.fleet("kill", "s-1")
    gate.unlink()
    lab.fleet("start", "s-1")
    assert lab.columns(run)["a.y"] == COUNTS
    assert lab.status(run)["recoveries"]


@needs_namespaces
def test_nothing_else_can_be_changed_though_it_can_be_read(lab, monkeypatch):
    """What lies on Python's path stays in sight, even in /tmp."""
    kept = lab.write("modules/kept", "")
    monkeypatch.setenv("PYTHONPATH", str(kept.parent), prepend=os.pathsep)
    deeds = f'R[2] = !access("{kept}", R_OK) + 2 * !chmod("{kept}", 0) + 4 * !access("/usr", W_OK);'
    grower(lab, [kept, kept.with_name("new"), "../../../beside-the-workers"], deeds)
    found = lab.run({"a": "m"})
    assert [found[f"a.{each}"][-1] for each in ("y0", "y1", "y")] == [-1, -1, 1]
    assert not list(lab.dir.glob("nodes/*/data/work/beside-the-workers"))


@pytest.mark.parametrize(
    "refused", [pytest.param((), marks=needs_namespaces), pytest.param(("unshare",), marks=needs_landlock)]
)
def test_shared_paths_are_shared_by_the_models_that_have_them(lab, refused):
    lab.prefix = refusing.prefix(*refused) if refused else []
    log = lab.write("licences/log", "")
    for model in "m", "other":
        lab.fmu(model, [Y, GAIN], top=GROW, step=f'if (R[3] > 1) R[2] = grow("{log}") > 0;')
    lab.shares_folder = False
    lab.up(more=f'policy.m.shared_paths = ["{log.parent}"]')
    found = lab.run({unit: (unit, "parameters.gain = 2") for unit in ("m", "other")})
    assert found["m.y"][1:] == [1] * 10 and found["other.y"][1:] == [0] * 10
    assert log.stat().st_size == 20  # both computations wrote there
    lab.scenario("run", {"m": ("m", "parameters.gain = 2")})
    assert lab.reference()["m.y"][-1] == 0
    assert lab.reference("--shared-path", log.parent)["m.y"][-1] == 1
    assert log.stat().st_size == 30


@needs_landlock
def test_where_namespaces_are_refused_a_write_to_a_fixed_path_is(lab, name):
    lab.prefix = refusing.prefix("unshare")
    deeds = 'R[2] = grow("/dev/null") + !rename("own", "../tmp/moved");'
    grower(lab, [*(f"{folder}/{name}" for folder in PRIVATE), "kept", "own"], deeds)
    for found in lab.run({"a": "m"}), lab.reference():
        assert [found[f"a.y{n}"][-1] for n in range(4)] == [-1, -1, -1, 10]
        assert found["a.y"][-1] == (landlock.version() > 1)
    assert "Landlock stops writes" in findings(lab)


def test_with_neither_models_still_run_and_the_check_says_what_is_not_enforced(lab):
    lab.prefix = refusing.prefix("unshare", "landlock")
    grower(lab, ["own"])
    assert lab.run({"a": "m"})["a.y0"] == COUNTS
    assert "instances that write to a fixed path share it" in findings(lab)


@pytest.fixture
def key():
    """Of a System V segment that no other test uses."""
    key, libc = secrets.randbits(30) + 1, ctypes.CDLL(None)
    yield key
    libc.shmctl(libc.shmget(key, 0, 0), 0, None)  # 0 is IPC_RMID


SHARED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 590: nothing keeps instances apart"
)


@pytest.mark.parametrize(
    "place", ["memory", pytest.param("unseen memory", marks=SHARED), pytest.param("file", marks=SHARED)]
)
def test_without_namespaces_no_run_finishes_on_what_another_has_left(lab, name, key, place):
    """The model stores its gain unless one is stored already, so both computations of a run agree."""
    segment = f"shmat(shmget({key}, 8, IPC_CREAT | 0600), 0, 0)"
    refused, cell = {
        "file": (["unshare", "landlock"], f'mapped(open("/tmp/{name}", O_RDWR | O_CREAT, 0600))'),
        "memory": (["unshare"], segment),
        "unseen memory": (["unshare", "seccomp"], segment),
    }[place]
    lab.prefix = refusing.prefix(*refused)
    mapped = """#include <sys/mman.h>
    static void *mapped(int file) {
        return ftruncate(file, 8) ? NULL : mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    }"""
    step = f"if (R[3] > 1) {{ double *kept = {cell}; R[2] = *kept = *kept ? *kept : R[3]; }}"
    lab.fmu("m", [Y, GAIN], top=f"{GROW}\n{mapped}", step=step)
    lab.shares_folder = False
    found = [lab.run({"a": ("m", f"parameters.gain = {gain}")})["a.y"][-1] for gain in (7, 2)]
    assert found == [7, 2]


@pytest.mark.skipif(bool(namespaces.refusal()) and not landlock.version(), reason="nothing confines here")
def test_a_model_is_probed_again_once_its_licence_folder_is_shared(lab):
    log = lab.write("licences/log", "")
    lab.fmu("m", [Y], top=GROW, leave=f'if (grow("{log}") < 0) return 3;')
    lab.shares_folder = False
    lab.up(more="exact_state = true")
    fmu = lab.folder / "models/s/m.fmu"
    assert lab.convoy("qualify", fmu, "--steps", 100).returncode == 1
    assert not lab.convoy("qualify", fmu, "--steps", 100, "--shared-path", log.parent).returncode

    def restores():
        return json.loads(lab.convoy("models", "--json").stdout)["models"][0].get("exact_state")

    assert not restores()
    with host_file(lab).open("a") as file:
        file.write(f'\n[policy.m]\nshared_paths = ["{log.parent}", "/no/such/folder"]\n')
    wait_for(restores)
    assert lab.run({"a": "m"})["a.y"] == [0] * 11
    assert "/no/such/folder does not exist" in findings(lab)


@pytest.mark.parametrize("path", ["licences", "", "/", "/srv/.."])
def test_a_shared_path_must_be_full_and_not_everything(tmp_path, path):
    keys = 'name = "s-1"\nsupplier = "s"\ndata = "d"\ncredentials = "c"\nmodels = "m"\nbrokers.b = "b:1"\n'
    (tmp_path / "host.toml").write_text(f'{keys}defaults.shared_paths = ["{path}"]')
    with pytest.raises(Refused, match="is not a full path"):
        config.load(tmp_path / "host.toml")
