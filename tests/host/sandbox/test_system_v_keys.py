"""Where namespaces are refused, an instance's System V keys are still its own."""

import ctypes
import os
import secrets
import subprocess
from pathlib import Path

import pytest
from support import refusing
from support.lab import GAIN, Y
from support.trust import wait_for

from convoy.fmi.sandbox import calls

pytestmark = pytest.mark.skipif(bool(calls.shortfall()), reason="no call can be watched here")

LIBC = ctypes.CDLL(None)
TOP = """#include <errno.h>
#include <signal.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/time.h>
#include <sys/wait.h>
#define NEW (IPC_CREAT | 0600)
static void tick(int n) {}
static void timer(int us) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, us}, {0, us}}, 0);
}
"""


@pytest.fixture
def key(lab):
    """The machine has a segment under it. Half of all keys are negative."""
    lab.prefix = refusing.prefix("unshare")
    key = -1 - secrets.randbits(30)
    segment = LIBC.shmget(key, 8, 0o3600)
    assert segment >= 0
    yield key
    LIBC.shmctl(segment, 0, None)


def values(lab, **options):
    """In a run and in the reference."""
    return [set(found["a.y"][1:]) for found in (lab.run({"a": "m"}, **options), lab.reference())]


@pytest.mark.parametrize(
    "get, remove",
    [
        ("shmget(key, 8, flags)", "shmctl(id, IPC_RMID, 0)"),
        ("semget(key, 2, flags)", "semctl(id, 0, IPC_RMID)"),
        ("msgget(key, flags)", "msgctl(id, IPC_RMID, 0)"),
    ],
    ids=["memory", "semaphores", "queue"],
)
def test_keys_behave_as_in_a_new_namespace(lab, key, get, remove):
    """Also under a timer, and for more keys than are remembered without a look."""
    start = f"""int id, first = get({key}, NEW | IPC_EXCL);
        if (first < 0) return 3;
        timer(200);
        for (int key = 1; key < 1500; key++) {{
            wrong += get(key, 0) != -1 || errno != ENOENT;
            wrong += (id = get(key, NEW)) < 0 || id == first || get(key, 0) != id;
            wrong += get(key, NEW | IPC_EXCL) != -1 || errno != EEXIST;
            wrong += {remove} || get(key, 0) != -1;
        }}
        timer(0);
        wrong += get({key}, 0) != first || (id = get(IPC_PRIVATE, NEW)) < 0 || {remove};"""
    top = f"{TOP}static int wrong; static int get(int key, int flags) {{ return {get}; }}"
    lab.fmu("m", [Y], top=top, leave=start, step="R[2] = wrong;")
    assert values(lab) == [{0}, {0}]


# It needs no libc for 32 bits. Its exit status is the low bits of the segment's id.
NARROW = """
#define SYS(n, a, b, c, d) ({ long r; \\
    asm volatile("int $0x80" : "=a"(r) : "a"(n), "b"(a), "c"(b), "d"(c), "S"(d) : "memory"); r; })
void _start(void) { SYS(1, GET, 0, 0, 0); }"""
WIDE = "#include <sys/shm.h>\nint main(void) { return shmget(KEY, 4096, 0); }"
ON_X86 = pytest.mark.skipif(os.uname().machine != "x86_64", reason="the program is for x86")


@pytest.mark.parametrize(
    "get",
    [
        None,
        *(pytest.param(f"SYS({n})", marks=ON_X86) for n in ("395, KEY, 4096, 0, 0", "117, 23, KEY, 4096, 0")),
    ],
    ids=["64-bits", "32-bits", "32-bits-by-ipc"],
)
def test_an_instances_programs_share_its_keys(lab, key, get):
    program = lab.folder / "program"
    options = ["-m32", "-O1", "-static", "-fno-pic", "-nostdlib", f"-DGET={get}"] if get else []
    command = ["cc", *options, f"-DKEY={key}", "-xc", "-", "-o", program]
    subprocess.run(command, input=NARROW if get else WIDE, text=True, check=True)
    step = f"""int id = shmget({key}, 4096, NEW);
        R[2] = id >= 0 && WEXITSTATUS(system("{program}")) == (id & 255);"""
    lab.fmu("m", [Y], top=TOP, step=step)
    assert values(lab) == [{1}, {1}]


