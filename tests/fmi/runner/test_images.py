"""Images and scouts give the rows of an undisturbed instance, wherever a model keeps its state."""

import os
import random
import signal

import pytest
from support.fmi import floats, lag, pack, take, unit

from convoy.errors import Refused
from convoy.fmi.run.state import Unsaved
from convoy.fmi.runner import image
from convoy.fmi.runner.channel import Died
from convoy.scenario.model.plan import Feed

PLUGINS = {f"lib{n}.so": f"static double x; double f(double u) {{ return x += {n} * u; }}" for n in (2, 3)}
PLUGIN = (
    '((double (*)(double))dlsym(dlopen(resource("../binaries/x86_64-linux/lib%d.so"), RTLD_NOW), "f"))(u)'
)

IN_MEMORY = {
    "a heap that grows": (
        "double *p;",
        "",
        "double *q = malloc(20000); *q = u + (p ? *p : 0); y = *(p = q);",
    ),
    "a mapping": ("double *p; int n;", "p = calloc(1 << 20, 8);", "y += p[n++ % 9 << 16] += u;"),
    "thread-local data": ("__thread double x;", "", "y = x += u;"),
    "generators": ("", "srand(3), srand48(4);", "y = u + rand() + drand48();"),
    "rounding": ("", "fesetround(FE_UPWARD);", "y += (long double)u / 3 + u / 7;"),
    "errno": ("", "", "y = errno; errno = 100 * u;"),
    "its pid": ("int pid;", "pid = getpid();", "y += u * (getpid() == pid);"),
    "an unset variable": (
        "void fill(double v) { volatile double a[300]; for (int i = 0; i < 300; i++) a[i] = v; }"
        "double look(void) { volatile unsigned a[4000], s = 0;"
        "for (int i = 0; i < 4000; i++) s += a[i]; return s; }",
        "",
        "y = look(); fill(u);",
    ),
    "a clock that it only checks": (
        "struct { char far[9000]; struct timeval at; char away[9000]; } c;",
        "",
        "y += u + gettimeofday(&c.at, 0) + (c.at.tv_sec > time(0) + 1);",
    ),
}
IN_FILES = {
    "a buffered log": ("FILE *f;", 'f = fopen("log", "w");', 'fprintf(f, "%300g", u); y = ftell(f);'),
    "a log that it reopens": (
        "",
        "",
        'FILE *f = fopen("log", "a"); fprintf(f, "%*d", (int)(900 * u), 1);'
        "y = ftell(f) + fileno(f); fclose(f);",
    ),
    "a file that it replaces": (
        "",
        'mkdir("d", 0700);',
        'double x = 0; FILE *f = fopen("d/x", "r"); if (f) fscanf(f, "%la", &x), fclose(f);'
        'f = fopen("./d//../new", "w"); fprintf(f, "%a", y = x + u); fclose(f); rename("new", "d/x");',
    ),
    "a deleted file": (
        "int fd;",
        'fd = open("x", O_RDWR | O_CREAT, 0600), unlink("x");',
        "write(fd, &u, 8), pread(fd, &y, 8, 8 * (int)(50 * t));",
    ),
    "a deleted file that is open twice": (  # bug 881
        "int in, out;",
        'out = creat("x", 0600), in = open("x", 0), unlink("x");',
        "write(out, &u, 8), read(in, &y, 8);",
    ),
    "its resources": (
        "int fd;",
        'fd = open(resource("table"), O_RDWR);',
        "char c; pread(fd, &c, 1, 3); y = c += 100 * u; pwrite(fd, &c, 1, 3); read(fd, &c, 1); y += c;",
    ),
    "a large table": (
        "",
        "",
        'char c, *p = resource("large"); int fd = open(p, 0);'
        "pread(fd, &c, 1, 2e5 * u), close(fd), free(p); y += c;",
    ),
    "whether a file is there": (
        "",
        "",
        'y = u < 0.5 ? unlink("x") : close(open("x", O_CREAT | O_EXCL, 0600));'
        'y += 2 * access("x", 0) + errno;'
        'y += u < 0.1 ? mkdir("d", 0700) : access("d/y", 0) + errno;',
    ),
    "a file's size and inode": (
        "int fd;",
        'char p[300]; sprintf(p, "%s/x", getenv("TMPDIR")); fd = creat(p, 0600);',
        "struct stat s; fstat(fd, &s); y = s.st_size + s.st_ino % 999983 + s.st_mode;ftruncate(fd, 1e5 * u);",
    ),
}
BEYOND_SCOUTS = {
    "a signal handler": (
        "char *page; void mend(int n) { mprotect(page, 4096, 3), y += u; }",
        "page = mmap(0, 4096, 0, 0x22, -1, 0), signal(SIGSEGV, mend);",
        "y += ++*page; mprotect(page, 4096, 0);",
    ),
    "blocked signals": (
        "sigset_t s, t_;",
        "sigaddset(&s, SIGUSR1), sigprocmask(SIG_BLOCK, &s, 0);",
        "sigprocmask(SIG_BLOCK, 0, &t_), y += u * sigismember(&t_, SIGUSR1);",
    ),
    "its working folder": (
        "char a[300], b[300];",
        'mkdir("d", 0700), chdir("d"), getcwd(a, 300);',
        'y += u * !strcmp(a, getcwd(b, 300)) + access(a, 0) + access("../d", 0);',
    ),
    "a deleted file's mode": (  # bug 881, as are the next two
        "int fd; struct stat s;",
        'fd = creat("x", 0400), unlink("x");',
        "fstat(fd, &s), y += s.st_mode;",
    ),
    "a file in its input's place": ("char c;", 'close(0), open("/etc/passwd", 0);', "read(0, &c, 1), y = c;"),
    "very many open files": (
        "int fds[920];",
        'for (int i = 0; i < 920; i++) fds[i] = creat("x", 0600);',
        "for (int i = 880; i < 920; i++) y += lseek(fds[i], 1, SEEK_CUR);",
    ),
    "a shared mapping of the host's": (
        "char *p;",
        'p = mmap(0, 200, PROT_READ, MAP_SHARED, open("/etc/passwd", 0), 0);',
        "y = *p++;",
    ),
    "libraries that it loads late": ("", "", f"y = {PLUGIN % 2} + (t > 0.5 ? {PLUGIN % 3} : 0);"),
    "a file of the host's": ("int fd;", 'fd = open("/etc/passwd", 0);', "char c; read(fd, &c, 1); y = c;"),
}
HABITS = IN_MEMORY | IN_FILES | BEYOND_SCOUTS
FILES = {"resources/table": bytes(range(256)) * 9, "resources/large": random.Random(1).randbytes(200_001)}


