"""Neither a pause nor a shortage of the host's reaches a contained model as an answer."""

import errno
import os
import resource
import subprocess
import sys
from contextlib import contextmanager

import pytest
from support.disks import filled, small_disk
from support.fmi import take

from convoy.fmi.runner import guard, owner
from convoy.fmi.runner.channel import Died
from convoy.fmi.sandbox import trouble

FILES = {f"resources/{name}": "1" for name in "abc"}
COUNTS = """
    DIR *d = opendir(resources); y = 0;
    for (struct dirent *e; d && (e = readdir(d));) y += e->d_name[0] != '.';
    closedir(d);
"""
SWAPS = """
    struct sigaction action = {.sa_handler = (void *)_exit}; sigaction(SIGSEGV, &action, &action);
    y = 1 + (action.sa_handler == SIG_DFL) + (signal(SIGSEGV, SIG_DFL) == (void *)_exit);
"""
PAUSES = """
import os, signal, sys, time
for each in [signal.SIGSTOP, signal.SIGCONT] * 1000:
    os.kill(int(sys.argv[1]), each)
    time.sleep(0.0002)
"""
WITHOUT_LIBC = """long raw(long n, long a, long b, long c) {
    asm volatile("syscall" : "+a"(n) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory"); return n; }"""


@contextmanager
def ended_by(error):
    with pytest.raises(Died) as died:
        yield
    assert trouble.error_of(died.value.exit_code) == error


def restore(group, image):
    group.save(image)
    group.restore(image)


@pytest.mark.parametrize("handles_it", [False, True])
@pytest.mark.parametrize("step", [COUNTS, SWAPS], ids=["listing", "handlers"])
def test_pauses_change_no_answer(model, contained, tmp_path, step, handles_it):  # bug 2010
    start = "sigaction(SIGCONT, &(struct sigaction){.sa_handler = nothing}, 0);" * handles_it
    group = contained(model("void nothing(int signal) {}", start, step, files=FILES))
    if step == SWAPS:  # the guard then keeps the handler
        restore(group, tmp_path / "image")
    answers = set()
    with subprocess.Popen([sys.executable, "-c", PAUSES, str(group.pid)]) as pauses:
        while pauses.poll() is None or not answers:
            answers.update(take(group, [0] * 20))
    assert answers == {3}


@pytest.mark.parametrize("step", [COUNTS, SWAPS], ids=["listing", "handlers"])
def test_every_call_can_be_judged_twice(model, contained, tmp_path, monkeypatch, step):  # bug 2010
    judge = guard.Guard._judge
    monkeypatch.setattr(guard.Guard, "_judge", lambda *call: (judge(*call), judge(*call))[1])
    group = contained(model(step=step, files=FILES))
    if step == SWAPS:
        restore(group, tmp_path / "image")
    assert take(group, [0, 0]) == [3, 3]


def test_a_listing_of_many_calls_has_each_name_once(model, contained):
    files = {f"resources/{number:0200}": "" for number in range(400)}
    assert take(contained(model(step=COUNTS, files=files)), [0]) == [400]


@pytest.mark.parametrize("deed", ['raw(85, "x", 0600, 0);', 'raw(217, open(".", 0), malloc(999), 999);'])
def test_a_model_that_writes_or_lists_without_libc_is_open(model, contained, deed):
    with pytest.raises(guard.Uncontained, match="without libc"):
        take(contained(model(WITHOUT_LIBC, step=deed)), [0])


@pytest.mark.own_mounts
def test_a_full_disk_ends_the_instance(model, contained, tmp_path):  # bug 2011
    deeds = [
        'FILE *f = fopen("new", "w"); fputs("1", f); fclose(f);',
        "write(fd, text, 5000);",  # a part of each of these fits
        "pwrite(fd, text, 5000, 1);",
        "writev(fd, &(struct iovec){text, 5000}, 1);",
        'write(open("old", O_WRONLY | O_APPEND | O_NOATIME), text, 5000);',  # the log's flags: bug 2456
        "syscall(1, fd, text, 5000);",
        'sendfile(fd, open(resource("a"), 0), 0L, 5000L);',
        'char name[9]; for (int i = 0; sprintf(name, "%d", i), !mkdir(name, 0700);) i++;',
    ]
    disk, start = small_disk(tmp_path), 'write(fd = creat("old", 0600), text, 1);'
    step = "y++;" + "".join(f"if (u == {at}) {{ {deed} }}" for at, deed in enumerate(deeds, 1))
    built = model("int fd; char text[5000];", start, step, files={"resources/a": "x" * 5000})
    groups = [contained(built) for _ in deeds]
    with filled(disk):
        for at, group in enumerate(groups, 1):
            assert take(group, [0]) == [1]
            with ended_by(errno.ENOSPC):
                take(group, [at])


@pytest.mark.own_mounts
def test_a_model_that_only_prints_never_learns_of_it(model, contained, tmp_path):
    log = os.open(small_disk(tmp_path) / "log", trouble.LOG_FLAGS | os.O_CREAT)
    with owner.Owner().owning(log):
        group = contained(model(step='y = fprintf(stderr, "step");'))
        with filled(tmp_path):
            assert take(group, [0]) == [4]
    assert not os.fstat(log).st_size


