"""Scouts on a real fleet, with models that resist being copied or choke on guesses."""

import time

import pytest
from support import fmus
from support.fleets import Night
from support.lab import Lab, U, Y, var

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet

ON_GUESSES = {
    "crash": "*(volatile int *)8 = 0;",
    "hang": "for (;;) sleep(1000);",
    "spin": 'for (;;) __asm__ volatile("");',
    "error": "return 3;",
    "nan": "R[2] = NAN;",
}
UNCOPIABLE = {"threads": "threads", "thread_pool": "threads", "reads_file": "files"}
STEPS = 150
CAP_CORES = 0.02

FLEET = f"""
[brokers]
count = 1
[suppliers.ash]
hosts = 1
round_trip_ms = 20
models = "models/ash"
scouts = true
[suppliers.birch]
hosts = 1
round_trip_ms = 20
models = "models/birch"
scouts = true
defaults = {{ images = false, parameters = ["*"], paths = ["path"] }}
policy.writes_file.shared_paths = ["FOLDER"]
[suppliers.capped]
hosts = 1
round_trip_ms = 20
models = "models/capped"
scouts = true
scout_cores = {CAP_CORES}
[suppliers.unwilling]
hosts = 1
round_trip_ms = 20
models = "models/unwilling"
"""


def build_choking(folder, name, failure):
    """A lag like `plain` that works out its partner's output too, and fails if its input is far from that.

    So no real step fails, and the first guesses always do, whichever scout answers first.
    """
    starts = {"gain": 1, "y0": 0, "at_step": 0, "limit": 0}
    parameters = [var(key, ref, "parameter", start) for ref, (key, start) in enumerate(starts.items(), 3)]
    step = f"""if (R[6] && fabs(R[1] - R[7]) > R[6]) {{ {failure} }}
        R[7] += h * (R[2] - R[7] + sin(t));
        R[2] += h * (R[3] * R[1] - R[2] + sin(t));"""
    code = {"get": "if (!m->s.k) R[2] = R[4];", "step": step}
    Lab(folder).fmu(name, [U, Y, *parameters], supplier="birch", **code)


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    folder = tmp_path_factory.mktemp("scouts")
    models = {
        "ash": ["plain"],
        "birch": ["plain", "writes_file", *UNCOPIABLE],
        "unwilling": ["plain"],
    }
    for supplier, names in (models | {"capped": ["plain"]}).items():
        (folder / "models" / supplier).mkdir(parents=True)
        for name in names:
            fmus.build(name, folder / "models" / supplier)
    for name, failure in ON_GUESSES.items():
        build_choking(folder, name, failure)
    (folder / "fleet.toml").write_text(FLEET.replace("FOLDER", str(folder)))
    with Fleet.up(folder / "fleet.toml", folder / "fleet") as fleet, Client(fleet.profile) as client:
        yield Night(folder, [], fleet, client)


def loop_with(night, model, parameters="", steps=STEPS):
    file = night.folder / f"{model.replace('/', '-')}.toml"
    file.write_text(f"""
        step = 0.02
        stop = {steps * 0.02}
        units.a = {{ model = "ash/plain", parameters = {{ gain = 1, y0 = 0 }} }}
        units.b = {{ model = "{model}", parameters = {{ gain = -0.5, y0 = 5, at_step = -1{parameters} }} }}
        connections = [{{ from = "a.y", to = "b.u" }}, {{ from = "b.y", to = "a.u" }}]
    """)
    return file


def finish(night, files):
    return night.client.wait(night.client.submit(files).batch)


def test_models_that_fail_only_on_guesses_give_the_right_result(night):
    files = [loop_with(night, f"birch/{name}", ", limit = 0.25", steps=400) for name in ON_GUESSES]
    runs = finish(night, files)
    night.assert_matches_reference(runs, files)
    assert all(run.loops[0].scout_steps_per_step > 0 and not run.recoveries for run in runs)
    # The guesses did fail. A scout that spins is ended by its CPU time, which it may not get during the run.
    assert {run.name for run in runs if not run.loops[0].failed_windows} <= {"birch-spin"}


