"""A host's trouble changes no row of an open model's run (bugs 2011, 2141, 2456).

Each model brings the trouble about itself, in one step of one copy. A full disk ends that copy. What nothing
sees, such as a pause, is outvoted.
"""

import subprocess
import sys

import pytest
from support import windows
from support.disks import small_disk
from support.lab import GAIN, Y
from support.waiting import ENDED

TOP = """
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>
#define ONCE if (t == 5 && !unlink("TRIGGER"))
#define fill() ({ ONCE system("FILLER DISK/filler"); })
static void *store(void *unused) { FILE *f = fopen("DISK/x", "w"); fputs("1", f); fclose(f); }
static int stored(void) {
    FILE *f = fopen("DISK/x", "r"); int x = fgetc(f) == '1'; fclose(f);
    unlink("DISK/x"), unlink("DISK/filler"); return x;
}
static struct rlimit before;
#define limit(kind) getrlimit(kind, &before); ONCE setrlimit(kind, &(struct rlimit){1, before.rlim_max})
"""
# It has no libc, so nothing watches it.
FILLER = """
long raw(long n, long a, long b, long c) {
    asm volatile("syscall" : "+a"(n) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory"); return n; }
char zeros[1 << 20];
void run(long *stack) {
    for (long i = 0, fd = raw(85, stack[2], 0600, 0); i < 65; i++) raw(1, fd, zeros, sizeof zeros);
    raw(60, 0, 0, 0); }
asm(".globl _start; _start: mov %rsp,%rdi; call run");
"""
FILLS = {
    "itself": "fill(), store(0); R[2] += stored();",
    "thread": "pthread_t i; fill(), pthread_create(&i, 0, store, 0), pthread_join(i, 0); R[2] += stored();",
    "program": """fill(), system("env -i /bin/sh -c 'echo 1 > DISK/x'"); R[2] += stored();""",
    "call": """fill(); long call = 1, fd = creat("DISK/x", 0600);
        asm volatile("syscall" : "+a"(call) : "D"(fd), "S"("1"), "d"(1) : "rcx", "r11", "memory");
        close(fd); R[2] += stored();""",
}
UNSEEN = {
    "program": 'limit(RLIMIT_FSIZE); R[2] += !system("echo 12 > x"); setrlimit(RLIMIT_FSIZE, &before);',
    "descriptors": 'limit(RLIMIT_NOFILE); R[2] += !close(open("/", 0)); setrlimit(RLIMIT_NOFILE, &before);',
    "memory": "limit(RLIMIT_AS); void *volatile p = malloc(99 << 20); R[2] += !!p; free(p);"
    "setrlimit(RLIMIT_AS, &before);",
    "pause": "int me = getpid(), ms = 0, other = 0; ONCE if (ms = 300, !(other = fork()))"
    "for (int i = 0;; i++) i < 50 ? kill(me, SIGSTOP), usleep(2000), kill(me, SIGCONT), usleep(2000)"
    ": _exit(0);"
    "int fd = epoll_create(1); R[2] += !epoll_wait(fd, &(struct epoll_event){0}, 1, ms); close(fd);",
}


@pytest.fixture
def filler(tmp_path):
    command = ["cc", "-w", "-static", "-nostdlib", "-xc", "-", "-o", tmp_path / "filler"]
    subprocess.run(command, input=FILLER, text=True, check=True)
    return tmp_path / "filler"


def rows_with_trouble(lab, name, disk=None):
    """Also whether the trouble came. `disk` is freed once the run waits for that."""
    trigger = lab.write(f"trigger-{name}", "")
    if not lab.up_once:
        lab.up()
    run = lab.submit(lab.scenario("run", {"a": (name, "parameters = { gain = 2 }")}, step=1, stop=9))
    if disk:
        assert lab.wait(run, lambda status: "disk is full" in str(status))["state"] not in ENDED
        (disk / "filler").unlink()
    return lab.columns(run)["a.y"], not trigger.exists()


def assert_outvoted(lab, names):
    triggers = [lab.write(f"trigger-{name}", "") for name in names]
    found = lab.run({name: (name, "parameters = { gain = 2 }") for name in names}, step=1, stop=9)
    assert {name: found[f"{name}.y"] for name in names} == {name: list(range(10)) for name in names}
    assert not any(each.exists() for each in triggers)


