"""A customer's own FMU in a loop with a supplier's, hosted by the command or the client that waits for it."""

import os
import subprocess
import sys
from contextlib import suppress

import psutil
import pytest
from support import fmus, snippets
from support.fleets import convoy
from support.trust import fleet_of
from support.waiting import until

from convoy.client.api import Client
from convoy.errors import Refused

ME = "engineer@korvath"
HELD_AT = 30
LOOP = """
step = 0.1
stop = 6
[units.plant]
model = "s/plant"
[units.controller]
model = "./controller.fmu"
[[connections]]
from = "plant.y"
to = "controller.u"
[[connections]]
from = "controller.y"
to = "plant.u"
"""
PYTHON = """\
from pythonfmu import Fmi2Causality, Fmi2Slave, Fmi2Variability, Real
class Controller(Fmi2Slave):
    def __init__(self, **keywords):
        super().__init__(**keywords)
        self.u, self.y, self.gain = 0.0, 0.0, 1.0
        self.register_variable(Real("u", causality=Fmi2Causality.input))
        self.register_variable(Real("y", causality=Fmi2Causality.output))
        fixed = Fmi2Variability.fixed
        self.register_variable(Real("gain", causality=Fmi2Causality.parameter, variability=fixed))
    def do_step(self, t, h):
        if abs(t - 0.2) < 1e-6:
            print("printed at 0.2")
            self.log("logged at 0.2")
        self.y = (1 - self.u) / (self.gain if t > 0.45 else 1)
        return True
"""


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    folder = tmp_path_factory.mktemp("own")
    snippets.build(folder / "models/s/plant.fmu", step="y += h * (u - y);")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_CACHE_HOME", str(folder / "cache"))
        with fleet_of(folder, {"s": {"hosts": 2, "scouts": True}}, brokers=3, held_at=HELD_AT) as night:
            yield night


def write(folder, law="y = gain * (1 - u);", more="", top=""):
    snippets.build(folder / "controller.fmu", top, step=law)
    (folder / "loop.toml").write_text(LOOP + more)
    return folder / "loop.toml"


def write_python(folder, top=""):
    """`top` goes before the model's source, once it is built."""
    (folder / "law.py").write_text(PYTHON)
    subprocess.run([sys.executable, "-m", "pythonfmu", "build", "-f", "law.py"], cwd=folder, check=True)
    content = fmus.content_of(folder / "Controller.fmu") | {"resources/law.py": top + PYTHON}
    fmus.pack(folder / "controller.fmu", content)


def is_alive(process):
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != "zombie"
    return False


def digests(night, runs):
    assert {(run.state, run.error) for run in runs} == {("finished", None)}
    return [night.client.result(run).manifest().digest for run in runs]


def test_runs_stall_when_the_customer_is_killed_and_go_on_with_the_same_build_when_it_returns(
    night, tmp_path
):
    scenario = write(tmp_path, more=night.gate.unit())
    command = [sys.executable, "-m", "convoy", "submit", scenario, "--wait", "--id"]
    with subprocess.Popen([*command, "--profile", night.fleet.profile], stdout=subprocess.PIPE) as waiting:
        try:
            batch = waiting.stdout.readline().decode().strip()
            night.until(batch, night.gate.reached)
            hosting = psutil.Process(waiting.pid).children(recursive=True)
        finally:
            waiting.kill()
    assert hosting
    until(lambda: not any(map(is_alive, hosting)))
    stalled = night.until(batch, lambda run: run.state == "stalled")
    assert (stalled.waiting_for, stalled.saved_step) == ([ME], HELD_AT)

    first_build = (tmp_path / "controller.fmu").read_bytes()
    snippets.build(tmp_path / "controller.fmu", step="y = 7;")
    night.fleet.kill(stalled.master)
    night.gate.release()
    night.convoy("status", batch, "--wait", "--timeout", 120)
    night.fleet.start(stalled.master)
    (tmp_path / "controller.fmu").write_bytes(first_build)
    night.assert_matches_reference(night.client.status(batch), [scenario])
    until(lambda: not [model for model in night.client.models().models if model.supplier == ME])


