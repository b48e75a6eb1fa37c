"""A host's libraries or environment change under its runs. Each test's last or first case is a control."""

import json
import os
import shutil
import struct
import tempfile
import time
from contextlib import nullcontext

import pytest
from msgspec.structs import replace
from support.lab import GAIN, U, Y, var
from support.waiting import ENDED, until

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet
from convoy.fmi.package.checksums import Damaged
from convoy.fmi.package.model import Access
from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import Group
from convoy.fmi.sandbox import host_libraries, namespaces
from convoy.scenario.model.plan import GroupSpec, UnitSpec

POINTER = "#include <dlfcn.h>\nstatic double (*density)(double);"
OPEN = 'density = dlsym(dlopen("libprops.so", RTLD_NOW), "density");'
STEP = "R[2] = density(t);"
NEEDS = {
    "nothing": {},
    "a stop time": {"setup": "if (!has_stop) return 3;"},
    "an input in its range": {"status": "if (R[1] != 0) return 3;"},
}


def libraries(lab):
    return [lab.compile(f"double density(double t) {{ return {n}; }}", "libprops.so") for n in (1, 2)]


def platforms(lab):
    return [each["platform"] for each in json.loads(lab.convoy("models", "--json").stdout)["models"]]


def await_other_platform(lab, before):
    until(lambda: platforms(lab) not in (before, []), gap_s=0.2)


def rerun_is_refused_or_alike(lab, run, before):
    """Once the host offers its new platform. An earlier rerun waits minutes for the old one (bug 279)."""
    await_other_platform(lab, before)
    done = lab.convoy("rerun", run, "--json")
    if done.returncode:
        assert "platform" in done.stderr
    else:
        assert lab.columns(json.loads(done.stdout)["runs"][0]["id"]) == lab.columns(run)


@pytest.mark.parametrize(("release", "awaits_probe"), [(2, True), (2, False), (1, False)])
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
        await_other_platform(lab, before)
    run = lab.submit("run.toml")
    update("s-2")
    assert lab.wait(run)["state"] == "finished"


@pytest.mark.parametrize(("days", "loses_disk"), [("29", False), ("29", True), ("30", True)])
def test_a_hidden_output_that_tells_of_the_licence_strands_no_run(lab, monkeypatch, days, loses_disk):
    monkeypatch.setenv("LICENCE_DAYS", "30")
    variables, gate = [U, Y, var("licence_days_left", 4, "output")], lab.gate(100)
    lab.fmu("m", variables, new='R[4] = atof(getenv("LICENCE_DAYS"));', step="R[2] += h;")
    lab.up(more='policy.m.outputs = ["y"]')
    run = lab.submit(lab.scenario("run", {"a": "m"}, stop=300, more=gate.unit("a.u")))
    lab.wait(run, gate.reached)
    lab.fleet("kill", "s-1")
    gate.release()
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
    (first,) = platforms(lab)
    lab.convoy("submit", *(lab.scenario(f"r{n}", {"a": "m"}) for n in range(80)))

    def runs():
        return json.loads(lab.convoy("status", "last", "--json").stdout)["runs"]

    def ended():
        return sum(run["state"] in ENDED for run in runs())

    def swap():
        now = platforms(lab)
        lab.write("new", new if library.read_bytes() == old else old).replace(library)
        await_other_platform(lab, now)

    def await_an_end():
        """A run that began with the other library waits for it (bug 352), and gets it back."""
        before, stranded_s = ended(), time.monotonic()

        def has_one_ended():
            nonlocal stranded_s
            if "have the old one put back" not in str(runs()):
                stranded_s = time.monotonic()
            elif time.monotonic() > stranded_s + 20:  # the note outlasts its cause for a while
                swap()
                stranded_s = time.monotonic()
            return ended() > min(before, 79)

        until(has_one_ended, 240)

    for _ in range(updates):  # the host looks every 2 s, so one update may be lucky
        await_an_end()
        swap(), swap()
    while ended() < 80:
        await_an_end()
    assert {run["error"] for run in runs()} == {None}
    with Client(lab.dir / "profile.toml") as client:
        results = [client.result(run) for run in client.status("last")]
        found = [
            (r.manifest().scenario.units["a"].platform == first, r.table()["a.y"][-1].as_py())
            for r in results
        ]
    assert len(found) == 80
    assert set(found) <= {(True, 1), (False, 2)}  # a queued run may have got the new platform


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
    rerun_is_refused_or_alike(lab, run, before)


