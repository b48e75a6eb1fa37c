"""A host's libraries or environment change under its runs. Each test's last or first case is a control."""

import json
import shutil
import time

import pytest
from support.lab import ENDED, GAIN, U, Y, var

BUG_277 = pytest.mark.xfail(strict=True, reason="bug 277: hidden outputs count in a first probe")
BUG_279 = pytest.mark.xfail(strict=False, reason="bug 279: it races with the updated host's probe")

NEEDS = {
    "nothing": {},
    "a stop time": {"setup": "if (!has_stop) return 3;"},
    "an input in its range": {"status": "if (R[1] != 0) return 3;"},
}


def libraries(lab):
    return [lab.compile(f"double density(double t) {{ return {n}; }}", "libprops.so") for n in (1, 2)]


def platforms(lab):
    return [each["platform"] for each in json.loads(lab.convoy("models", "--json").stdout)["models"]]


def await_other_platform(lab, before, seconds=15):
    deadline_s = time.monotonic() + seconds
    while platforms(lab) == before and time.monotonic() < deadline_s:
        time.sleep(0.2)


def rerun_is_refused_or_alike(lab, run):
    done = lab.convoy("rerun", run, "--json")
    if done.returncode:
        assert "platform" in done.stderr
    else:
        assert lab.columns(json.loads(done.stdout)["runs"][0]["id"]) == lab.columns(run)


@pytest.mark.parametrize(
    ("release", "awaits_probe"),
    [(2, True), pytest.param(2, False, marks=[BUG_279, pytest.mark.heavy]), (1, False)],
)
def test_a_run_that_is_submitted_while_the_last_old_host_drains_goes_to_an_updated_one(
    lab, monkeypatch, release, awaits_probe
):
    for folder, number in (("new", release), ("old", 1)):
        code = f"int release = {number}; double density(double t) {{ return t; }}"
        lab.write(f"{folder}/libprops.so", lab.compile(code, "libprops.so"))
    lab.fmu("m", [Y], link=["-L.", "-lprops"], top="double density(double);", step="R[2] = density(t);")
    monkeypatch.setenv("LD_LIBRARY_PATH", str(lab.folder / "old"))
    lab.up(hosts=2)
    lab.run({"a": "m"})
    before = platforms(lab)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(lab.folder / "new"))

    def update(host):
        lab.fleet("kill", host)
        assert not lab.fleet("start", host).returncode

    update("s-1")
    last = lab.dir / "nodes/s-2/host.toml"
    done = lab.convoy("host", "drain", "--config", last)
    assert not done.returncode, done.stderr
    if awaits_probe:
        await_other_platform(lab, before, seconds=60)
    run = lab.submit("run.toml")
    update("s-2")
    assert lab.wait(run, seconds=30)["state"] == "finished"


@pytest.mark.parametrize(
    ("days", "loses_disk"),
    [("29", False), pytest.param("29", True, marks=[BUG_277, pytest.mark.heavy]), ("30", True)],
)
def test_a_hidden_output_that_tells_of_the_licence_strands_no_run(lab, monkeypatch, days, loses_disk):
    monkeypatch.setenv("LICENCE_DAYS", "30")
    variables = [Y, GAIN, var("licence_days_left", 4, "output")]
    step = "R[2] += h; if (R[3] == 2) usleep(2000);"
    lab.fmu("m", variables, new='R[4] = atof(getenv("LICENCE_DAYS"));', step=step)
    lab.up(more='policy.m.outputs = ["y"]')
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}, stop=300))
    lab.wait(run, lambda status: (status["saved_step"] or 0) > 0)
    lab.fleet("kill", "s-1")
    monkeypatch.setenv("LICENCE_DAYS", days)
    if loses_disk:
        shutil.rmtree(lab.dir / "nodes/s-1/data/models")
    lab.fleet("start", "s-1")
    assert lab.wait(run, seconds=50)["state"] == "finished"


