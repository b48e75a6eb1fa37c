"""`convoy host replay` and `convoy host usage`, on a fleet."""

import json
import re
import time

import fmpy.util
import pytest
from support.lab import GAIN, Lab, U, Y, source
from support.waiting import find

from convoy.host.base import checked_file
from convoy.host.base.replay_files import QUESTION, REPLAYS, page_file
from convoy.host.owner import config
from convoy.wire.messages.saved_inputs import AskInputs, SavedInputs

STEP = """R[2] += h * (R[1] - R[2]);
    if (tell) tell(0, 0, "debug", m->s.k == 7 ? "the seventh step" : 0);
    if (m->s.k == R[3]) return 3;
    if (m->s.k == -R[3]) abort();
    if (m->s.k == 9 && R[3] > 1000 && getenv("HOME")[1] == 'p') return R[3] > 2000 ? abort(), 3 : 3;"""
LEAVE = "if (!R[3] || R[1] == 42) return 3;"
WIRES = [("other.y", "a.u", "factor = 3\ndelay_steps = 2"), ("a.y", "b.u"), ("b.y", "other.u")]


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("replay"))
    code = source([U, Y, GAIN], 3, top="void (*tell)();", step=STEP, leave=LEAVE)
    code = code.replace(
        "bool events) {", "bool events, bool b, void *c, long d, void *e, void *log) { tell = logs ? log : 0;"
    )
    lab.fmu("frail", [U, Y, GAIN], 3, binary=False, files={"binaries/x86_64-linux/m.so": lab.compile(code)})
    lab.fmu("wave", [U, Y], supplier="t", step="R[2] = sin(t) - R[1] / 8;")
    try:
        lab.up(brokers=3)
        yield lab
    finally:
        lab.down()


def host_file(lab, supplier="s"):
    return next(find(lab.dir, f"{supplier}-1/host.toml"))


def host(lab, *words):
    done = lab.convoy("host", *words, "--config", host_file(lab))
    return done.returncode, done.stdout + done.stderr


def ended(lab, gain, wires=WIRES, stop=5):
    units = {name: ("frail", f"parameters.gain = {each}") for name, each in (("a", gain), ("b", 0.5))}
    return lab.wait(lab.submit(lab.scenario("run", units | {"other": "t/wave"}, wires, stop=stop)))


def reference(run):
    return re.search(r"s-1-\w{10}", run["error"])[0]


@pytest.mark.parametrize(
    ("gain", "ending"), [(20, "a failed at step 20: DoStep returned Error"), (-20, "(Aborted) at step 20")]
)
def test_a_failure_comes_again_with_the_models_log_and_its_inputs(lab, gain, ending):
    status, said = host(lab, "replay", reference(run := ended(lab, gain)), "--csv", "inputs")
    assert status == 1 and "[debug] the seventh step" in said and ending in said and "differ" not in said
    lab.convoy("results", run["id"], "--partial", "-o", "out.csv")
    saved = lab.read("out.csv")
    a, b = (fmpy.util.read_csv(lab.folder / f"inputs/{unit}.csv") for unit in "ab")
    assert list(a["u"]) == [3 * saved["other.y"][max(step - 2, 0)] for step in range(1, 21)]
    assert list(a["time"]) == [step * 0.1 for step in range(20)] and list(b["u"]) == saved["a.y"][:19]
    assert json.loads((lab.folder / "inputs/a.json").read_text()) == {"gain": gain}
    assert "seventh" not in host(lab, "audit", reference(run))[1]


@pytest.mark.parametrize(("gain", "ending"), [(1500, "a failed at step 9"), (2500, "(Aborted) at step 9")])
def test_so_does_one_that_only_a_runner_shows(lab, gain, ending):  # bug 2425
    """Only there is HOME under /proc."""
    status, said = host(lab, "replay", reference(ended(lab, gain)), "--csv", "inputs")
    assert status == 1 and ending in said and "[debug] the seventh step" in said.partition("in runners")[2]


def test_a_failure_before_row_0_comes_again_from_the_parameters(lab):
    status, said = host(lab, "replay", reference(ended(lab, 0)))
    assert status == 1 and "never began" in said and "a failed at step 0" in said


def test_one_that_its_inputs_caused_is_not_called_absent(lab):  # bug 3383
    status, said = host(lab, "replay", reference(ended(lab, 0.5, [("other.y", "a.u", "offset = 42")])))
    assert status == 1 and "own inputs may have caused it" in said


def test_it_says_so_if_the_failed_steps_inputs_were_never_saved(lab):
    status, said = host(lab, "replay", reference(ended(lab, 20, [("other.y", "a.u", "delay_steps = 0")])))
    assert status == 1 and "Step 20 was not reached: the saved inputs end at step 19" in said


def test_a_long_run_gives_its_saved_rows_again_until_it_is_deleted(lab):
    run = ended(lab, 0.5, WIRES[:1], stop=10_000)["id"]
    entries = json.loads(host(lab, "audit", run, "--json")[1])["entries"]
    started = next(each["reference"] for each in entries if each["units"] == ["a"])
    status, said = host(lab, "replay", started)
    assert status == 0 and "No model failed in 100,000 steps" in said
    assert not lab.convoy("delete", run).returncode
    assert "may have been deleted" in host(lab, "replay", started)[1]
    assert host(lab, "replay", "s-1-0000000000")[0] == 2


def test_a_supplier_gets_the_inputs_of_no_unit_but_its_own(lab):
    run, pages = ended(lab, 20)["id"], {}
    for unit in "a", "other":
        (folder := config.load(host_file(lab, "t")).data / REPLAYS / unit).mkdir(parents=True)
        checked_file.write(folder / QUESTION, AskInputs(run, unit))
        while not (page := checked_file.read(page_file(folder, 0), SavedInputs)):
            time.sleep(0.05)
        pages[unit] = page
    assert pages["a"] == SavedInputs(AskInputs(run, "a"), pages["a"].problem) and pages["other"].count == 20


def test_usage_adds_up_the_audit_log(lab):
    ended(lab, 20)
    entries = None
    while entries != (entries := json.loads(host(lab, "audit", "--last", 9999, "--json")[1])["entries"]):
        sums = json.loads(host(lab, "usage", "--json")[1])["usage"]
    copies = [each for each in entries if each["event"] in ("ended", "running")]
    assert {each["model"] for each in sums} == {"frail"} and "frail" in host(lab, "usage")[1]
    assert sum(each["instances"] for each in sums) == sum(len(each["units"]) for each in copies)
    assert sum(each["cpu_s"] for each in sums) == pytest.approx(sum(each["cpu_s"] for each in copies))