def build(lab, filler, name, step, disk):
    def filled_in(code):
        code = code.replace("TRIGGER", str(lab.folder / f"trigger-{name}")).replace("FILLER", str(filler))
        return code.replace("DISK", str(disk))

    lab.fmu(
        name,
        [Y, GAIN],
        top=filled_in(TOP),
        step=filled_in(f"if (R[3] > 1) {{ {step} }}"),
    )


@pytest.mark.own_mounts
@pytest.mark.parametrize("name", FILLS)
def test_a_shared_disk_that_fills_within_one_step_changes_no_row(lab, filler, name):
    (disk := lab.folder / "disk").mkdir()
    build(lab, filler, name, FILLS[name], small_disk(disk))
    lab.up(more="defaults.seats = 1")  # so one copy at a time uses that disk
    assert rows_with_trouble(lab, name, disk) == (list(range(10)), True)


@pytest.mark.own_mounts
def test_nor_does_a_disk_that_is_full_for_a_program_without_libc(lab, filler):
    step = 'fill(); R[2] += !!access("filler", F_OK);'
    build(lab, filler, "m", step, ".")
    lab.up()
    lab.fleet("kill", "s-1")
    small_disk(lab.dir / "nodes/s-1/data")
    lab.fleet("start", "s-1", "--wait")
    assert rows_with_trouble(lab, "m") == (list(range(10)), True)


def program(lab, code, flags=()):
    path = lab.folder / "program"
    if subprocess.run(["cc", "-w", *flags, "-xc", "-", "-o", path], input=code, text=True).returncode:
        assert flags
        pytest.skip(f"this compiler lacks {flags[0]}")
    if flags and subprocess.run(str(path), shell=True).returncode:
        pytest.skip(f"this machine runs no program built with {flags[0]}")
    return path


@pytest.mark.own_mounts
def test_nor_does_one_that_a_program_meets_in_a_mapping(lab, filler):  # bug 2456
    (disk := lab.folder / "disk").mkdir()
    code = f"""int main() {{ int fd = open("{disk}/x", 0102, 0600); ftruncate(fd, 1);
        char *mmap(); *mmap(0L, 1L, 3, 1, fd, 0L) = '1'; }}"""
    writer = program(lab, code)
    build(lab, filler, "m", f'fill(), system("{writer}"); R[2] += stored();', small_disk(disk))
    lab.up(more="defaults.seats = 1")
    assert rows_with_trouble(lab, "m", disk) == (list(range(10)), True)


@pytest.mark.own_mounts
def test_nor_does_one_that_ends_the_model_by_sigbus(lab, filler):  # bug 4022
    (disk := lab.folder / "disk").mkdir()
    step = """int fd = open("DISK/filler", O_RDWR | O_CREAT, 0600); char *mmap();
        ONCE ftruncate(fd, 65 << 20), memset(mmap(0L, 65L << 20, 3, 1, fd, 0L), 1, 65 << 20);
        R[2] += !close(fd);"""
    build(lab, filler, "m", step, small_disk(disk))
    assert rows_with_trouble(lab, "m", disk) == (list(range(10)), True)


@pytest.mark.own_mounts
@windows.needs_wine
def test_nor_does_a_windows_model_learn_of_it(lab):
    (disk := lab.folder / "disk").mkdir()
    step = f"""FILE *f = fopen("Z:{small_disk(disk)}/filler", "ab");
        if (t == 5 && !remove("Z:{lab.folder}/trigger-m")) fwrite(calloc(65, 1 << 20), 65, 1 << 20, f);
        fclose(f), f = fopen("Z:{disk}/x", "wb");
        fputs("1", f); R[2] += !fclose(f); remove("Z:{disk}/x");"""
    windows.fmu(lab, "m", [Y, GAIN], step=f"if (R[3] > 1) {{ {step} }}")
    lab.shares_folder = True
    lab.up(more="wine = true\ndefaults.seats = 1")
    assert rows_with_trouble(lab, "m", disk) == (list(range(10)), True)


