"""A group is pure only while nothing but its inputs has reached it. No model is given a false answer."""

import os

import pytest
from msgspec.structs import replace
from support.fmi import pack, take

from convoy.errors import Refused
from convoy.fmi.probe.qualify import probe
from convoy.fmi.runner import image, owner, ready
from convoy.fmi.runner.guard import Uncontained

TOP = "#include <sys/random.h>\nstruct stat s; struct timeval at; int fd, table; void *big;"
TABLE = {"resources/table": b"7"}


@pytest.fixture(autouse=True, scope="module")
def _where_runners_can_be_watched(tmp_path_factory):
    runner = ready.start(tmp_path_factory.mktemp("runner"), is_watched=True)
    runner.close()
    if runner.purity.problem:
        pytest.skip(f"no runner is pure here: {runner.purity.problem}")


@pytest.fixture
def watched(model, contained):
    return lambda step, top="", start="": contained(
        replace(model(TOP + top, start, step, files=TABLE), is_pure=True)
    )


@pytest.mark.parametrize("restores", [False, True])
@pytest.mark.parametrize(
    "truth",
    [
        "getpid() > 1",
        "getrandom(&s, 8, 0) == 8",
        'read(open("/dev/urandom", 0), &s, 8) == 8',
        'open("/etc/passwd", 0) > 0',
        'creat("x", 0600) > 0',  # it has a time
        '!stat(".", &s)',
        'getdents64(fd = open(".", 0), &s, 99) > 0 && !close(fd)',  # in its file system's order
        "(lseek(1, 0, SEEK_END), 1)",
        "lseek(table, 0, SEEK_HOLE) == 1",
        "(big = malloc(300 << 20))",  # another host might refuse it
        "(sbrk(5L << 30), 1)",
        "(madvise(mmap(0, 8192, 3, 0x22, -1, 0), 4096, 14), 1)",  # bug 2400: no image holds these
        "!fcntl(1, F_SETFD, FD_CLOEXEC)",
        "(fsync(1), 1)",
        "syscall(218, &fd) > 1",  # set_tid_address
        "mmap(0, 1, PROT_READ | PROT_EXEC, 0x22, -1, 0) != MAP_FAILED",
        "!mprotect(mmap(0, 1, 3, 0x22, -1, 0), 1, PROT_EXEC)",
    ],
)
def test_the_class_falls_for_good_and_the_answer_is_true(watched, tmp_path, truth, restores):
    opening = 'table = open(resource("table"), 0);'
    group, image = watched(f"y = u && {truth};", start=opening), tmp_path / "image"
    if restores:
        group.save(image), group.restore(image)
    assert take(group, [0]) == [0] and group.purity_problem is None
    if restores and "getdents64" in truth:  # bug 1263: it gets no answer at all
        with pytest.raises(Uncontained):
            take(group, [1])
        return
    assert take(group, [1]) == [1] and group.purity_problem
    group.save(image), group.restore(image)
    assert group.purity_problem


@pytest.mark.parametrize("stream", ["stdout", "stderr"])
def test_it_falls_when_the_disk_has_no_room_for_what_it_prints(watched, stream):  # bug 1642
    with open("/dev/full", "wb") as full, owner.Owner().owning(full.fileno()):
        group = watched(f'if (u) fputs("note", {stream}), fflush(0), y = errno == ENOSPC;')
        assert take(group, [0]) == [0] and group.purity_problem is None
        assert take(group, [1]) == [1] and group.purity_problem


@pytest.mark.parametrize("harm", [os.unlink, lambda path: path.write_bytes(b"8")])
def test_it_falls_when_another_program_has_harmed_a_file_that_it_opens(watched, tmp_path, harm):  # bug 1641
    group = watched('char c = 0; read(fd = open(resource("table"), 0), &c, 1), close(fd), y = c == 55;')
    assert take(group, [0]) == [1] and group.purity_problem is None
    harm(*tmp_path.glob("runner-*/**/table"))
    assert take(group, [0]) == [0] and group.purity_problem


CPUID = '__asm__ volatile("cpuid" ::: "eax", "ebx", "ecx", "edx");'


@pytest.mark.parametrize("start", ["", "signal(SIGSEGV, _exit);"])
def test_cpuid_costs_only_the_class(watched, start):
    group = watched(f"if (u) {{ {CPUID} }} y = signal(SIGSEGV, _exit) == _exit;", start=start)
    assert take(group, [0]) == [bool(start)] and group.purity_problem is None
    assert take(group, [1, 1]) == [1, 1] and "cpuid" in group.purity_problem


def test_after_a_restore_it_is_not_carried_out(watched, tmp_path):
    group = watched(CPUID, start="signal(SIGSEGV, _exit);")
    group.save(tmp_path / "image"), group.restore(tmp_path / "image")
    with pytest.raises(Uncontained):
        take(group, [1])


@pytest.mark.parametrize(
    "deed",
    [
        'dlopen("libresolv.so.2", RTLD_NOW);',  # it could ask for a variable that the runner lacks
        "pthread_getaffinity_np(pthread_self(), sizeof s, (void *)&s);",
    ],
)
def test_nor_is_what_has_no_true_answer_there_even_once_the_class_has_fallen(watched, deed):
    with pytest.raises(Uncontained):
        take(watched(f"getpid(); {deed}"), [1])


