"""On a real fleet and in the reference, what a model writes at a fixed path stays with its instance."""

import fcntl
import json
import os
import re
import secrets
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace
from support import refusing
from support.lab import GAIN, U, Y, tells_of_a_failed_start, var
from support.solvers import needs_namespaces
from support.waiting import until

from convoy.errors import Refused
from convoy.fmi.package.model import Access
from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe
from convoy.fmi.sandbox import confinement, landlock, namespaces
from convoy.host.owner import config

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
    lab.up(more="defaults.seats = 9")
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters.gain = 2")}))
    lab.wait(run, lambda status: status["saved_step"] not in (None, -1))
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
    grower(lab, [kept, kept.with_name("new"), lab.dir / "nodes/s-1/data/work/beside-the-workers"], deeds)
    found = lab.run({"a": "m"})
    assert [found[f"a.{each}"][-1] for each in ("y0", "y1", "y")] == [-1, -1, 1]
    assert not list(lab.dir.glob("nodes/*/data/work/beside-the-workers"))


@needs_namespaces
def test_shared_paths_are_shared_by_the_models_that_have_them(lab):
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


def shell(lab, script, *options):
    """The exit status of a program that a model starts."""
    start = 'char line[3000]; sprintf(line, "sh -e %s/script", m->resources + 7); R[2] = system(line) >> 8;'
    lab.fmu("m", [Y], leave=start, files={"resources/script": script})
    lab.scenario("run", {"a": "m"})
    return lab.reference(*options)["a.y"][-1]


@needs_namespaces
def test_a_models_program_links_files_and_moves_folders_between_all_of_its_folders(lab):
    script = """for a in /tmp /var/tmp . $HOME $TMPDIR; do for b in /tmp /var/tmp . $HOME $TMPDIR; do
        mkdir $a/job; touch $a/job/x; ln $a/job/x $b/link; mv $a/job $b/moved
        test $b/link -ef $b/moved/x; rm -r $b/link $b/moved
    done; done; echo done > /dev/stderr; exit 6"""
    assert shell(lab, script) == 6


@needs_namespaces
@pytest.mark.parametrize(
    "options", [["--once"], pytest.param([], marks=pytest.mark.xfail(strict=True, reason="bug 1950"))]
)
def test_every_instance_has_the_same_short_folders(lab, options):
    start = """char all[9000], here[3000];
        sprintf(all, "%s %s %s %s", getcwd(here, 3000), getenv("HOME"), getenv("TMPDIR"), m->resources);
        R[2] = !strcmp(all, "@/work @/home @/tmp file://@/fmu/resources");""".replace("@", "/instance/unit-1")
    lab.fmu("m", [U, Y], leave=start)
    found = lab.run(dict.fromkeys("abc", "m"), [("a.y", "b.u"), ("b.y", "a.u")])
    assert [found[f"{unit}.y"][-1] for unit in "abc"] == [1, 1, 1]
    assert found == lab.reference(*options)  # a runner's folders have other names, so hosts give it none


@needs_namespaces
def test_a_segment_shows_its_key_and_its_creator(lab):
    start = """struct shmid_ds about; shmctl(shmget(77, 8, IPC_CREAT | IPC_EXCL | 0600), IPC_STAT, &about);
        R[2] = about.shm_perm.__key * (about.shm_cpid == getpid());"""
    lab.fmu("m", [Y], top=GROW, leave=start)
    lab.scenario("run", {"a": "m", "b": "m"})
    found = lab.reference()
    assert found["a.y"][-1] == found["b.y"][-1] == 77


@pytest.mark.own_mounts
@pytest.mark.skipif([*map(int, re.findall(r"\d+", os.uname().release))] < [5, 12], reason="Linux is too old")
def test_namespaces_are_not_said_to_be_refused_where_they_work():
    """Or a fault of Convoy's own would only make the other tests skip."""
    assert namespaces.refusal() is None


def mount(path):
    """In a test that has `own_mounts`. Mounts within it spread, as they do under systemd."""
    subprocess.run(["mount", "-t", "tmpfs", "--make-shared", "none", path], check=True)
    return Path(path)


@needs_namespaces
@pytest.mark.own_mounts
@pytest.mark.parametrize("has_landlock", [True, False])
def test_a_later_mount_of_the_host_cannot_be_written(lab, has_landlock):
    lab.prefix, lab.shares_folder = [] if has_landlock else refusing.prefix("landlock"), True
    (tools := mount("/media") / "tools").mkdir()
    script = f"""cd {lab.folder}; touch started; until test -e mounted; do sleep 0.02; done
        touch {tools}/state || true; test -e {tools}/table"""
    with ThreadPoolExecutor() as pool:
        status = pool.submit(shell, lab, script)
        until((lab.folder / "started").exists)
        (mount(tools) / "table").touch()
        lab.write("mounted", "")
    assert os.listdir(tools) == ["table"]
    assert status.result() == (0 if has_landlock and landlock.version() >= landlock.USABLE else 1)