@pytest.mark.parametrize("policy", ["", "defaults.seats = 9"], ids=["copies in turn", "copies together"])
def test_trouble_that_nothing_sees_is_outvoted(lab, filler, policy):
    waits = f'int status = 0; ONCE status = system("{program(lab, WAITS)}"); R[2] += !status;'
    for name, step in (steps := UNSEEN | {"paused_program": waits}).items():
        build(lab, filler, name, step, ".")
    lab.up(hosts=2 if policy else 1, more=policy)
    assert_outvoted(lab, steps)


@pytest.mark.own_mounts
def test_the_reference_names_a_disk_that_was_full_for_a_program(lab, filler):
    (disk := lab.folder / "disk").mkdir()
    build(lab, filler, "m", FILLS["program"], small_disk(disk))
    lab.write("trigger-m", "")
    scenario = lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}, step=1, stop=9)
    done = lab.convoy("reference", scenario, "-o", "out.csv", "--once", "--shared-path", lab.folder)
    assert done.returncode and "this machine failed a call of a model: No space" in done.stderr


# An unrelated child ends once the program sleeps in its call. The last bytes come only after that.
RECEIVES = """#include <sys/socket.h>
int main() {
    int s[2], ended[2]; char bytes[8], sleeps[99], self[16] = {0};
    socketpair(AF_UNIX, SOCK_STREAM, 0, s), pipe(ended), write(s[1], bytes, 4L);
    readlink("/proc/self", self, 15L);
    sprintf(sleeps, "until grep -q ') S' /proc/%d/stat; do :; done", atoi(self));
    if (!fork()) system(sleeps), _exit(0);
    close(ended[1]);
    if (!fork()) read(ended[0], bytes, 1L), usleep(50000), write(s[1], bytes, 4L), _exit(0);
    return recv(s[0], bytes, 8, MSG_WAITALL) != 8;
}"""
# Ignored signals keep coming until the wait has timed out.
TIMES_OUT = """#include <signal.h>
#include <sys/socket.h>
int main() {
    int s[2], me = getpid(), other;
    socketpair(AF_UNIX, SOCK_STREAM, 0, s), setsockopt(s[0], SOL_SOCKET, SO_RCVTIMEO, (long[]){0, 99999}, 16);
    if (!(other = fork()))
        for (int i = 0;; i++) i < 9999 ? kill(me, SIGURG), usleep(999) : _exit(write(s[1], "", 1L));
    return (recv(s[0], &me, 1, 0) != -1) | kill(other, SIGKILL);
}"""
UNDISTURBED = {
    "a whole receive": (RECEIVES, []),  # bug 2800
    "a timeout": (TIMES_OUT, []),  # bug 2801
    "a leak checker": ("int main() {}", ["-fsanitize=address"]),
    "a check for debuggers": ("int main() { return ptrace(0, 0, 0L, 0L); }", []),
    "another": ('int main() { return !!system("grep -q TracerPid:.0 /proc/self/status"); }', []),
    "a mapping past its file": (  # bug 2807
        """int main() { void _exit(); signal(7, _exit); char *mmap(); int status;
            if (!fork()) return *mmap(0L, 1L, 1, 1, memfd_create("empty", 0), 0L);
            return wait(&status), status != 7 << 8; }""",
        [],
    ),
}


@pytest.mark.parametrize(("code", "flags"), UNDISTURBED.values(), ids=list(UNDISTURBED))
def test_a_program_does_as_it_would_elsewhere(lab, filler, code, flags):
    build(lab, filler, "m", f'R[2] += !system("{program(lab, code, flags)}");', ".")
    assert rows_with_trouble(lab, "m")[0] == list(range(10))


# Pauses keep coming until the wait has ended.
WAITS = """#include <signal.h>
#include <unistd.h>
int main() {
    int me = getpid(), other; char event[16];
    if (!(other = fork())) {
        while (access("done", 0)) kill(me, SIGSTOP), usleep(2000), kill(me, SIGCONT), usleep(2000);
        _exit(0);
    }
    int result = epoll_wait(epoll_create(1), event, 1, 500);
    return close(creat("done", 0600)), waitpid(other, 0L, 0), unlink("done"), result;
}"""


