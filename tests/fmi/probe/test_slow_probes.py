"""The probe of a model that is slow to initialise."""

import pytest
from msgspec.structs import replace
from support import snippets

from convoy.fmi.package.model import Access
from convoy.fmi.probe import trial_processes
from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe

# Each instance adds a byte to a file as it starts, and `born()` counts them.
COUNTING = """
static long born(void) { int f = open("%(file)s", O_RDONLY); long n = lseek(f, 0, SEEK_END); close(f); return n; }
static void arrive(void) { int f = open("%(file)s", O_WRONLY | O_CREAT | O_APPEND, 0600); write(f, "", 1); close(f); }
"""  # noqa: E501
STATE = """
int fmi2GetFMUstate(void *m, void **s) { *s = memcpy(malloc(24), values, 24); return 0; }
int fmi2SetFMUstate(void *m, void *s) { memcpy(values, s, %d); return 0; }
int fmi2FreeFMUstate(void *m, void **s) { return 0; }
int fmi2SerializedFMUstateSize(void *m, void *s, size_t *n) { *n = 24; return 0; }
int fmi2SerializeFMUstate(void *m, void *s, char *b) { memcpy(b, s, 24); return 0; }
int fmi2DeSerializeFMUstate(void *m, char *b, size_t n, void **s) { *s = memcpy(malloc(24), b, 24); return 0; }
"""  # noqa: E501


@pytest.fixture
def model(tmp_path, monkeypatch):
    monkeypatch.setattr(trial_processes, "SLOW_S", 0.1)
    monkeypatch.setattr(trial_processes, "_LOOK_S", 0.05)

    def build(start, step="y += u + 1;", restored_bytes=24):
        flags = 'canGetAndSetFMUstate="true" canSerializeFMUstate="true" modelIdentifier'
        files = {"modelDescription.xml": snippets._DESCRIPTION.replace("modelIdentifier", flags)}
        top = COUNTING % {"file": tmp_path / "born"} + STATE % restored_bytes
        made = unpack(snippets.build(tmp_path / "m.fmu", top, start, step, files), tmp_path / "unpacked")
        return replace(made, access=Access((str(tmp_path),)))

    return build


MEET = "arrive(); while (born() < 4) usleep(10000);"


@pytest.mark.parametrize(
    ("habit", "repeatable", "restores"),
    [({}, True, True), ({"restored_bytes": 8}, True, False), ({"step": "y += getpid();"}, False, False)],
)
def test_its_instances_initialise_side_by_side_and_are_judged_as_ever(model, habit, repeatable, restores):
    found = probe(model(MEET, **habit))
    assert (found.problem, found.repeatable, found.restores) == (None, repeatable, restores)


def test_one_with_a_single_licence_passes_all_the_same(model, tmp_path):
    lock = f'open("{tmp_path}/licence", O_CREAT, 0600)'
    start = f"int f = {lock}, taken = flock(f, LOCK_EX | LOCK_NB); {MEET} close(f); if (taken) return 3;"
    found = probe(model(start))
    assert (found.problem, found.repeatable, found.restores) == (None, True, True)


def test_no_more_instances_live_than_it_has_seats(model, tmp_path):
    company = f'if (born() > n) creat("{tmp_path}/company", 0600);'
    found = probe(model(f"arrive(); long n = born(); usleep(700000); {company}"), seats=1)
    assert (tmp_path / "born").stat().st_size == 4 and not (tmp_path / "company").exists()
    assert (found.problem, found.restores) == (None, True)


def test_a_fork_that_is_kept_waiting_does_not_hide_that_a_model_can_have_no_scouts(tmp_path):
    top = "#include <pthread.h>\nstatic void dawdle(void) { usleep(300000); }"
    start, step = "pthread_atfork(dawdle, 0, 0);", "char c; y += read(-1, &c, 1);"
    found = probe(unpack(snippets.build(tmp_path / "m.fmu", top, start, step), tmp_path / "unpacked"))
    assert found.scouts_problem.startswith("a model uses files")
