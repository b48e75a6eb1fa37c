"""A call that would leave state outside an instance's memory and folder is never carried out."""

import multiprocessing
import tempfile
from concurrent.futures import ProcessPoolExecutor

import pytest
from msgspec.structs import replace
from support import snippets
from support.fmi import first_row, take

from convoy.fmi.package.model import Access
from convoy.fmi.probe.describe import unpack
from convoy.fmi.runner.guard import Uncontained
from convoy.fmi.sandbox import namespaces


@pytest.mark.parametrize(
    ("deed", "reason"),
    [
        ("pthread_t id; pthread_create(&id, 0, (void *)getpid, 0);", "clone"),
        ('system("echo new > OUTSIDE/kept");', "clone"),
        ("if (!fork()) _exit(0);", "clone"),
        ("socket(AF_INET, SOCK_STREAM, 0);", "socket"),
        ("int ends[2]; pipe(ends);", "pipe"),
        ("alarm(100);", "alarm"),
        ("shmget(IPC_PRIVATE, 1, 0600);", "shmget"),
        ("mmap(0, 1, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0);", "mmap"),
        ('mmap(0, 1, PROT_READ, MAP_SHARED, open("x", O_RDWR | O_CREAT, 0600), 0);', "mmap"),
        ('mmap(0, 1, 3, MAP_SHARED, open("/dev/zero", O_RDWR), 0);', "mmap"),
        ("madvise(mmap(0, 1, 3, 0x22, -1, 0), 4096, MADV_WIPEONFORK);", "madvise"),
        ('flock(creat("x", 0600), LOCK_EX);', "flock"),
        ('open(".", O_TMPFILE | O_RDWR, 0600);', "no name"),
        ('mmap(0, 1, 1, MAP_PRIVATE, open("x", O_CREAT, 0600), 0), creat("x", 0600);', "has mapped"),
        ('dup(creat("x", 0600));', "dup"),
        ("for (int fd = 3; fd < 1024; fd++) close(fd);", "close"),
        ('symlink("OUTSIDE", "x");', "symlink"),
        ('fopen("OUTSIDE/new", "w");', "OUTSIDE/new"),
        ('fopen("OUTSIDE/kept", "w");', "OUTSIDE/kept"),
        ('unlink("OUTSIDE/kept");', "OUTSIDE/kept"),
        ('rename("OUTSIDE/kept", "x");', "OUTSIDE/kept"),
        ('chdir("OUTSIDE"), unlink("kept");', "OUTSIDE"),
        ('fopen("../../../outside/kept", "w");', "leaves its folder"),
        ('fopen(resource("../../../../outside/kept"), "w");', "leaves its folder"),
        ('open("/usr/convoy-test-never-made", O_WRONLY);', "writes /usr"),
        ('access("/tmp", W_OK);', "may write /tmp"),  # bug 1261
        ('readdir(opendir("/usr"));', "lists or enters /usr"),
        ('fopen("/tmp/convoy-test-never-made", "w");', "writes /tmp"),
        ('fopen("/proc/self/maps", "r");', "/proc/self/maps"),
    ],
)
def test_the_instance_is_ended_before_the_call(model, contained, tmp_path, deed, reason):
    (outside := tmp_path / "outside").mkdir()
    (outside / "kept").write_text("old")
    group = contained(model(step=f"y += 1; if (u) {{ {deed.replace('OUTSIDE', str(outside))} }}"))
    assert take(group, [0, 0]) == [1, 2]
    with pytest.raises(Uncontained, match=reason.replace("OUTSIDE", "outside")):
        take(group, [1])
    assert not group.pid
    assert {path.name: path.read_text() for path in outside.iterdir()} == {"kept": "old"}


def test_a_search_path_from_its_build_machine_leaves_a_model_contained(contained, tmp_path):  # bug 887
    link = ["-Wl,--no-as-needed,-rpath,/tmp/convoy-test-never-made", "-l:libpthread.so.0"]
    built = unpack(snippets.build(tmp_path / "m.fmu", step="y = 1;", link=link), tmp_path / "m")
    assert take(contained(built), [0]) == [1]


@pytest.mark.parametrize(
    "truth",
    [
        '!strcmp(realpath("../work/./", a), getcwd(b, 4096)) && !access(realpath(resource("."), a), 0)',
        '!realpath("nothing", a) && !strcmp(realpath("/usr/bin/..", a), "/usr")',
        'setlocale(LC_ALL, "C.utf8") && mbstowcs(0, "\\xc2\\xb0", 0) == 1',
        # As std::filesystem::copy_file, and Fortran's scratch files:
        '(fd = creat("x", 0200)) && !fchmod(fd, 0600) && sendfile(fd, open("/etc/passwd", 0), 0, 4) == 4',
        'umask(022) == 0177 && mkstemp(strcpy(a, "XXXXXX")) > 0',
    ],
)
def test_ordinary_habits_leave_a_model_contained(model, contained, tmp_path, truth):  # bug 887
    top = "#include <locale.h>\n#include <sys/sendfile.h>\nchar a[4096], b[4096]; int fd;"
    group = contained(model(top, "umask(0177);", f"y = {truth};", files={"resources/table": b""}))
    group.save(tmp_path / "image")
    group.restore(tmp_path / "image")
    assert take(group, [0]) == [1]


@pytest.mark.skipif(bool(namespaces.refusal()), reason="no instance is confined here")
def test_it_finds_nothing_where_a_confined_instance_would_not(model, contained, tmp_path):
    with tempfile.NamedTemporaryFile(dir="/tmp") as file:
        step = f'y = access("/tmp", 0) + 2 * (open("{file.name}", 0) < 0 && errno == ENOENT);'
        group = contained(model(step=step))
        group.save(tmp_path / "image")
        assert take(group, [0]) == [2]
        group.restore(tmp_path / "image")
        assert take(group, [0]) == [2]


def test_a_model_that_looks_into_a_shared_path_is_open(model, contained, tmp_path):
    built = replace(model(step='access("/srv/shared/flag", 0);'), access=Access(("/srv/shared",)))
    with pytest.raises(Uncontained, match="which instances share"):
        take(contained(built), [0])


def test_a_models_objects_lie_in_one_order_in_a_runner_and_outside(model, contained, bench):
    """Outside, it has a new process as a worker does. Other tests can move this one to another heap."""
    start = """for (int size = 24; size < 250000; size = size * 3 / 2)
        for (char *last = 0, *next, n = 0; n < 6; n++, last = next) y += (next = malloc(size)) < last;"""
    built = model(start=start)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        plain = pool.submit(first_row, bench, built).result()
    assert take(contained(built), [0]) == plain == [0]


def test_what_a_model_prints_reaches_its_workers_output(model, contained, capfd):
    group = contained(model(step='printf("out %g", u), fprintf(stderr, "err %g", u);'))
    take(group, [7])
    group.close()
    assert capfd.readouterr() == ("out 7", "err 7")