@pytest.mark.heavy
@pytest.mark.parametrize("updates", [3, 0])
def test_a_library_that_is_updated_under_a_batch_fails_no_run_and_changes_no_bit(lab, monkeypatch, updates):
    old, new = libraries(lab)
    library = lab.write("system/libprops.so", old)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(library.parent))
    lab.fmu("m", [Y], link=["-L.", "-lprops"], top="double density(double);", step="R[2] = density(t);")
    lab.up(more="defaults.seats = 4")
    lab.convoy("submit", *(lab.scenario(f"r{n}", {"a": "m"}) for n in range(80)))

    def runs():
        return json.loads(lab.convoy("status", "last", "--json").stdout)["runs"]

    def ended():
        return sum(run["state"] in ENDED for run in runs())

    for _ in range(updates):  # the host looks every 2 s, so one update may be lucky
        before = ended()
        while ended() == before < 80:
            time.sleep(0.1)
        for content in (new, old):
            now = platforms(lab)
            lab.write("new", content).replace(library)
            await_other_platform(lab, now)
    errors = [lab.wait(run["id"])["error"] for run in runs() if run["state"] != "finished"]
    lab.convoy("results", "last", "-o", "out/", "--format", "csv")
    values = [lab.read(path)["a.y"][-1] for path in lab.folder.glob("out/**/*.csv")]
    assert (set(errors) - {None}, values.count(2), values.count(1)) == (set(), 0, 80)


@pytest.mark.parametrize("folder", ["local", "system"])
def test_a_library_that_is_installed_ahead_of_another_makes_a_new_platform(lab, monkeypatch, folder):
    old, new = libraries(lab)
    lab.write("system/libprops.so", old)
    (lab.folder / "local").mkdir()
    monkeypatch.setenv("LD_LIBRARY_PATH", f"{lab.folder}/local:{lab.folder}/system")
    lab.fmu("m", [Y], link=["-L.", "-lprops"], top="double density(double);", step="R[2] = density(t);")
    lab.up()
    run = lab.submit(lab.scenario("run", {"a": "m"}))
    assert lab.columns(run)["a.y"][-1] == 1
    before = platforms(lab)
    lab.fleet("kill", "s-1")
    lab.write("new", new).replace(lab.folder / folder / "libprops.so")
    lab.fleet("start", "s-1")
    await_other_platform(lab, before)
    rerun_is_refused_or_alike(lab, run)


@pytest.mark.parametrize("needs", NEEDS)
def test_a_rerun_never_gets_other_bits_from_a_library_that_its_model_opens(lab, monkeypatch, needs):
    old, new = libraries(lab)
    library = lab.write("system/libprops.so", old)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(library.parent))
    top = "#include <dlfcn.h>\nstatic double (*density)(double);"
    load = 'density = dlsym(dlopen("libprops.so", RTLD_NOW), "density");'
    lab.fmu("m", [U, Y, GAIN], top=top, new=load, step="R[2] = density(t);", **NEEDS[needs])
    lab.up()
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}))
    assert lab.columns(run)["a.y"][-1] == 1
    before = platforms(lab)
    lab.write("new", new).replace(library)
    await_other_platform(lab, before)
    rerun_is_refused_or_alike(lab, run)


def test_a_changed_output_makes_a_new_platform_once_it_is_published(lab, monkeypatch):
    monkeypatch.setenv("LICENCE_DAYS", "30")
    lab.fmu("m", [Y, var("days", 4, "output")], new='R[4] = atof(getenv("LICENCE_DAYS"));')
    lab.up(more='policy.m.outputs = ["y"]')
    before = platforms(lab)
    for days in ("29", "28"):
        lab.fleet("kill", "s-1")
        monkeypatch.setenv("LICENCE_DAYS", days)
        lab.fleet("start", "s-1")
        lab.run({"a": "m"})
        assert platforms(lab) == before
    config = lab.dir / "nodes/s-1/host.toml"
    config.write_text(config.read_text().replace('"y"', '"y", "days"'))
    await_other_platform(lab, before, seconds=60)
    assert platforms(lab) != before