def inputs_of(seed, count=120):
    rng = random.Random(seed)
    return [rng.random() for _ in range(count)]


@pytest.mark.parametrize("habit", HABITS)
def test_a_chain_of_images_gives_the_rows_of_an_undisturbed_instance(model, contained, tmp_path, habit):
    built = model(*HABITS[habit], files=FILES, libraries=PLUGINS if "libraries" in habit else None)
    inputs, rows, group = inputs_of(habit), [], contained(built)
    for first, end in (0, 0), (0, 1), (1, 37), (37, 80), (80, 120):
        rows += take(group, inputs[first:end])
        group.save(tmp_path / "image")
        take(group, [0.5, 0.25])
        group.close()
        group = contained(built)
        group.restore(tmp_path / "image")
        assert group.step == end
    assert rows == take(contained(built), inputs)
    assert len(set(rows)) > 2


@pytest.mark.parametrize("habit", IN_MEMORY | IN_FILES)
def test_scouts_give_those_rows_too_and_leave_no_trace(model, contained, habit):
    built, rng = model(*HABITS[habit], files=FILES), random.Random(habit)
    group, taken, rows = contained(built), [], []
    for _ in range(30):
        window = [rng.random() for _ in range(30)]
        scouted = floats(group.scout(pack(window), 30, 60).signals)
        assert len(scouted) == 30
        taken += (proven := window[: rng.randrange(31)])
        rows += (real := take(group, proven))
        assert real == scouted[: len(proven)]
    assert rows == take(contained(built), taken)