@pytest.mark.parametrize("name", ["SIGALRM", "SIGCONT"])  # bug 2808
def test_a_handler_that_runs_still_interrupts_a_wait(lab, filler, name):
    step = f"""void *before = signal({name}, (void *)getpid);
        int me = getpid(), fd = epoll_create(1), other = fork();
        while (!other) access("done", 0) ? kill(me, {name}), usleep(999) : _exit(0);
        int was_interrupted = epoll_wait(fd, &(struct epoll_event){{0}}, 1, -1) < 0;
        close(creat("done", 0600)), waitpid(other, 0L, 0), unlink("done"), close(fd);
        R[2] += was_interrupted && signal({name}, before) == (void *)getpid;"""
    build(lab, filler, "m", step, ".")
    assert rows_with_trouble(lab, "m")[0] == list(range(10))


def test_a_pause_changes_no_row_of_a_model_that_has_a_handler(lab, filler):
    # The pauses last until the wait ends, so one of them meets it.
    step = """signal(SIGTERM, _exit); int me = getpid(), ms = 0, other = 0, fd = epoll_create(1);
        ONCE if (ms = 5000, !(other = fork())) {
            while (access("done", 0)) kill(me, SIGSTOP), usleep(2000), kill(me, SIGCONT), usleep(2000);
            _exit(0);
        }
        R[2] += !epoll_wait(fd, &(struct epoll_event){0}, 1, ms); close(fd);
        if (other) close(creat("done", 0600)), waitpid(other, 0L, 0);"""
    build(lab, filler, "m", step, ".")
    assert rows_with_trouble(lab, "m") == (list(range(10)), True)


TRANSFERS = """
static char big[1 << 20];
static struct iovec parts[] = {{big, 6}, {big + 6, 0}, {big + 6, sizeof big - 7}, {big + sizeof big - 1, 1}};
static int s[2], pauses;
/* The other end pauses this process once it sleeps in its call, and only then moves the rest. */
static void other_end(int sends) {
    int me = getpid(), state = open("/proc/thread-self/stat", 0); char text[99] = {0};
    if (sends) write(s[0], big, 4);
    if (fork()) return;
    close(s[1]);
    if (pauses) {
        if (!sends) poll(&(struct pollfd){s[0], POLLIN}, 1, -1);
        do pread(state, text, 98, 0); while (!strstr(text, ") S"));
        kill(me, SIGSTOP);
        do pread(state, text, 98, 0); while (!strstr(text, ") T"));
        kill(me, SIGCONT);
    }
    if (sends) write(s[0], big, sizeof big - 4); else while (read(s[0], big, sizeof big) > 0);
    _exit(0);
}
static int gave(long count, long due) { close(s[0]), close(s[1]), wait(0L); return count == due; }
static void *reader(void *fd) { char b[8]; return (void *)recv((long)fd, b, 8, MSG_WAITALL); }
#define PAIR socketpair(AF_UNIX, SOCK_STREAM, 0, s)
#define WHOLE(opens, sends, call) (opens, other_end(sends), gave(call, sizeof big))
#define TIMEOUT(...) PAIR, setsockopt(s[1], SOL_SOCKET, SO_RCVTIMEO, (long[]){__VA_ARGS__}, 16)
#define LOW_WATER PAIR, setsockopt(s[1], SOL_SOCKET, SO_RCVLOWAT, &(int){8}, 4)
#define RECEIVE recv(s[1], big, sizeof big, MSG_WAITALL)
#define PARTS &(struct msghdr){.msg_iov = parts, 4}
"""


def all_hold(lab, cases):
    step = "".join(f"if (R[3] > 1 && t == {i}) R[2] = ({case});" for i, case in enumerate(cases))
    lab.fmu("m", [Y, GAIN], top=TOP + TRANSFERS, step=step)
    rows = lab.run({"a": ("m", "parameters = { gain = 2 }")}, step=1, stop=len(cases))
    assert rows["a.y"] == [0] + [1] * len(cases)


CUT = {
    "recv": "WHOLE(PAIR, 1, RECEIVE)",
    "timeout": "WHOLE((TIMEOUT(999, 0)), 1, RECEIVE)",
    "recvmsg": "WHOLE(PAIR, 1, recvmsg(s[1], PARTS, MSG_WAITALL))",
    "low_water": "(LOW_WATER, other_end(1), gave(read(s[1], big, 8), 8))",  # bug 3364
    "send": "WHOLE(PAIR, 0, send(s[1], big, sizeof big, 0))",
    "sendmsg": "WHOLE(PAIR, 0, sendmsg(s[1], PARTS, 0))",
    "write": "WHOLE(pipe(s), 0, write(s[1], big, sizeof big))",
    "writev": "WHOLE(pipe(s), 0, writev(s[1], parts, 4))",
}