@needs_namespaces
@pytest.mark.own_mounts
@pytest.mark.parametrize("has_landlock", [True, False])
def test_a_socket_file_of_the_host_is_reached_only_in_a_shared_path(lab, has_landlock):
    lab.prefix = [] if has_landlock else refusing.prefix("landlock")
    path = str(mount("/media") / "solver")
    with socket.create_server(path, family=socket.AF_UNIX):
        code = f'import socket; exit(bool(socket.socket(socket.AF_UNIX).connect_ex("{path}")) + 5)'
        assert shell(lab, f"test -e {path}; {sys.executable} -c '{code}'", "--network", "own") == 6
        assert lab.reference("--shared-path", "/media")["a.y"][-1] == 5


@needs_namespaces
@pytest.mark.own_mounts
@pytest.mark.skipif(landlock.version() < landlock.USABLE, reason="there is no Landlock here")
def test_a_named_pipe_of_the_host_cannot_be_written(lab):
    os.mkfifo(pipe := mount("/media") / "pipe")
    assert shell(lab, f"test -p {pipe}; (echo 7 1<> {pipe}) || exit 6") == 6


@needs_namespaces
@pytest.mark.own_mounts
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 4026: the reference has no probe to see the lock"
)
def test_a_lock_on_a_file_of_the_host_is_the_instances_own(lab):
    (table := mount("/media") / "table").touch()
    start = f'R[2] = !flock(open("{table}", O_RDONLY), LOCK_EX | LOCK_NB);'
    lab.fmu("m", [Y], top="#include <sys/file.h>", leave=start)
    lab.scenario("run", {"a": "m", "b": "m"})
    assert lab.reference()["b.y"][-1] == 1


@needs_namespaces
@pytest.mark.own_mounts
def test_a_lock_on_a_file_of_the_host_holds_within_its_instance(lab):  # bug 2983
    (table := mount("/media") / "table").touch()
    start = f"""int one = open("{table}", O_RDONLY), other = open("{table}", O_RDONLY);
        fcntl(one, F_SETLK, &(struct flock){{F_RDLCK}});
        R[2] = !flock(one, LOCK_SH | LOCK_NB) && !flock(other, LOCK_SH | LOCK_NB);
        R[2] += flock(other, LOCK_EX | LOCK_NB) && !flock(other, LOCK_UN);
        R[2] += !flock(one, LOCK_EX | LOCK_NB) && flock(other, LOCK_SH | LOCK_NB);
        R[2] += !!system("flock -n {table} true");
        if (!fork()) usleep(50000), creat("ended", 0600), _exit(0);
        close(one), R[2] += R[2] == 4 && !flock(other, LOCK_EX) && !access("ended", F_OK);"""
    lab.fmu("m", [Y], top="#include <sys/file.h>", leave=start)
    lab.scenario("run", {"a": "m"})
    assert lab.reference("--once")["a.y"][-1] == 5


@needs_namespaces
@pytest.mark.own_mounts
def test_a_name_that_a_models_program_finds_locked_only_stalls_the_run(lab):  # bug 2941
    (table := mount("/media") / "wheel").touch()
    start = """char line[99]; sprintf(line, "flock -n /media/%s true", m->name);
        if (system(line) >> 8 == 1) return 3;"""
    lab.fmu("m", [Y], leave=start)
    lab.shares_folder = False
    lab.up()
    with table.open() as taken:
        fcntl.flock(taken, fcntl.LOCK_EX)
        run = lab.submit(lab.scenario("run", {"wheel": "m"}))
        assert lab.wait(run, tells_of_a_failed_start)["state"] == "stalled"
    assert lab.wait(run)["state"] == "finished"


@needs_namespaces
@pytest.mark.own_mounts
@pytest.mark.parametrize(
    ("command", "named"),
    [
        ("flock -n /media/table true", 'it locks "/media/table"'),
        ("echo /proc/[0-9]*", "lists the machine's processes"),
        ("flock -s /media/table true; flock own true; flock /tmp true; ls / /proc/self/", None),
    ],
)
def test_a_probe_finds_how_instances_could_notice_each_other(lab, command, named):  # bug 741
    (mount("/media") / "table").touch()
    start = f'system("{command}"), glob("/proc/*", 0, NULL, &(glob_t){{0}});'
    model = unpack(lab.fmu("m", [Y], top="#include <glob.h>", leave=start), lab.folder / "unpacked")
    for access in Access(), Access(network="own"):
        found = probe(replace(model, access=access))
        assert not found.missed_server and (named in found.meeting if named else found.meeting is None)


