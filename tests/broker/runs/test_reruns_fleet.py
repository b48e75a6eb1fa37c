"""A rerun never finishes in silence with other bits than its original's."""

import json

import pytest
from msgspec.structs import replace
from support.lab import GAIN, Y, var

from convoy.client.api import Client
from convoy.scenario.model.definition import Original
from convoy.scenario.resolve.unresolve import pinned

# With its default gain it does not start, so no probe sees the library, or anything after row 0.
OPENS = {
    "top": "#include <dlfcn.h>\nstatic double (*density)(double);",
    "new": 'density = dlsym(dlopen("libprops.so", RTLD_NOW), "density");',
    "leave": "if (R[3] == 1) return 3;",
    "step": "R[2] = density(t); if (R[2] < 0) return 3;",
}


def install(lab, body):
    content = lab.compile(f"double density(double t) {{ return {body}; }}", "libprops.so")
    (lab.folder / "system").mkdir(exist_ok=True)
    lab.write("new", content).replace(lab.folder / "system/libprops.so")


@pytest.fixture
def start(lab, monkeypatch):
    def start(body, stop=1, **fleet):
        install(lab, body)
        monkeypatch.setenv("LD_LIBRARY_PATH", str(lab.folder / "system"))
        lab.fmu("m", [var("x", 4, "output"), Y, GAIN], **OPENS)
        lab.up(**fleet)
        return lab.wait(lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}, stop=stop)))

    return start


def rerun(lab, run, *options):
    done = lab.convoy("rerun", run["id"], "--json", *options)
    assert not done.returncode, done.stderr
    return lab.wait(json.loads(done.stdout)["runs"][0]["id"])


def test_a_rerun_fails_if_a_library_that_no_probe_saw_has_changed_its_bits(lab, start):
    first = start("t", stop=3000, brokers=3)
    install(lab, "t > 2499.95 ? 0 : t")
    second = rerun(lab, first)
    assert second["state"] == "failed"
    assert f"bits of {first['id']}, which it repeats: a.y differs at step 25,001" in second["error"]
    assert rerun(lab, second, "--failed")["error"] == second["error"]
    assert rerun(lab, second, "--current-models")["state"] == "finished"
    install(lab, "t > 5000 ? 0 : t")
    alike = rerun(lab, second)
    assert (alike["state"], alike["notes"]) == ("finished", [])


def test_a_rerun_of_a_failed_run_may_differ_and_says_so(lab, start):
    first = start("t > 0.5 ? -1 : 1")
    install(lab, "2")
    second = rerun(lab, first, "--failed")
    assert (first["state"], second["state"]) == ("failed", "finished")
    assert "a.y differs at step 1. That run had failed." in second["notes"][-1]


def test_a_rerun_whose_original_is_gone_finishes_and_says_so(lab, start):
    first = start("t")
    with Client(lab.dir / "profile.toml") as client:
        scenario = pinned(client.job(first["id"]).plan)
        client.delete(first["id"])
        for name in first["id"], first["batch"], "nothing":
            (run,) = client.wait(client.submit(replace(scenario, original=Original(name, "finished", 10))))
            assert run.state == "finished"
            assert "not compared" in run.notes[-1]


def test_more_room_for_texts_is_no_difference(lab):
    texts = [var(name, ref, "output", kind="String") for name, ref in (("s", 5), ("t", 6))]
    lab.fmu("m", [*texts, Y], step="R[2] += h;")
    lab.up()
    first = lab.wait(lab.submit(lab.scenario("run", {"a": "m"})))
    lab.down()
    lab.up(more="defaults.text_bytes = 1024")
    second = rerun(lab, first)
    with Client(lab.dir / "profile.toml") as client:
        assert client.job(second["id"]).plan.row_cells > client.job(first["id"]).plan.row_cells
    assert (second["state"], second["notes"]) == ("finished", [])


def test_a_rerun_is_compared_with_all_rows_of_a_run_that_was_still_under_way(lab, start, monkeypatch):
    """Bug 2561. The library changes between the original's end and the rerun's start."""
    start("t")
    with Client(lab.dir / "profile.toml") as client:
        first = client.submit(lab.folder / "run.toml")
        early, submit = replace(client.run(first), state="running", saved_step=2), client._submit

        def submit_late(*arguments):
            client.wait(first)
            install(lab, "t > 0.55 ? 0 : t")
            return submit(*arguments)

        monkeypatch.setattr(client, "_submit", submit_late)
        (second,) = client.wait(client.rerun([early]))
    assert second.state == "failed" and "a.y differs at step 7" in second.error


def test_a_cancelled_rerun_with_more_rows_than_its_original_is_itself_the_original(lab, start):  # bug 2904
    first = start("t")
    with Client(lab.dir / "profile.toml") as client:
        short = replace(client.run(first["id"]), state="cancelled", saved_step=2)
        (second,) = client.wait(client.rerun([short]))
        install(lab, "t > 0.55 ? 0 : t")
        (third,) = client.wait(client.rerun([replace(second, state="cancelled", saved_step=9)]))
    assert third.state == "failed" and f"bits of {second.id}" in third.error


@pytest.mark.parametrize("fate", ["failed", "deleted", "kept"])
def test_a_cancelled_rerun_hands_on_no_original_that_can_fail_nothing(lab, start, fate):  # bug 3160
    first = start("t")["id"]
    with Client(lab.dir / "profile.toml") as client:
        original = replace(client.run(first), state="failed" if fate == "failed" else "finished")
        (second,) = client.wait(client.rerun([original]))
        if fate == "deleted":
            client.delete(first)
        install(lab, "2 * t")
        (third,) = client.wait(client.rerun([replace(second, state="cancelled", saved_step=5)]))
    assert third.state == "failed" and f"bits of {first if fate == 'kept' else second.id}" in third.error