@pytest.mark.parametrize(
    ("limit", "error", "deed"),
    [
        (resource.RLIMIT_NOFILE, errno.EMFILE, 'fopen(resource("a"), "r")'),
        (resource.RLIMIT_NOFILE, errno.EMFILE, "opendir(resources)"),
        (resource.RLIMIT_AS, errno.ENOMEM, "malloc(50 << 20)"),
        (resource.RLIMIT_AS, errno.ENOMEM, "(block = realloc(block, (1 + 50 * u) * (1 << 20)))"),
        (resource.RLIMIT_FSIZE, errno.EFBIG, '!ftruncate(creat("x", 0600), 10)'),
    ],
)
def test_so_does_any_other_shortage(model, contained, limit, error, deed):  # bug 2011
    group = contained(model("void *block;", "signal(SIGXFSZ, SIG_IGN);", f"y = !!{deed};", files=FILES))
    assert take(group, [0]) == [1]
    resource.prlimit(group.pid, limit, (1, 1))
    with ended_by(error):
        take(group, [1])


@pytest.mark.parametrize(
    "truth",
    [
        "!malloc(1L << 46) && errno == ENOMEM",
        "mremap(mmap(0, 8192, 3, 0x22, -1, 0), 4096, 8192, 0) == MAP_FAILED && errno == ENOMEM",
        '!fopen("missing", "r") && errno == ENOENT',
        'write(77, "", 1) < 0 && errno == EBADF',
    ],
)
def test_an_error_that_a_sound_host_gives_too_is_an_answer(model, contained, truth):
    assert take(contained(model(step=f"y = {truth};")), [0]) == [1]


@pytest.mark.xfail(strict=True, raises=Died, reason="bug 2452: a model's leak counts as its host's trouble")
def test_so_is_the_end_of_the_descriptors_that_a_model_leaks(model, contained):
    group = contained(model(step='open(resource("a"), 0); y++;', files=FILES))
    resource.prlimit(group.pid, resource.RLIMIT_NOFILE, (64, 64))
    assert take(group, [0] * 100)[-1] == 100


def test_an_error_of_the_guards_own_is_neither_an_answer_nor_the_models_fault(model, contained, monkeypatch):
    group, real = contained(model(step='y = !access("/etc/passwd", R_OK);')), os.stat

    def failing(path, **more):
        if path == "/etc/passwd":
            raise OSError(errno.EIO, "a bad block")
        return real(path, **more)

    monkeypatch.setattr(os, "stat", failing)
    with pytest.raises(OSError, match="a bad block"):
        take(group, [0])


def test_a_restored_file_has_all_its_flags(model, contained, tmp_path):  # bug 2140
    start = 'fcntl(fd = open("x", O_CREAT | O_RDWR | O_NOFOLLOW, 0600), F_SETFL, O_NOATIME | O_APPEND);'
    group = contained(model("int fd;", start, "y = fcntl(fd, F_GETFL);"))
    before = take(group, [0])
    restore(group, tmp_path / "image")
    assert take(group, [0]) == before


def test_a_restored_model_that_looks_for_its_holes_replays(model, contained, tmp_path):  # bug 2140
    start = 'pwrite(fd = creat("x", 0600), "1", 1, 1 << 20);'
    group = contained(model("int fd;", start, "y = lseek(fd, 0, SEEK_DATA);"))
    restore(group, tmp_path / "image")
    with pytest.raises(guard.Uncontained, match="holes"):
        take(group, [0])


def test_so_does_one_whose_host_changed_a_file_before_the_image(model, contained, tmp_path):  # bug 2140
    (table := tmp_path / "table").write_text("1")
    group = contained(model(step=f'y = fgetc(fopen("{table}", "r"));'))
    group._home._is_hidden = lambda path: False  # the test's folder may lie in /tmp
    group._home._brief(group._home.runner)
    assert take(group, [0]) == [ord("1")]
    table.write_text("22")
    restore(group, tmp_path / "image")
    with pytest.raises(guard.Uncontained, match="not as it was"):
        take(group, [0])


def test_statx_works_through_libc_and_makes_a_model_open_otherwise(model, contained):  # bug 2640
    step = """long facts[32] = {0}; char *file = resource("a");
        if (u == 2) raw(332, 0, 0, 0);
        u ? syscall(332, -100, file, 0, 512, facts) : statx(-100, file, 0, 512, facts);
        y = facts[5];"""
    group = contained(model(WITHOUT_LIBC, step=step, files={"resources/a": "123"}))
    assert take(group, [0, 1]) == [3, 3]
    with pytest.raises(guard.Uncontained, match="statx"):
        take(group, [2])


def test_statx_needs_no_path_for_an_open_file(model, contained):  # bug 2803
    step = """long facts[32] = {0};
        y = statx(open(resource("a"), 0), 0L, u ? 0x1000 : 0, 512, facts) ? -errno : facts[5];"""
    assert take(contained(model(step=step, files={"resources/a": "123"})), [0, 1]) == [-errno.EFAULT, 3]
