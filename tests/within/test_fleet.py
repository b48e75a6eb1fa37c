"""On real processes, a coupled run has the reference's bits, whatever is killed meanwhile.

The run is too long to end, so no fault can race that. Its whole spans are those of any shorter run.
"""

import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace
from support import snippets
from support.fleets import Night
from support.web import chromium, opened

from convoy.client.api import Client, load_scenarios
from convoy.client.results.selection import Selection
from convoy.errors import Refused
from convoy.fleet.fleet import Fleet
from convoy.reference.results import reference_results

SPAN = 500
SUPPLIER = 'hosts = 2\nround_trip_ms = 20\nmodels = "models/{0}"\nscouts = true\nexact_state = true\n'
SUPPLIER += "defaults.hang_timeout_s = 3\n"
# It turns its input's last bits into noise, as an adaptive solver does.
STEP = """
static long k; long bits; memcpy(&bits, &u, 8);
if (gain == 0.7 && k == 600) for (volatile int always = 1; always;) {}
y += (fabs(++k % 700 - 350.0) / 100 + gain * u / (1 + fabs(u) / 4) - y) / 20 + bits % 1009 * 1e-13;
"""
LOOP = """
step = 1
stop = 1000000
units.a = {model = "ash/noisy", parameters = {gain = 0.9}}
units.b = {model = "birch/noisy", parameters = {gain = -0.8}}
connections = [{from = "a.y", to = "b.u"}, {from = "b.y", to = "a.u"}]
figures.top = {signal = "a.y", take = "max"}
"""
COUPLING = ["coupling.within=1e-5", "coupling.within_change=0.1", f"coupling.span_steps={SPAN}"]


@pytest.fixture
def night(tmp_path):
    text = "[brokers]\ncount = 3\n"
    for name in "ash", "birch":
        snippets.build(tmp_path / "models" / name / "noisy.fmu", top="#include <math.h>", step=STEP)
        text += f"[suppliers.{name}]\n{SUPPLIER.format(name)}"
    (tmp_path / "fleet.toml").write_text(text)
    (file := tmp_path / "loop.toml").write_text(LOOP)
    with Fleet.up(tmp_path / "fleet.toml", tmp_path / "fleet") as fleet, Client(fleet.profile) as client:
        yield Night(tmp_path, [file], fleet, client)


def kill_scouts(fleet):
    """Gives how many there were."""
    count = 0
    for pid in (pid for node in fleet.status() for pid in node.pids):
        with suppress(OSError):
            if Path(f"/proc/{pid}/comm").read_text() == "convoy-scout\n":
                os.kill(pid, signal.SIGKILL)
                count += 1
    return count


def test_commands_couple_a_run_say_so_everywhere_and_show_what_it_cost(night, tmp_path):
    short = [night.scenarios[0], "--set", "stop=300"]
    coupled = [*short, *(word for each in COUPLING for word in ("--set", each))]
    exact = night.json("submit", *short)["batch"]
    submitted = night.json("submit", *coupled, "--wait")
    batch, said = submitted["batch"], "not exact: coupled with within = 1e-05 and within_change = 0.1"
    (run,) = night.json("status", batch)["runs"]
    assert run["coupling"]["within"] == night.json("report", batch)["runs"][0]["coupling"]["within"] == 1e-5
    assert said in submitted["notes"][0] and said in night.convoy("status", run["id"]).stdout
    assert "not exact" in night.convoy("status", batch).stdout
    for name in "r.xml", "r.html", "r.csv":
        assert said in night.convoy("report", batch, "-o", tmp_path / name).stdout
        assert said in (tmp_path / name).read_text()

    sizes = [night.json("check", *each)["result_bytes"] // 301 for each in (short, coupled)]
    assert sizes == [2 * 8, 2 * 8 + 2 * 2]  # the room that brokers keep for a row

    night.convoy("results", batch, "--inputs", "-o", tmp_path / "got.csv")
    assert said in night.convoy("reference", *coupled, "--inputs", "-o", tmp_path / "right.csv").stderr
    assert (tmp_path / "got.csv").read_text() == (tmp_path / "right.csv").read_text()
    rows = night.client.result(batch, inputs=True).table()
    assert 0 < abs(rows["a.u"].to_numpy()[1:] - rows["b.y"].to_numpy()[:-1]).max() < 0.01

    night.client.wait(exact)
    (pair,) = night.json("compare", exact, batch)["runs"]
    assert {"what": "coupling", "before": None, "after": said} in pair["changes"]
    assert [each["what"] for each in pair["outcomes"]] == ["figure top"] and pair["differences"]

    endless = night.client.submit(load_scenarios(night.scenarios, set=COUPLING)).batch
    night.until(endless, lambda run: (run.saved_step or 0) > 0)
    night.fleet.kill("broker-1", "broker-2")
    assert night.until(endless, lambda run: run.saved_step is None).coupling.share == 1e-5


def test_a_model_that_hangs_fails_the_run_and_the_reference_at_its_step(night, tmp_path):
    words = [
        word for each in (*COUPLING, "stop=900", "units.a.parameters.gain=0.7") for word in ("--set", each)
    ]
    (run,) = night.client.wait(night.json("submit", *night.scenarios, *words)["batch"])
    assert '"a" (ash/noisy) hung, and did so again in a new scout, at step 601,' in run.error
    assert SPAN <= run.saved_step <= 600
    options = "--hang-timeout", 1, "-o", tmp_path / "r.csv"
    assert (
        "a hung twice at step 601"
        in night.convoy("reference", *night.scenarios, *words, *options, expect=1).stderr
    )


def test_the_dashboard_says_so(night):
    (run,) = night.client.submit(load_scenarios(night.scenarios, set=[*COUPLING, "stop=50"])).runs
    batch = night.client.wait(run.id)[0].batch
    with chromium() as browser, opened(browser, night.fleet.profile) as page:
        page.goto(f"{page.origin}#/batch/{batch}")
        page.locator("a.run-row", has_text="not exact").click()
        page.get_by_text("Not exact: coupled with within = 0.00001 and within_change = 0.1.").wait_for()


def test_lost_masters_hosts_and_scouts_change_no_bit(night):
    (scenario,) = load_scenarios(night.scenarios, set=COUPLING)
    with pytest.raises(Refused, match="without --no-scouts"):
        night.client.submit([scenario], scouts=False)
    batch = night.client.submit([scenario]).batch

    def two_more_spans():
        step = night.until(batch, lambda run: run.saved_step is not None).saved_step + 2 * SPAN
        return night.until(batch, lambda run: (run.saved_step or 0) >= step)

    night.fleet.kill(two_more_spans().master)
    night.fleet.kill(two_more_spans().units["b"].host)
    night.until(batch, lambda run: run.recoveries)  # two spans may have been on their way at the kill
    two_more_spans()
    night.client.pause(batch)
    assert night.until(batch, lambda run: run.pause).coupling == scenario.within
    night.client.resume(batch)
    two_more_spans()
    night.until(batch, lambda _: kill_scouts(night.fleet))
    two_more_spans()
    night.client.cancel(batch)
    (run,) = night.client.wait(batch)
    result, steps = night.client.result(run, partial=True), run.saved_step // SPAN * SPAN
    assert run.recoveries and result.manifest().scenario.coupling == scenario.within
    with reference_results([replace(scenario, stop_s=steps)], night.folder / "models", Selection()) as (
        right,
    ):
        for name in "a.y", "b.y":
            assert result.table()[name][: steps + 1].to_pylist() == right.table()[name].to_pylist()