@pytest.mark.parametrize("ending", ["finish", "kill"])
def test_a_segment_outlasts_other_runs_but_not_its_instance(lab, key, ending):
    gate, ids = lab.write("shared/gate", ""), lab.write("shared/ids", "")
    step = f"""int id = shmget({key}, 4096, m->s.k < 2 ? NEW : 0);
        if (id < 0) return 3;
        double *kept = shmat(id, 0, 0);
        R[2] = *kept = *kept ? *kept : R[3], shmdt(kept);
        if (R[3] == 7 && m->s.k == 5) {{
            FILE *file = fopen("{ids}", "a");
            fprintf(file, "%d\\n", id), fclose(file);
            while (!access("{gate}", F_OK)) usleep(10000);
        }}"""
    lab.fmu("m", [Y, GAIN], top=TOP, step=step)
    lab.up()
    held = lab.submit(lab.scenario("held", {"a": ("m", "parameters.gain = 7")}))

    def left():
        listed = {line.split()[1] for line in Path("/proc/sysvipc/shm").read_text().splitlines()}
        return listed & set(ids.read_text().split())

    wait_for(left)
    assert set(lab.run({"a": ("m", "parameters.gain = 2")})["a.y"][1:]) == {2}
    if ending == "kill":
        lab.fleet("kill", "s-1")
        lab.fleet("start", "s-1")
    gate.unlink()
    assert set(lab.columns(held)["a.y"][1:]) == {7}
    wait_for(lambda: not left())


def test_with_dev_shm_shared_a_model_reaches_the_machines_keys(lab, key):
    step = f"R[2] = shmget({key}, 8, 0) == {LIBC.shmget(key, 8, 0)};"
    for model in "m", "other":
        lab.fmu(model, [Y], top=TOP, step=step)
    lab.shares_folder = False
    lab.up(more='policy.m.shared_paths = ["/dev/shm"]')
    found = lab.run({"m": "m", "other": "other"})
    assert (found["m.y"][-1], found["other.y"][-1]) == (1, 0)


def test_the_creator_of_a_segment_is_the_model(lab, key):
    start = f"""int id = shmget({key} ^ 1, 8, NEW); struct shmid_ds about;
        shmctl(id, IPC_STAT, &about), shmctl(id, IPC_RMID, 0);
        is_creator = about.shm_cpid == getpid();"""
    lab.fmu("m", [Y], top=TOP + "static int is_creator;", leave=start, step="R[2] = is_creator;")
    assert lab.run({"a": "m"})["a.y"][-1] == 1


CREATORS = """#include <pthread.h>
static int creator(int id) {
    struct shmid_ds about;
    return shmctl(id, IPC_STAT, &about) ? -1 : about.shm_cpid;
}
static void *create(void *key) { return (void *)(long)shmget((long)key, 8, NEW); }
static int wrong;"""


def test_a_segment_keeps_its_creator(lab, key):
    """If that is a thread or a fork, if it is removed but still attached, and after many others."""
    start = f"""void *made; pthread_t thread; int id, child;
        pthread_create(&thread, 0, create, (void *){key}L), pthread_join(thread, &made);
        shmat((long)made, 0, 0), shmctl((long)made, IPC_RMID, 0);
        if (!(child = fork())) create((void *){key}L), _exit(0);
        waitpid(child, 0, 0), timer(200);
        for (int i = 0; i < 2100; i++) {{
            errno = 0, wrong += creator(id = shmget(i % 2, 8, NEW)) != getpid();
            wrong += errno && errno != EINTR;
            wrong += shmctl(id, IPC_RMID, 0) || creator(id) != -1;
        }}
        timer(0);
        struct shmid_ds listed;
        wrong += shmctl((long)made & 32767, SHM_STAT, &listed) != (long)made || listed.shm_cpid != getpid();
        wrong += creator((long)made) != getpid() || creator(shmget({key}, 8, NEW)) != child;"""
    lab.fmu("m", [Y], top=TOP + CREATORS, leave=start, step="R[2] = wrong;", link=["-pthread"])
    assert values(lab) == [{0}, {0}]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 701: it has a random key")
def test_a_segment_shows_the_key_that_it_was_given(lab, key):
    step = f"""struct shmid_ds about; shmctl(shmget({key}, 8, NEW), IPC_STAT, &about);
        R[2] = about.shm_perm.__key == {key};"""
    lab.fmu("m", [Y], top=TOP, step=step)
    assert lab.run({"a": "m"})["a.y"][-1] == 1