@pytest.mark.parametrize("needs", NEEDS)
def test_a_rerun_never_gets_other_bits_from_a_library_that_its_model_opens(lab, monkeypatch, needs):
    old, new = libraries(lab)
    library = lab.write("system/libprops.so", old)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(library.parent))
    lab.fmu("m", [U, Y, GAIN], top=POINTER, new=OPEN, step=STEP, **NEEDS[needs])
    lab.up()
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}))
    assert lab.columns(run)["a.y"][-1] == 1
    before = platforms(lab)
    lab.write("new", new).replace(library)
    rerun_is_refused_or_alike(lab, run, before)


def test_a_library_that_a_model_only_names_is_no_part_of_its_platform(lab, monkeypatch):
    """Or its update would strand runs that never load it. See bug 274."""
    monkeypatch.setenv("LD_LIBRARY_PATH", str(lab.folder / "system"))
    fmu = lab.fmu("m", [Y, GAIN], top=POINTER, step=f"if (R[3] == 2) {{ {OPEN} {STEP} }}")
    model, found = unpack(fmu, lab.folder / "unpacked"), set()
    for content in libraries(lab):
        lab.write("system/libprops.so", content)
        found.add(host_libraries.find(model, "machine", "", None).platform([]))
    assert len(found) == 1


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
    await_other_platform(lab, before)


def test_a_change_of_the_published_outputs_strands_no_run(lab):
    lab.fmu("m", [U, Y, var("inner", 4, "output")], step="R[2] += h; R[4] = 1;")
    gate = lab.gate(100)
    lab.up(more='policy.m.outputs = ["y"]')
    run = lab.submit(lab.scenario("run", {"a": "m"}, stop=100, more=gate.unit("a.u")))
    lab.wait(run, gate.reached)
    lab.fleet("kill", "s-1")
    gate.release()
    config = lab.dir / "nodes/s-1/host.toml"
    config.write_text(config.read_text().replace('"y"', '"y", "inner"'))
    lab.fleet("start", "s-1")
    assert lab.wait(run, seconds=50)["state"] == "finished"


@pytest.mark.parametrize("folder", ["ahead", "ahead/glibc-hwcaps/x86-64-v2"])
@pytest.mark.parametrize("how", ["linked", "opened"])
def test_a_library_that_comes_to_a_folder_of_the_models_rpath_makes_a_new_platform(lab, how, folder):
    if "x86" in folder and os.uname().machine != "x86_64":
        pytest.skip("that folder is for another CPU")
    old, new = libraries(lab)
    lab.write("system/libprops.so", old)
    lab.shares_folder = True  # or its instances would not see the RPATH's folders
    link = [f"-Wl,-rpath,{lab.folder}/ahead:{lab.folder}/system"]
    if how == "linked":
        lab.fmu("m", [Y], link=["-L.", "-lprops", *link], top="double density(double);", step=STEP)
    else:
        lab.fmu("m", [Y], link=link, top=POINTER, new=OPEN, step=STEP)
    assert lab.run({"a": "m"})["a.y"][-1] == 1
    before = platforms(lab)
    lab.write("new", new).replace(lab.write(f"{folder}/other", "").with_name("libprops.so"))
    await_other_platform(lab, before)
    assert lab.run({"a": "m"})["a.y"][-1] == 2


@pytest.mark.parametrize("changes", [True, False])
def test_a_library_that_changes_just_before_its_model_opens_it_gives_no_row(lab, changes):
    """Its agent has not looked yet. The control writes the same content again."""
    old, new = libraries(lab)
    library = lab.write("system/libprops.so", old)
    step = f'density = dlsym(dlopen("{library}", RTLD_NOW), "density"); {STEP}'
    model = unpack(lab.fmu("m", [Y], top=POINTER, step=step), lab.folder / "unpacked")
    model = replace(model, access=Access((str(library.parent),)))  # or an instance would not see it in /tmp
    stamps = host_libraries.find(
        model, "machine", "", host_libraries.Conduct({}, {str(library): 1})
    ).libraries
    unit = UnitSpec("a", "m", model.sha256, "", {}, (), ("y",))
    (work := lab.folder / "work").mkdir()
    group = Group(GroupSpec(0.1, (unit,), 0, 1), [replace(model, host_libraries=stamps)], work)
    group.read()
    group.start()
    lab.write("new", new if changes else old).replace(library)
    with pytest.raises(Damaged) if changes else nullcontext():
        assert group.advance(b"", 1, 1) == (1, struct.pack("<d", 1))