def test_models_that_cannot_be_copied_step_in_lockstep_and_status_says_why(night):
    paths = {"reads_file": ', path = "/bin/sh"'}  # any of the host's that stays the same
    files = [loop_with(night, f"birch/{name}", paths.get(name, "")) for name in UNCOPIABLE]
    runs = finish(night, files)
    night.assert_matches_reference(runs, files)
    for run, word in zip(runs, UNCOPIABLE.values(), strict=True):
        assert run.loops[0].scouts_off.startswith("birch: a model uses") and word in run.loops[0].scouts_off


@pytest.mark.parametrize("name", UNCOPIABLE)
def test_models_check_and_submit_say_which_models_cannot_be_copied(night, name):
    assert "scouts impossible: a model uses" in night.convoy("models", f"birch/{name}").stdout
    file = loop_with(night, f"birch/{name}", steps=2)
    for command in "check", "submit":
        done = night.convoy(command, file)
        said = " ".join((done.stdout + done.stderr).split())
        assert "b (birch)" in said and UNCOPIABLE[name] in said and "without scouts" in said


def test_a_model_that_logs_in_its_own_folder_keeps_its_scouts_and_logs_each_step_once(lab):
    logs = f"""write(N[0], ".", 1); R[2] += h * (1 - R[1]);
        if (m->s.k == {STEPS}) R[2] = lseek(N[0], 0, SEEK_END);"""
    lab.fmu("logs", [U, Y], top="#include <fcntl.h>", leave='N[0] = creat("log", 0600);', step=logs)
    lab.fmu("lag", [U, Y], supplier="t", step="R[2] += h * (R[1] - R[2]);")
    lab.up(round_trip_ms=20, more="scouts = true\ndefaults.images = false")
    wires = [("a.y", "b.u"), ("b.y", "a.u")]
    run = lab.submit(lab.scenario("run", {"a": "logs", "b": "t/lag"}, wires, 0.02, STEPS * 0.02))
    assert lab.columns(run)["a.y"][-1] == STEPS
    (loop,) = (status := lab.status(run))["loops"]
    off = loop["scouts_off"]  # a scout that gets to the last step may be ended there, for its `lseek`
    assert loop["scout_steps_per_step"] > 0 and (not off or off.endswith("(system call 8)"))
    assert not status["recoveries"] and not status["notes"]  # or a second copy may have outvoted a longer log


def test_a_model_that_logs_to_a_shared_path_gets_no_scouts_and_logs_each_step_once(night):
    journal = night.folder / "journal"
    files = [loop_with(night, "birch/writes_file", f', path = "{journal}"')]
    (run,) = finish(night, files)
    assert journal.read_text().split() == [str(step) for step in range(1, STEPS + 1)]
    night.assert_matches_reference([run], files)
    assert run.loops[0].scout_steps_per_step == 0 and "a shared path" in run.loops[0].scouts_off


def test_status_names_the_supplier_that_has_no_scouts(night):
    (run,) = finish(night, [loop_with(night, "unwilling/plain", steps=20)])
    assert (run.loops[0].scouts_off, run.loops[0].scout_cpu_s) == ("not switched on by unwilling", 0)


def test_scouts_keep_to_their_owners_cap(night):
    def used_s(supplier):
        return next(host.scout_cpu_s for host in night.client.hosts() if host.supplier == supplier)

    batch = night.client.submit([loop_with(night, "capped/plain", steps=10**7)] * 12).batch
    night.until(batch, lambda run: used_s("capped") > 0)
    time.sleep(3)  # the first forks
    before_s, began_s = used_s("capped"), time.monotonic()
    time.sleep(5)
    spent_s, span_s = used_s("capped") - before_s, time.monotonic() - began_s
    night.client.cancel(batch)
    assert spent_s < 1.5 * CAP_CORES * (span_s + 1)