def test_a_transfer_that_a_pause_cuts_short_changes_no_row(lab):  # bug 2809
    for name, case in CUT.items():
        step = f'if (R[3] > 1) pauses = t == 5 && !unlink("{lab.folder}/trigger-{name}"), R[2] += {case};'
        lab.fmu(name, [Y, GAIN], top=TOP + TRANSFERS, step=step)
    assert_outvoted(lab, CUT)


def test_pauses_in_every_copy_stall_no_model_that_lost_nothing_by_them(lab):
    def loops(opens, sends, call):
        return f"""{{ long n = 0, calls = 0; pauses = 1, {opens}, other_end({sends});
            while (n < sizeof big) n += {call}, calls++;
            gave(calls, 2); }}"""

    def then_paused(case):
        return f"""{{ int holds = ({case}), me = getpid(), state = open("/proc/thread-self/stat", 0);
            char text[99] = {{0}};
            if (!fork()) {{
                do pread(state, text, 98, 0); while (!strstr(text, ") T"));
                _exit(kill(me, SIGCONT));
            }}
            raise(SIGSTOP), wait(0L), close(state), holds; }}"""

    cases = [
        loops("PAIR", 1, "recv(s[1], big + n, sizeof big - n, MSG_WAITALL)"),
        loops("pipe(s)", 0, "write(s[1], big + n, sizeof big - n)"),
        loops("PAIR", 0, "writev(s[1], (struct iovec[]){{big, 0}, {big + n, sizeof big - n}}, 2)"),
        loops("pipe(s)", 0, "write(s[1], memmove(big, big + n, sizeof big - n), sizeof big - n)"),  # bug 3361
        then_paused("TIMEOUT(0, 50000), write(s[0], big, 4), gave(RECEIVE, 4)"),
        then_paused(
            """{ signal(SIGPIPE, SIG_IGN); FILE *head = popen("head -c 1 > /dev/null", "w");
            write(fileno(head), big, sizeof big) < sizeof big && !pclose(head); }"""
        ),
        then_paused("PAIR, write(s[0], big, 4), shutdown(s[0], SHUT_WR), gave(RECEIVE, 4)"),
        then_paused("PAIR, write(s[0], big, 4), gave(recv(s[1], big, 8, 0), 4)"),
        then_paused("socketpair(AF_UNIX, SOCK_DGRAM, 0, s), write(s[0], big, 4), gave(RECEIVE, 4)"),
        then_paused("pipe2(s, O_NONBLOCK), gave(write(s[1], big, sizeof big) < sizeof big, 1)"),
    ]
    all_hold(lab, cases)


def test_a_run_ends_though_pauses_cut_a_transfer_of_every_copy(lab):  # bug 3490
    """It receives the rest at another address."""
    step = """if (R[3] > 1) {
        long n = 0; pauses = 1, PAIR, other_end(1);
        while (n < sizeof big) n += recv(s[1], big, sizeof big - n, MSG_WAITALL);
        R[2] += gave(n, sizeof big); }"""
    lab.fmu("m", [Y, GAIN], top=TOP + TRANSFERS, step=step)
    assert lab.run({"a": ("m", "parameters = { gain = 2 }")}, step=1, stop=3)["a.y"] == [0, 1, 2, 3]


def test_a_short_receive_takes_nothing_from_the_next_socket_of_its_number(lab):  # bug 3060
    case = """{
        int n[2]; pthread_t thread; PAIR, write(s[1], big, 4);
        pthread_create(&thread, 0, reader, (void *)(long)s[0]);
        do usleep(9999); while (recv(s[0], big, 1, MSG_PEEK | MSG_DONTWAIT) > 0);
        socketpair(AF_UNIX, SOCK_STREAM, 0, n), write(n[1], big, 8), dup2(n[0], s[0]);
        shutdown(s[1], SHUT_WR), pthread_join(thread, 0), close(n[0]), close(n[1]);
        gave(read(s[0], big, 8), 8); }"""
    all_hold(lab, [case])