@pytest.mark.parametrize("has_leftover", [False, True])
def test_a_model_that_unpacks_a_library_into_its_own_tmp_runs(lab, has_leftover):
    """What the host has at that path, as from another importer's run, is nothing to it."""
    if namespaces.refusal():
        pytest.skip("instances have no /tmp of their own here")
    own, other = libraries(lab)
    top = f"{POINTER}\nstatic const unsigned char library[] = {{{','.join(map(str, own))}}};"
    with tempfile.NamedTemporaryFile(dir="/tmp", buffering=0) as leftover:
        leftover.write(other)
        path = leftover.name if has_leftover else "/tmp/libprops.so"
        new = f'FILE *f = fopen("{path}", "w"); fwrite(library, 1, sizeof library, f); fclose(f);'
        lab.fmu("m", [Y], top=top, new=new + OPEN.replace("libprops.so", path), step=STEP)
        lab.up()
        run = lab.submit(lab.scenario("run", {"a": "m"}))
        assert lab.wait(run, seconds=40)["state"] == "finished" and lab.columns(run)["a.y"][-1] == 1


@pytest.mark.heavy
def test_only_a_run_that_has_not_begun_and_names_no_platform_gets_a_new_one(lab, monkeypatch):
    old, new = libraries(lab)
    library = lab.write("system/libprops.so", old)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(library.parent))
    step = f"{STEP} if (R[3] == 2) usleep(2000);"
    lab.fmu("m", [Y, GAIN], link=["-L.", "-lprops"], top="double density(double);", step=step)
    lab.up(brokers=3)
    (first,) = platforms(lab)
    lab.columns(finished := lab.submit(lab.scenario("free", {"a": "m"})))
    begun = lab.submit(lab.scenario("slow", {"a": ("m", "parameters = { gain = 2 }")}, stop=50_000))
    lab.wait(begun, lambda status: (status["saved_step"] or 0) > 0)
    lab.fleet("kill", "s-1")
    bound = lab.submit(lab.scenario("bound", {"a": ("m", f'platform = "{first}"')}))
    rerun = json.loads(lab.convoy("rerun", finished, "--json").stdout)["runs"][0]["id"]
    free = lab.submit("free.toml")
    lab.write("new", new).replace(library)
    lab.fleet("start", "s-1")
    assert lab.columns(free)["a.y"][-1] == 2
    assert "a got a new platform" in lab.status(free)["notes"][0]
    assert [lab.status(run)["state"] for run in (begun, bound, rerun)] == ["stalled"] * 3
    lab.fleet("kill", lab.status(free)["master"])
    with Client(lab.dir / "profile.toml") as client:
        assert [client.result(free).manifest().scenario.units["a"].platform] == platforms(lab) != [first]
        stalled_at = client.run(begun).saved_step
        lab.write("new", old).replace(library)
        assert lab.columns(bound)["a.y"][-1] == lab.columns(rerun)["a.y"][-1] == 1
        lab.wait(begun, lambda status: (status["saved_step"] or 0) > stalled_at)
        assert set(client.result(begun, partial=True).table()["a.y"].to_pylist()[1:]) == {1}


def update_under_a_run(lab, monkeypatch, density="t"):
    """Gives a run that has begun, and one that waits for its seat. By default the update changes no bit."""
    old, new = (
        lab.compile(f"int release = {n}; double density(double t) {{ return {value}; }}", "libprops.so")
        for n, value in ((1, "t"), (2, density))
    )
    lab.write("old", old)
    library = lab.write("system/libprops.so", old)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(library.parent))
    step = f'{STEP} while (R[3] == 2 && t > 0.5 && access("{lab.folder}/go", F_OK)) usleep(10000);'
    lab.fmu("m", [Y, GAIN], link=["-L.", "-lprops"], top="double density(double);", step=step)
    lab.up(more="defaults.seats = 1")
    begun = lab.submit(lab.scenario("begun", {"a": ("m", "parameters = { gain = 2 }")}))
    lab.wait(begun, lambda status: status["computed_step"] not in (None, -1))
    queued = lab.submit(lab.scenario("queued", {"a": "m"}))
    lab.write("new", new).replace(library)
    lab.wait(queued, lambda status: status["state"] == "stalled" or "platform" in str(status["notes"]))
    lab.write("go", "")
    return begun, queued


def test_a_run_that_has_lost_its_platform_leaves_its_seat_to_the_others(lab, monkeypatch):
    _, queued = update_under_a_run(lab, monkeypatch)
    assert lab.wait(queued, seconds=60)["state"] == "finished"


@pytest.mark.heavy
def test_a_run_that_has_begun_outlasts_an_update_that_changes_no_bit(lab, monkeypatch):
    begun, _ = update_under_a_run(lab, monkeypatch)
    assert lab.wait(begun, seconds=60)["state"] == "finished"


@pytest.mark.heavy
def test_after_one_that_changes_bits_it_stalls_until_the_old_library_is_back(lab, monkeypatch):
    begun, _ = update_under_a_run(lab, monkeypatch, density="t < 0.75 ? t : -1")
    status = lab.wait(begun, lambda status: "gives other rows" in str(status["notes"]))
    assert (status["state"], status["computed_step"]) == ("stalled", status["steps"])
    (lab.folder / "old").replace(lab.folder / "system/libprops.so")
    assert min(lab.columns(begun)["a.y"]) >= 0
    with Client(lab.dir / "profile.toml") as client:
        assert client.result(begun).manifest().scenario.units["a"].platform in platforms(lab)