def test_python_checks_sweeps_and_reruns_and_an_edit_changes_only_later_batches(night, tmp_path):
    (tmp_path / "old").mkdir()
    snippets.build(tmp_path / "old/controller.fmu", step="y = gain * (2 - u);")
    grid = '"controller.model" = ["./controller.fmu", "./old/controller.fmu"]\n"controller.gain" = [1, 2]'
    scenario = write(tmp_path, more=f"[sweep.grid]\n{grid}")
    with Client(night.fleet.profile) as client:
        assert len(client.check(scenario).jobs) == 4
        before = client.wait(client.submit(scenario))
        night.assert_matches_reference(before, [scenario])
        snippets.build(tmp_path / "controller.fmu", step="y = gain * (3 - u);")
        after = client.wait(client.submit(scenario))
        night.assert_matches_reference(after, [scenario])
    assert len(set(digests(night, before + after))) == 6
    with Client(night.fleet.profile) as client:
        assert digests(night, client.wait(client.rerun(before[0]))) == digests(night, before[:1])
    with Client(night.fleet.profile) as client:
        table = client.result(after[0], inputs=True).table().to_pydict()
    assert table["controller.u"][1:] == table["plant.y"][:-1]


def test_a_python_models_log_and_traceback_reach_the_terminal_once(night, tmp_path):
    scenario = write(tmp_path)
    write_python(tmp_path)
    said = night.convoy("submit", scenario, "--wait", "--json").stderr
    assert said.count("controller: printed at 0.2") == said.count("logged at 0.2") == 1
    night.assert_matches_reference(night.client.status("last"), [scenario])

    command = [sys.executable, "-m", "convoy", "submit", scenario, "--wait", "--profile", night.fleet.profile]
    failed = subprocess.run(
        [*command, "--set", "units.controller.parameters.gain=0"], capture_output=True, text=True
    )
    assert failed.returncode == 1
    assert (
        failed.stderr.count('law.py", line 14, in do_step') == failed.stderr.count("ZeroDivisionError: ") == 1
    )
    assert "division" not in night.client.run("last").error


def test_a_python_model_that_cannot_be_imported_fails_its_run_and_waits_for_no_licence(night, tmp_path):
    scenario = write(tmp_path)
    write_python(tmp_path, "import not_installed\n")
    said = night.convoy("submit", scenario, "--timeout", 120, expect=1).stderr
    assert "No module named 'not_installed'" in said
    assert night.client.run("last").state == "failed"


def test_a_model_that_does_not_repeat_itself_saves_no_row_that_differs(night, tmp_path):
    random = 'if (gain == 2 && t > 1) read(open("/dev/urandom", O_RDONLY), &drawn, 4); y = drawn;'
    scenario = write(tmp_path, random, top="static unsigned drawn;")
    night.convoy("submit", scenario, "--wait", "--set", "units.controller.parameters.gain=2", expect=1)
    run = night.client.run("last")
    assert run.state == "failed" and "repeat" in run.error and run.saved_step <= 11


def test_a_host_that_dies_under_a_waiting_client_is_started_again(night, tmp_path):
    night.gate.hold_at(HELD_AT)
    scenario = write(tmp_path, more=night.gate.unit())
    with Client(night.fleet.profile) as client:
        batch = client.submit(scenario)
        night.until(batch, night.gate.reached)
        agent = psutil.Process(client.own_host._agent.pid)
        assert os.path.isdir(scratch := agent.cmdline()[-1])
        agent.kill()
        night.gate.release()
        night.assert_matches_reference(client.wait(batch), [scenario])
    assert not os.path.exists(scratch)


def test_bad_files_are_refused_by_their_paths(night, tmp_path):
    scenario = write(tmp_path)
    (tmp_path / "broken.fmu").write_text("no archive")
    for model, words in {
        "./broken.fmu": "broken.fmu cannot be hosted: ",
        "./absent.fmu": "absent.fmu is not there",
        "./loop.toml": "loop.toml is no FMU",
        "controller.fmu": "begin with ./ for a file of your own",
        f"{ME}/controller-0123456789ab": "have no copy on this machine",
    }.items():
        scenario.write_text(LOOP.replace("./controller.fmu", model))
        with Client(night.fleet.profile) as client, pytest.raises(Refused, match=words):
            client.submit(scenario)


def test_a_path_counts_from_the_file_that_has_it_and_reference_needs_no_folder_of_models(tmp_path):
    snippets.build(tmp_path / "car/controller.fmu", step="y = 5;")
    snippets.build(tmp_path / "other.fmu", step="y = 6;")
    (tmp_path / "car/base.toml").write_text('step = 1\nstop = 1\nunits.c.model = "./controller.fmu"')
    (tmp_path / "runs").mkdir()
    (tmp_path / "runs/variant.toml").write_text('base = "../car/base.toml"')
    for more, last in ((), "5"), (("--set", "units.c.model=./other.fmu"), "6"):
        convoy("reference", "runs/variant.toml", "-o", "out.csv", *more, cwd=tmp_path)
        assert float((tmp_path / "out.csv").read_text().split(",")[-1]) == float(last)