@pytest.mark.parametrize("seed", range(6))
def test_a_scout_gets_its_units_answer_to_any_calls_on_its_files(model, contained, seed):
    step = """
        srand(1e9 * u); char *names[] = {"a", "b", "d/a", "../tmp/c", "a/x"}, text[300] = {0};
        char *name = names[rand() % 5], *other = names[rand() % 5];
        int *fd = fds + rand() % 4, n = rand() % 300; struct stat s = {0};
        errno = 0;
        switch (*fd > 0 ? rand() % 12 : rand() % 4) {
        case 0: case 1: if (*fd > 0) close(*fd);
            y = *fd = open(name, O_RDWR | (rand() & (O_CREAT | O_APPEND | O_TRUNC)) | n % 2 * O_CREAT, 0644);
            break;
        case 2: y = n < 30 ? unlink(name) : n < 99 ? rename(name, other)
            : n < 110 ? mkdir("d", 0777) : access(name, 6); break;
        case 3: y = stat(name, &s) + s.st_size + s.st_mode + s.st_ino % 9973; break;
        case 4: case 5: y = write(*fd, memset(text, n, n), n); break;
        case 6: y = pwrite(*fd, memset(text, n, n), n, rand() % 999); break;
        case 7: y = read(*fd, text, n); break;
        case 8: case 9: y = pread(*fd, text, n, rand() % 500); break;
        case 10: y = lseek(*fd, n - 150, rand() % 3); break;
        case 11: y = ftruncate(*fd, n);
        }
        y += 1e3 * errno; for (int i = 0; i < 300; i++) y += text[i] * (i + 1e5);"""
    group, rng = contained(model("int fds[4];", step=step)), random.Random(seed)
    for _ in range(40):
        window = [rng.random() for _ in range(100)]
        scouted = floats(group.scout(pack(window), 100, 60).signals)
        real = take(group, window[: rng.randrange(101)])
        assert len(scouted) == 100 and real == scouted[: len(real)]
        if rng.random() < 0.3:
            group.end_scout()


@pytest.mark.parametrize("deed", ["abort();", "*(int *)8 = 1;", "for (;;) {}", "return 3;", "y = NAN;"])
def test_a_guess_that_its_model_cannot_take_only_cuts_the_window_short(model, contained, deed):
    group = contained(model(step=f"y += 1; if (u) {{ {deed} }}"))
    assert floats(group.scout(pack([0, 0, 1, 0]), 4, 0.2).signals) in ([], [1], [1, 2])
    assert take(group, [0, 0, 0]) == [1, 2, 3]
    assert floats(group.scout(pack([0, 0]), 2, 60).signals) == [4, 5]


def test_a_scout_that_would_read_what_it_cannot_know_is_ended(model, contained):
    start = 'fd = open("x", O_RDWR | O_CREAT, 0600), ftruncate(fd, 1 << 20);'
    group = contained(model("int fd;", start, "if (u) pread(fd, &y, 8, 0); else pwrite(fd, &t, 8, 0);"))
    assert group.scout(pack([0, 0, 1, 0]), 4, 60).count == 2
    assert take(group, [0, 0, 1]) == [0, 0, 0.01]


def test_a_restored_instance_keeps_its_user_and_its_hosts_name(model, contained, tmp_path, monkeypatch):
    """Bug 882: it may have named its files after them."""
    step = """char name[99]; struct stat s; gethostname(name, 99), stat(".", &s);
        y = (int[]){getuid(), geteuid(), s.st_uid, getgid(), getegid(), s.st_gid, atoi(name)}[(int)u];"""
    built, uname = model(step=step), os.uname()
    with monkeypatch.context() as patch:
        patch.setattr(os, "getuid", lambda: 4001)
        patch.setattr(os, "getgid", lambda: 4002)
        patch.setattr(os, "uname", lambda: os.uname_result((uname[0], "17-a", *uname[2:])))
        first = contained(built)
    first.save(tmp_path / "image")
    (restored := contained(built)).restore(tmp_path / "image")
    assert take(restored, list(range(7))) == [4001] * 3 + [4002] * 3 + [17]