@pytest.mark.parametrize(
    ("variable", "value", "is_alike"),
    [("INVOCATION_ID", "7" * 99, True), ("LC_ALL", "POSIX", False), ("MALLOC_PERTURB_", "7", False)],
)
def test_memory_at_step_0_differs_just_where_hosts_could_be_told_apart(
    model, contained, monkeypatch, variable, value, is_alike
):
    built, cores = replace(model(start='printf("%p", malloc(9));'), is_pure=True), os.sched_getaffinity(0)
    monkeypatch.setattr(ready, "_newest", {})
    try:
        os.sched_setaffinity(0, {min(cores)})
        first = contained(built)
        monkeypatch.setenv(variable, value)
        os.sched_setaffinity(0, {max(cores)})
        second = contained(built)
    finally:
        os.sched_setaffinity(0, cores)
    assert first.purity_problem is second.purity_problem is None
    assert (first.memory_sum() == second.memory_sum()) == is_alike


def test_so_it_does_on_another_cpu_where_an_image_is_pure_no_more(watched, tmp_path, monkeypatch):
    (group := watched("")).save(tmp_path / "image")
    before = group.memory_sum()
    monkeypatch.setattr("convoy.fmi.runner.continuity.this_cpu", int)
    assert group.memory_sum() != before
    group.restore(tmp_path / "image")
    assert group.purity_problem


def test_a_pure_image_that_does_not_bring_back_the_same_memory_is_refused(watched, tmp_path, monkeypatch):
    def lose_a_page(plan, regions, path, plan_memory=image.plan_memory):  # bug 884
        next(each for each in regions if each.start == 1 << 30).pages.clear()
        plan_memory(plan, regions, path)

    group = watched("", start="*(char *)mmap((void *)(1L << 30), 1, 3, 0x32, -1, 0) = 7;")
    group.save(tmp_path / "image"), group.restore(tmp_path / "image")
    assert not group.purity_problem
    monkeypatch.setattr(image, "plan_memory", lose_a_page)
    with pytest.raises(Refused, match="restored memory"):
        group.restore(tmp_path / "image")


def test_it_falls_on_a_host_that_cannot_trap_cpuid(watched, tmp_path, monkeypatch):
    (group := watched("")).save(tmp_path / "image")
    monkeypatch.setattr("convoy.fmi.runner.continuity.can_trap_cpuid", bool)
    group.restore(tmp_path / "image")
    assert group.purity_problem


def test_a_stretch_ends_in_the_same_memory_whatever_else_its_copy_did(watched, tmp_path):
    start = 'FILE *f = fopen(resource("table"), "r"); y = fgetc(f); fclose(f);'
    group = watched("free(p), p = malloc(99), *p = u, y += sin(t) + rand();", "double *p;", start)
    take(group, [1] * 50), group.save(tmp_path / "image")
    assert group.scout(pack([2] * 20), 20, 60).count == 20
    take(group, [1] * 7), group.save(tmp_path / "other")
    rows, memory_sum = take(group, [1] * 3), group.memory_sum()
    assert group.purity_problem is None
    for last_input in 1, 2:
        group.restore(tmp_path / "image")
        assert take(group, [1] * 9 + [last_input])[7:] == rows
        assert (group.memory_sum() == memory_sum, group.purity_problem) == (last_input == 1, None)


@pytest.mark.parametrize(
    ("step", "problem"),
    [
        ('printf("%g", y += u);', None),
        ('time(0); __asm__ volatile("rdtsc" ::: "eax", "edx");', None),
        ("getpid();", "it calls getpid"),
        ('if (t > 1e9) y = !getenv("A");', "it uses getenv"),
        ("signal(SIGINT, _exit);", "it uses signal"),  # bug 1640
        ("sigaction(SIGCONT, &(struct sigaction){_exit}, 0);", "it uses sigaction"),
        ('y = write(2, "a", 1);', "it uses write"),
        *(
            (f'if (t > 1e9) __asm__("{code}");', "its code may ask the CPU for random numbers")
            for code in ("rdrand %eax", "xbegin 1f; 1:", "mov $0x7b, %eax; lsl %eax, %eax")
        ),
        (f"if (!t) {CPUID}", "it uses cpuid, or crashes"),
    ],
)
def test_a_probe_says_why_a_contained_model_is_not_pure(model, step, problem):
    found = probe(model(step=step))
    assert found.purity_problem == problem
    assert found.images_problem is None


IS_TRAPPED = """long result; /* by ARCH_GET_CPUID, with the mark that passes the guard */
    register long mark __asm__("r9") = 0x5c0a0000;
    __asm__ volatile("syscall" : "=a"(result) : "a"(158), "D"(0x1011), "r"(mark) : "rcx", "r11");
    y = !result;"""


@pytest.mark.parametrize("dormant", ["", CPUID, "sysconf(_SC_LEVEL1_DCACHE_SIZE);"])
def test_only_a_model_that_may_use_cpuid_pays_for_its_trap(watched, tmp_path, dormant):
    group = watched(f"if (u) {{ {dormant} }} {IS_TRAPPED}")
    assert take(group, [0]) == [bool(dormant)]
    group.save(tmp_path / "image"), group.restore(tmp_path / "image")
    assert take(group, [0]) == [bool(dormant)] and group.purity_problem is None
