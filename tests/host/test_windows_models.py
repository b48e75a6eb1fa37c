"""Models that have only a Windows library, run under Wine by the real commands."""

import json
import math
from contextlib import suppress

import psutil
import pytest
from support import windows
from support.lab import GAIN, U, Y, var

from convoy.errors import Refused
from convoy.fmi.package import windows as installed
from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe
from convoy.host.base import checked_file
from convoy.host.models.preparer import prepare
from convoy.host.models.unpacked import Order, Prepared
from convoy.scenario.model import platforms

pytestmark = windows.needs_wine

LAG = "R[2] += h * (R[3] * R[1] - R[2] + sqrt(t));"
LOOP = [("a.y", "b.u"), ("b.y", "c.u"), ("c.y", "a.u")]


def ring(gains, steps, h):
    """The columns of such lags in a ring, worked out here."""
    rows = [[0.0] * len(gains)]
    for k in range(steps):
        y = rows[-1]
        rows.append([y[i] + h * (gain * y[i - 1] - y[i] + math.sqrt(k * h)) for i, gain in enumerate(gains)])
    return list(map(list, zip(*rows, strict=True)))


def test_a_loop_with_windows_models_has_scouts_and_keeps_every_bit_through_a_kill(lab):
    windows.fmu(lab, "old", [U, Y, GAIN], step=LAG)
    windows.fmu(lab, "new", [U, Y, GAIN], 3, supplier="t", step=LAG)
    lab.fmu("linux", [U, Y, GAIN, var("pace", 4, "input", 0)], supplier="u", step=LAG)
    gate = lab.gate(3000)
    lab.up(hosts=2, round_trip_ms=80, more="wine = true\nscouts = true")
    units = {"a": ("old", "parameters = { gain = -0.5 }"), "b": "t/new", "c": "u/linux"}
    scenario = lab.scenario("run", units, LOOP, step=0.01, stop=60, more=gate.unit("c.pace"))
    assert not lab.convoy("check", scenario).returncode
    run = lab.submit(scenario)
    lab.fleet("kill", lab.wait(run, gate.reached)["units"]["a"]["host"])
    gate.release()
    columns = lab.columns(run)
    assert [columns[f"{unit}.y"] for unit in "abc"] == ring([-0.5, 1, 1], 6000, 0.01)
    assert columns == lab.reference()
    status = lab.status(run)
    assert "a" in [each["unit"] for each in status["recoveries"]]
    (loop,) = status["loops"]
    assert loop["scout_steps_per_step"] and not loop["scouts_off"]


def wineservers(lab):
    """Those of the lab's hosts."""
    found = set()
    for node in json.loads(lab.fleet("status", "--json").stdout)["nodes"]:
        for process in psutil.Process(node["pids"][0]).children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                if process.name().startswith("wineserver"):
                    found.add(process)
    return found


def test_kills_of_its_wineserver_are_no_crashes_of_a_model(lab):  # bug 3223
    held, go = (lab.write("shared/x", "").with_name(name) for name in ("held", "go"))
    step = f"""R[2] += 1;
        if (R[3] == 2 && t == 5) {{
            fclose(fopen("Z:{held}", "w"));
            while (GetFileAttributesA("Z:{go}") == -1) fclose(fopen("log", "a")), Sleep(10);
        }}"""
    windows.fmu(lab, "m", [U, Y, GAIN], step=step)
    lab.shares_folder = True
    lab.up(more="wine = true\ndefaults.hang_timeout_s = 600")
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters.gain = 2")}, step=1, stop=10))
    for _ in range(3):
        assert not lab.wait(run, lambda _: held.exists())["error"]
        held.unlink()
        servers = wineservers(lab)
        assert servers
        for server in servers:
            with suppress(psutil.NoSuchProcess):
                server.kill()
    go.touch()
    assert lab.columns(run)["a.y"] == list(range(11))


MARKS = r"""
    HKEY key;
    for (HKEY *root = (HKEY[]){HKEY_CURRENT_USER, HKEY_LOCAL_MACHINE, 0}; *root; root++) {
        DWORD how = 0;
        RegCreateKeyExA(*root, "Software\\Lag", 0, 0, 0, KEY_ALL_ACCESS, 0, &key, &how), RegFlushKey(key);
        R[2] += how == REG_CREATED_NEW_KEY;
    }
    R[2] += CreateMutexA(0, 0, "Global\\lag") && GetLastError() != ERROR_ALREADY_EXISTS;
    char temporary[300];
    GetTempPathA(200, temporary);
    for (char **path = (char *[]){"mark", "C:\\mark", "C:\\windows\\mark", strcat(temporary, "mark"),
                                  strcat(m->resources, "mark"), 0}; *path; path++)
        R[2] += CreateFileA(*path, GENERIC_WRITE, 0, 0, CREATE_NEW, 0, 0) != INVALID_HANDLE_VALUE;
"""


