"""A call that would leave state outside an instance's memory and folder is never carried out."""

import pytest
from support import snippets
from support.fmi import take

from convoy.fmi.probe.describe import unpack
from convoy.fmi.runner.guard import Uncontained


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
        ('open("/usr", O_RDONLY);', "no plain file"),
        ('access("/tmp/state", F_OK);', "/tmp/state"),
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


@pytest.mark.xfail(strict=True, raises=Uncontained, reason="bug 887")
def test_a_search_path_from_its_build_machine_leaves_a_model_contained(contained, tmp_path):
    link = ["-Wl,--no-as-needed,-rpath,/tmp/convoy-test-never-made", "-l:libpthread.so.0"]
    contained(unpack(snippets.build(tmp_path / "m.fmu", link=link), tmp_path / "m"))


def test_what_a_model_prints_reaches_its_workers_output(model, contained, capfd):
    group = contained(model(step='printf("out %g", u), fprintf(stderr, "err %g", u);'))
    take(group, [7])
    group.close()
    assert capfd.readouterr() == ("out 7", "err 7")