def test_an_image_keeps_the_hosts_that_took_its_steps(model, contained, tmp_path):  # bug 4820
    first = contained(built := model(step="y = 1;"))
    first.trail = ("a", 0), ("b", 7)
    first.save(tmp_path / "image")
    (restored := contained(built)).restore(tmp_path / "image")
    assert restored.trail == first.trail


def test_a_runner_reads_characters_as_a_worker_does(model, contained, monkeypatch):  # bug 880
    monkeypatch.setenv("LC_ALL", "C.UTF-8")
    assert take(contained(model(step=r'y = (long)mbstowcs(0, "20 \xc2\xb0", 0);')), [0]) == [4]


def test_an_inode_number_follows_its_file_and_is_never_given_again(model, contained, tmp_path):  # bug 883
    step = """struct stat now, held, moved; close(creat("new", 0600)), rename("x", "old"), rename("new", "x");
        stat("x", &now), stat("old", &moved), fstat(fd, &held);
        y = (now.st_ino > last) + 2 * (moved.st_ino == last) + 4 * (held.st_ino == first);
        last = now.st_ino;"""
    start = 'struct stat s; fstat(fd = creat("x", 0600), &s), first = last = s.st_ino;'
    group = contained(model("int fd; ino_t first, last;", start, step))
    for _ in range(3):
        assert take(group, [0] * 5) == [7] * 5
        group.save(tmp_path / "image")
        group.restore(tmp_path / "image")


def test_a_folders_entries_have_those_numbers_too(model, contained):
    start = """char name[300];
        for (int i = 0; i < 500; i++) sprintf(name, "%0200d", i), close(creat(name, 0600));
        d = opendir(".");"""
    step = """struct dirent *e; struct stat s; rewinddir(d), y = 0;
        while ((e = readdir(d))) y += !stat(e->d_name, &s) && s.st_ino == e->d_ino && e->d_type == DT_REG;"""
    assert take(contained(model("DIR *d;", start, step)), [0, 0]) == [500, 500]


def test_a_listing_has_each_file_once_although_others_come_and_go(model, contained):  # bug 1260
    start = """char name[300];
        for (int i = 0; i < 300; i++) sprintf(name, "%0200d", i), close(creat(name, 0600));"""
    step = """DIR *d = opendir("."); struct dirent *e; char name[300]; y = 0;
        while ((e = readdir(d))) if (*e->d_name == '0')
            y += 1, sprintf(name, "x%s", e->d_name), u ? unlink(e->d_name) : close(creat(name, 0600));
        closedir(d);"""
    assert take(contained(model("", start, step)), [0, 1, 0]) == [300, 300, 0]


def test_the_cpu_clock_does_not_go_back_at_a_restore(model, contained, tmp_path):  # bug 884
    group = contained(model(step="while (u && clock() < 50000) {} y = clock() >= 50000;"))
    take(group, [1])
    group.save(tmp_path / "image")
    group.restore(tmp_path / "image")
    assert take(group, [0]) == [1]


def test_a_scout_sees_what_it_writes_to_a_mapped_file(model, contained):  # bug 885
    start = 'fd = open("x", O_RDWR | O_CREAT, 0600), ftruncate(fd, 8), p = mmap(0, 8, 1, MAP_PRIVATE, fd, 0);'
    group = contained(model("int fd; double *p;", start, "pwrite(fd, &u, 8, 0), y = *p;"))
    assert floats(group.scout(pack([7]), 1, 60).signals) in ([], [7])
    assert take(group, [7]) == [7]


def test_a_scout_ends_before_it_opens_a_mapped_file_for_writing(model, contained):  # bug 885
    start = 'p = mmap(0, 8, 1, MAP_PRIVATE, open(resource("table"), 0), 0);'
    step = 'if (u) write(open(resource("table"), O_WRONLY), "a", 1); y = p[0] + 1;'
    group = contained(model("char *p;", start, step, files=FILES))
    assert floats(group.scout(pack([0, 1]), 2, 60).signals) == [1]