@pytest.mark.heavy
@pytest.mark.parametrize(
    "new", [2, pytest.param(1, marks=pytest.mark.xfail(strict=True, reason="bug 352: it keeps its platform"))]
)
def test_a_run_that_loses_its_unit_in_an_update_ends_with_the_bits_of_the_old_library(lab, monkeypatch, new):
    """The new library gives all the saved rows again, whatever it would give later."""
    before, after = (
        lab.compile(f"double density(double t) {{ return t < 0.75 ? 1 : {n}; }} {more}", "libprops.so")
        for n, more in ((1, ""), (new, "int release = 2;"))
    )
    library = lab.write("system/libprops.so", before)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(library.parent))
    held = f'R[3] == 2 && t > 0.45 && access("{lab.folder}/go", F_OK)'
    step = f"{STEP} while ({held}) usleep(10000);"
    lab.fmu("m", [U, Y, GAIN], link=["-L.", "-lprops"], top="double density(double);", step=step)
    lab.fmu("sum", [U, Y], step="R[2] += R[1];", supplier="t")
    lab.up()
    units = {"a": ("m", "parameters = { gain = 2 }"), "b": "t/sum"}
    run = lab.submit(lab.scenario("begun", units, [("a.y", "b.u"), ("b.y", "a.u")]))
    lab.wait(run, lambda status: status["computed_step"] == 5)
    lab.fleet("kill", "s-1")
    lab.write("new", after).replace(library)
    lab.write("go", "")
    lab.fleet("start", "s-1")
    lab.columns(lab.submit("begun.toml"))
    time.sleep(15)  # thrice the time after which a run that has not begun is pinned afresh
    if new != 1:
        lab.write("new", before).replace(library)
        lab.wait(run)
    assert lab.status(run)["state"] == "finished" and set(lab.columns(run)["a.y"][1:]) == {1}


def two_platforms(lab, monkeypatch, new=""):
    """A host for each, and a run that has finished on the first."""
    for n in 1, 2:
        library = lab.compile(f"double density(double t) {{ return {n}; }}", "libprops.so")
        lab.write(f"release-{n}/libprops.so", library)
    code = {"top": "double density(double);", "step": "R[2] = density(t);", "new": new}
    lab.fmu("m", [Y], link=["-L.", "-lprops"], **code)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(lab.folder / "release-1"))
    lab.up(hosts=2)
    lab.fleet("kill", "s-2")
    monkeypatch.setenv("LD_LIBRARY_PATH", str(lab.folder / "release-2"))
    lab.fleet("start", "s-2")
    first = lab.submit(lab.scenario("run", {"a": "m"}))
    assert lab.columns(first)["a.y"][-1] == 1
    monkeypatch.setenv("LD_LIBRARY_PATH", str(lab.folder / "release-1"))
    return first


def pause_and_submit(lab, first):
    """A rerun and a plain run. After 10 s of silence s-2's platform is current, so no command is used."""
    fleet = Fleet(lab.dir)
    fleet.wait_ready("s-2")
    with Client(fleet.profile) as client:
        runs = client.status(first)
        fleet.pause("s-1")
        return client.rerun(runs).runs[0].id, client.submit(lab.folder / "run.toml").runs[0].id


def test_no_run_leaves_the_platform_of_a_host_that_is_only_silent(lab, monkeypatch):
    first = two_platforms(lab, monkeypatch)
    rerun, plain = pause_and_submit(lab, first)
    time.sleep(12)  # for the host to count as away, and twice the time after which a run is pinned afresh
    lab.fleet("resume", "s-1")
    assert (lab.wait(rerun)["state"], lab.columns(plain)["a.y"][-1]) == ("finished", 1)


@pytest.mark.heavy
def test_nor_that_of_a_host_that_is_still_taking_in_their_replaced_build(lab, monkeypatch):
    hold = lab.folder / "hold"
    first = two_platforms(lab, monkeypatch, new=f'while (!access("{hold}", F_OK)) usleep(10000);')
    rerun, plain = pause_and_submit(lab, first)
    lab.fleet("kill", "s-1")
    lab.fmu("m", [Y], step="R[2] = 10;")
    shutil.rmtree(lab.dir / "nodes/s-1/data")
    hold.touch()
    lab.fleet("start", "s-1")
    time.sleep(12)
    hold.unlink()
    assert (lab.wait(rerun)["state"], lab.columns(plain)["a.y"][-1]) == ("finished", 1)