def test_a_transfer_that_is_short_on_any_host_stays_short(lab):
    cases = [
        "PAIR, write(s[0], big, 4), shutdown(s[0], SHUT_WR), gave(RECEIVE, 4)",
        "TIMEOUT(0, 50000), write(s[0], big, 4), gave(RECEIVE, 4)",
        "pipe2(s, O_NONBLOCK), gave(write(s[1], big, sizeof big) < sizeof big, 1)",
    ]
    all_hold(lab, cases)


OWN_LIMIT = """struct rlimit usual; getrlimit(RLIMIT_%s, &usual), signal(SIGXFSZ, SIG_IGN);
    setrlimit(RLIMIT_%s, &(struct rlimit){1, usual.rlim_max}); R[2] += %s; setrlimit(RLIMIT_%s, &usual);"""
SOUND = {
    "environment": """R[2] += !system("env -i /usr/bin/env > seen && test ! -s seen");""",
    "programs_limit": """system("trap '' XFSZ; ulimit -f 1; seq 1000 > log 2> /dev/null"); R[2]++;""",
    "huge_pages": "shmctl(shmget(IPC_PRIVATE, 2 << 20, SHM_HUGETLB | 0600), IPC_RMID, 0); R[2]++;",
    "signals_code": """sigset_t set; siginfo_t facts; sigemptyset(&set), sigaddset(&set, SIGUSR2);
        pthread_sigmask(SIG_BLOCK, &set, 0), raise(SIGUSR2), sigwaitinfo(&set, &facts);
        R[2] += facts.si_code == SI_USER;""",  # bug 4023
} | {
    kind: OWN_LIMIT % (kind, kind, is_refused, kind)
    for kind, is_refused in {  # bug 4024
        "AS": "({ void *volatile p = malloc(99 << 20); !p; })",
        "DATA": "({ void *volatile p = malloc(99 << 20); !p; })",
        "NOFILE": 'open("/", 0) < 0',
        "FSIZE": '({ int fd = creat("x", 0600); write(fd, "12", 2) == 1 && write(fd, "2", 1) < 0; })',
    }.items()
}


def test_the_watch_changes_nothing_on_a_sound_host(lab):  # bugs 2450, 2452
    for name, step in SOUND.items():
        lab.fmu(name, [Y], top=TOP + "#include <sys/shm.h>", step=step)
    found = lab.run({name: name for name in SOUND}, step=1, stop=3)
    assert {name: found[f"{name}.y"] for name in SOUND} == {name: [0, 1, 2, 3] for name in SOUND}


@pytest.mark.parametrize("images", ["true", "false"])
def test_a_run_waits_for_a_higher_limit_on_open_files_and_says_so(lab, images):  # bugs 2452, 2806
    lab.fmu("m", [Y, GAIN], step='if (R[3] > 1) R[2] += open("/dev/null", 0) >= 0;')
    lab.prefix = ["prlimit", "--nofile=1024"]
    lab.up(more=f"defaults.images = {images}")
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}, step=1, stop=1100))
    status = lab.wait(run, lambda now: now["state"] == "stalled" and "limit on open files" in str(now))
    assert status["state"] == "stalled"
    lab.prefix = []
    lab.fleet("kill", "s-1")
    lab.fleet("start", "s-1", "--wait")
    assert lab.columns(run)["a.y"] == list(range(1101))


def test_a_machine_that_forbids_writable_code_refuses_models_and_says_why(lab):  # bug 2451
    hardens = """import ctypes, os, sys
assert not ctypes.CDLL(None).prctl(65, *map(ctypes.c_long, (1, 0, 0, 0)))  # PR_SET_MDWE
os.execvp(sys.argv[1], sys.argv[1:])"""
    if subprocess.run([sys.executable, "-c", hardens, "true"]).returncode:
        pytest.skip("this kernel cannot forbid writable code")
    lab.fmu("m", [Y])
    lab.scenario("run", {"a": "m"})
    lab.prefix = [sys.executable, "-c", hardens]
    done = lab.convoy("reference", "run.toml", "--models", "models", "-o", "out.csv")
    assert done.returncode and "MemoryDenyWriteExecute" in done.stderr