@pytest.mark.xfail(reason="bug 5840: a scout's view of its folder is a table of 4,096")
def test_a_scout_may_use_a_file_beside_thousands_of_others(model, contained):
    start = 'for (int i = 0; i < 4200; i++) sprintf(name, "%d", i), close(creat(name, 0600));'
    group = contained(model("char name[9];", start, 'y = u + access("7", F_OK);'))
    assert floats(group.scout(pack([7]), 1, 60).signals) == [7]


def test_units_that_share_a_runner_keep_their_globals_and_delays(bench, contained, tmp_path):
    feed = Feed("u", 0, inside=True, delay_steps=3, sample_steps=2)
    members = unit(bench.model("global_gain"), gain=2.0), unit(bench.model("global_gain"), "b", [feed])
    inputs, group, restored = inputs_of(0), contained(*members), contained(*members)
    rows = take(group, inputs[:50])
    group.save(tmp_path / "image")
    restored.restore(tmp_path / "image")
    plain = bench.group(*members)
    plain.read(), plain.start()
    assert rows + take(restored, inputs[50:]) == take(plain, inputs)


def test_a_damaged_image_or_another_groups_is_refused_and_changes_nothing(bench, contained, tmp_path):
    path, inputs, rng = tmp_path / "image", inputs_of(0), random.Random(0)
    other = contained(unit(bench.model("plain"), gain=2.0))
    take(other, inputs)
    other.save(path)
    whole, group = path.read_bytes(), contained(bench.model("plain"))
    with pytest.raises(Refused, match="not an image of this group"):
        group.restore(path)
    for at in 0, len(whole) - 1, *rng.sample(range(len(whole)), 20):
        for damaged in whole[:at], whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]:
            path.write_bytes(damaged)
            with pytest.raises(Refused, match="damaged"):
                group.restore(path)
    assert take(group, inputs) == lag(inputs)


def test_an_image_is_refused_on_a_host_with_another_cpu_or_library(bench, contained, tmp_path, monkeypatch):
    group, path = contained(bench.model("plain")), tmp_path / "image"
    group.save(path)
    with monkeypatch.context() as patch, pytest.raises(Refused, match=r"CPU that differs in .*sse2"):
        patch.setattr(image, "_instructions", frozenset)
        group.restore(path)
    with monkeypatch.context() as patch, pytest.raises(Refused, match="with another /etc/passwd"):
        patch.setattr(image, "_real_program", lambda: "/etc/passwd")
        group.restore(path)
    group.restore(path)


def test_an_image_has_no_unchanged_file_and_no_key_of_the_vault(model, contained, tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "open sesame")
    monkeypatch.setenv("LICENCE", "for the model")
    reads_both = 'y = !getenv("LICENCE") + !getenv("AWS_SECRET_ACCESS_KEY");'  # what is unread is masked
    contained(model(start=reads_both, files=FILES)).save(tmp_path / "image")
    content = (tmp_path / "image").read_bytes()
    assert b"for the model" in content and b"open sesame" not in content
    assert FILES["resources/large"][:64] not in content and len(content) < 400_000


def test_no_image_is_taken_while_a_folder_is_half_read(model, contained, tmp_path):
    step = 'if (u) readdir(d = opendir(".")); else closedir(d);'
    group = contained(model("#include <dirent.h>\nDIR *d;", step=step))
    take(group, [1])
    with pytest.raises(Unsaved, match="half way through"):
        group.save(tmp_path / "image")
    take(group, [0])
    assert group.save(tmp_path / "image")


@pytest.mark.parametrize(
    ("deed", "exit_code"),
    [("abort();", -signal.SIGABRT), ("exit(3);", 3), ("*(int *)8 = 1;", -signal.SIGSEGV)],
)
def test_a_restored_runner_ends_as_its_model_makes_it(model, contained, tmp_path, deed, exit_code):
    group = contained(model(step=deed))
    group.save(tmp_path / "image")
    group.restore(tmp_path / "image")
    pid = group.pid
    with pytest.raises(Died) as died:
        take(group, [1])
    assert died.value.exit_code == exit_code and not os.path.exists(f"/proc/{pid}")