def test_no_instance_finds_the_files_keys_or_objects_of_another_and_a_crash_is_named(lab):
    windows.fmu(
        lab,
        "marks",
        [U, Y, GAIN],
        3,
        files={"resources/": ""},
        leave=MARKS,
        step="if (m->s.k == -R[3]) *(volatile int *)8 = 1;",
    )
    lab.up(more="wine = true")
    for _ in range(2):
        columns = lab.run(dict.fromkeys("abc", "marks"), LOOP)
        assert [columns[f"{unit}.y"][-1] for unit in "abc"] == [8, 8, 8]
    assert lab.reference() == columns
    crashing = {"b": ("marks", "parameters = { gain = -4 }")}
    for units, wires in (crashing, []), (dict.fromkeys("abc", "marks") | crashing, LOOP):
        error = lab.wait(lab.submit(lab.scenario("run", units, wires)))["error"]
        assert "crashed" in error and "step 4" in error, error
    done = lab.convoy("reference", "run.toml", "--models", "models", "-o", "right.csv")
    assert "b ended its process (exit status 5) at step 4" in done.stderr


def test_it_finds_its_resources_and_libraries_and_can_log(lab):
    brought = windows.dll(lab, "int twice(int x) { return 2 * x; }", "Twice.dll")
    top = "#include <pthread.h>\nint twice(int); void (**callbacks)();"
    read = 'fscanf(fopen(strcat(m->resources + 8, "/n"), "r"), "%d", N); R[2] = twice(*N) + !pthread_self();'
    code = windows.source([Y, var("k", 3, "parameter", 0)], top=top, leave=read, step="""
        if (R[3]) return callbacks[0](0, "m", 3, "all", "%s at %I64d", "no grip", 7LL), 3;""")  # fmt: skip
    code = code.replace("char *resources) { return", "char *resources, void *c) { callbacks = c; return")
    files = {
        "resources/n": "21",
        "binaries/win64/m.dll": windows.dll(lab, code, "m.dll", "Twice.dll", "-lpthread"),
    }
    variables = [Y, var("k", 3, "parameter", 0)]
    with pytest.raises(Refused, match=r"its m\.dll needs twice\.dll, which Wine lacks"):
        unpack(lab.fmu("m", variables, binary=False, files=files), lab.folder / "unpacked", wine=True)
    lab.fmu("m", variables, binary=False, files=files | {"binaries/win64/Twice.dll": brought})
    lab.scenario("run", {"a": "m"})
    assert lab.reference()["a.y"][-1] == 42
    lab.scenario("run", {"a": ("m", "parameters = { k = 1 }")})
    with pytest.raises(AssertionError, match="DoStep returned Error: no grip at 7"):
        lab.reference()


def test_a_damaged_library_is_refused(lab):
    fmu = lab.fmu("m", [Y], binary=False, files={"binaries/win64/m.dll": "MZ"})
    with pytest.raises(Refused, match="damaged, or not for 64-bit Windows"):
        unpack(fmu, lab.folder / "unpacked", wine=True)


@pytest.mark.parametrize(
    ("step", "has_scouts"),
    [
        ("*(char *)(m->s.p = malloc(300000)) = 1;", True),
        (
            'static FILE *log; log = log ?: fopen("log", "w"); R[2] += fprintf(log, "%g", t) + fflush(log);',
            True,
        ),
        ("DWORD was; VirtualProtect(view, 8, PAGE_READWRITE, &was); R[2] += ++*view;", False),
        ('R[2] += RegSetValueExA(HKEY_CURRENT_USER, "t", 0, REG_BINARY, &t, 8);', False),
    ],
)
def test_a_scout_may_grow_its_heap_but_changes_nothing_outside_it(lab, step, has_scouts):
    new = """LoadLibraryA("winspool.drv");  // as Dymola's exports do. It looks for printers.
        view = MapViewOfFile(CreateFileMappingA(-1, 0, PAGE_READWRITE, 0, 8, 0), FILE_MAP_WRITE, 0, 0, 8);"""
    save = "*(char *)(m->s.p = malloc(300000)) = 1;"
    fmu = windows.fmu(lab, "m", [U, Y, GAIN], top="int *view;", new=new, step=LAG + step, save=save)
    found = probe(unpack(fmu, lab.folder / "unpacked", wine=True))
    assert (found.problem, found.missed_server, found.repeatable) == (None, None, True)
    assert (found.scouts_problem is None) == has_scouts, found.scouts_problem
    assert found.restores or not has_scouts, found.restore_problem


def test_wines_libraries_are_part_of_the_platform_and_a_host_can_turn_wine_off_again(lab, monkeypatch):
    assert any(path.endswith("/ucrtbase.dll") for path in installed.deciding_files())
    maths = lab.write("ucrtbase.dll", "one build")
    monkeypatch.setattr(installed, "deciding_files", lambda: [str(maths)])
    (store := lab.folder / "store").mkdir()
    order = Order(str(windows.fmu(lab, "m", [U, Y, GAIN], step=LAG)), 256, str(store), 0, 60, wine=True)
    record = store / prepare(order).sha256 / "prepared-256"
    before = checked_file.read(record, Prepared).from_host
    assert before.holds("") and "/wine-" in before.stem
    maths.write_text("another build")
    assert not before.holds("") and not prepare(order).problem
    assert not platforms.agree(
        before.platform("y"), checked_file.read(record, Prepared).from_host.platform("y")
    )
    order.wine = False
    assert "wine = true" in prepare(order).problem