@needs_namespaces
@pytest.mark.own_mounts
def test_such_a_model_is_offered_once_it_has_host_seats_and_then_never_meets_itself(lab):  # bug 741
    (table := mount("/media") / "table").touch()
    start = f'R[2] = !flock(open("{table}", O_RDONLY), LOCK_EX | LOCK_NB);'
    lab.fmu("m", [Y], top="#include <sys/file.h>", leave=start, step="usleep(20000);")
    lab.fmu("other", [Y])
    lab.up()
    file = lab.scenario("run", {"a": "m"})
    assert lab.convoy("submit", file).returncode == 2
    assert '`host_seats = 1` under [policy."m"]' in " ".join(findings(lab).split())
    with host_file(lab).open("a") as policy:
        policy.write("\n[policy.m]\nhost_seats = 1\n")
    until(lambda: not lab.convoy("models", "s/m").returncode)
    runs = [lab.submit(file) for _ in range(3)]
    assert [lab.columns(run)["a.y"][-1] for run in runs] == [1, 1, 1]


IN_A_PROGRAM = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 4026: the reference has no probe"
)


@needs_namespaces
@pytest.mark.parametrize("by_program", [0, pytest.param(1, marks=IN_A_PROGRAM)])
def test_an_instance_finds_only_its_own_solver_among_the_processes(lab, by_program):  # bug 741
    name = secrets.token_hex(6)
    start = f"""fgetc(popen("printf {name} > /proc/$$/comm; echo; sleep 999; true", "r"));
        glob_t all; glob("/proc/[0-9]*/comm", 0, NULL, &all);
        for (char **path = all.gl_pathv; *path; path++) {{
            char text[32] = ""; int fd = open(*path, O_RDONLY);
            read(fd, text, 12), close(fd), R[2] += !strcmp(text, "{name}");
        }}
        if ({by_program}) R[2] = system("exit $(grep -sx {name} /proc/[0-9]*/comm | wc -l)") >> 8;"""
    lab.fmu("m", [Y], top="#include <fcntl.h>\n#include <glob.h>", leave=start)
    lab.scenario("run", {"a": "m", "b": "m"})
    found = lab.reference()
    assert found["a.y"][-1] == found["b.y"][-1] == 1


def test_where_namespaces_are_refused_so_is_a_model_that_needs_them_until_its_owner_says(lab, monkeypatch):
    monkeypatch.delenv(confinement.UNCONFINED, raising=False)
    lab.prefix = refusing.prefix("unshare")
    lab.fmu("harmless", [Y], step="R[2] += 1;")
    grower(lab, ["own"])
    assert lab.run({"a": "harmless"})["a.y"] == COUNTS == lab.reference()["a.y"]
    assert lab.convoy("submit", lab.scenario("run", {"a": "m"})).returncode == 2
    line = '`unconfined = true` under [policy."m"]'
    assert line in findings(lab)
    for command in ("qualify", "models/s/m.fmu"), ("reference", "run.toml", "-o", "out.csv"):
        done = lab.convoy(*command)
        assert done.returncode == 2 and line in " ".join(done.stderr.split())
    with host_file(lab).open("a") as file:
        file.write('\n[policy."m"]\nunconfined = true\n')
    until(lambda: not lab.convoy("models", "s/m").returncode)
    assert lab.run({"a": "m"})["a.y0"] == COUNTS
    assert "it runs unconfined" in findings(lab)
    monkeypatch.setenv(confinement.UNCONFINED, "1")
    assert lab.reference()["a.y0"] == COUNTS


@needs_namespaces
def test_a_host_that_restarts_without_namespaces_withdraws_such_a_model(lab):
    grower(lab, ["own"])
    lab.up()
    lab.fleet("kill", "s-1")
    lab.prefix = refusing.prefix("unshare")
    lab.fleet("start", "s-1")
    until(lambda: "`unconfined = true`" in (lab.dir / "nodes/s-1/log.txt").read_text())


@needs_namespaces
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
    until(restores)
    assert lab.run({"a": "m"})["a.y"] == [0] * 11
    assert "/no/such/folder does not exist" in findings(lab)


@pytest.mark.parametrize("path", ["licences", "", "/", "/srv/.."])
def test_a_shared_path_must_be_full_and_not_everything(tmp_path, path):
    keys = 'name = "s-1"\nsupplier = "s"\ndata = "d"\ncredentials = "c"\nmodels = "m"\nbrokers.b = "b:1"\n'
    (tmp_path / "host.toml").write_text(f'{keys}defaults.shared_paths = ["{path}"]')
    with pytest.raises(Refused, match="is not a full path"):
        config.load(tmp_path / "host.toml")
