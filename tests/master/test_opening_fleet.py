"""Real models that start with difficulty, on a fleet."""

import pytest
from support.lab import U, Y, tells_of_a_failed_start, var
from support.waiting import has_ended, until

from convoy import Client

AT = var("at", 3, "parameter", 0)


def test_a_licence_that_is_refused_now_and_then_changes_no_bit(lab):
    answers = lab.write("answers", "")  # a letter for each request: n refuses
    ask = f"""FILE *f = fopen("{answers}", "r+"); int c;
        while ((c = fgetc(f)) == '-') {{}}
        if (c != EOF) {{ fseek(f, -1, SEEK_CUR); fputc('-', f); }}
        fclose(f); if (c == 'n') return 3;"""
    lab.fmu("m", [U, Y, AT], setup="R[4] = has_stop;", enter=ask, step="R[2] += 1 + R[4];")
    lab.up()
    for letters in "nyn", "nynynyn", "nnyn":
        answers.write_text(letters)
        assert lab.run({"a": ("m", "parameters = { at = 1 }")})["a.y"][-1] == 10
        assert answers.read_text().startswith("-")


def test_a_busy_licence_stalls_a_run_and_a_bad_parameter_fails_one(lab):
    busy = lab.folder / "busy"
    lab.fmu("m", [U, Y, AT], enter=f'if (R[3] < 0 || !access("{busy}", F_OK)) return 3;', step="R[2] += 1;")
    lab.up()
    bad = lab.wait(lab.submit(lab.scenario("bad", {"a": ("m", "parameters = { at = -1 }")})))
    assert bad["state"] == "failed" and "while initialising" in bad["error"]
    busy.touch()
    run = lab.submit(lab.scenario("good", {"a": ("m", "parameters = { at = 1 }")}))
    status = lab.wait(run, lambda status: status["state"] == "stalled" and status["notes"])
    assert status["state"] == "stalled" and "could not be started" in status["notes"][0]
    busy.unlink()
    assert lab.columns(run)["a.y"][-1] == 10


def test_a_model_that_closes_its_workers_descriptors_ends_its_run(lab):
    lab.fmu("m", [Y], step="if (m->s.k == 2) for (int fd = 3; fd < 64; fd++) close(fd);")
    lab.up(more="defaults.images = false")  # a runner's own have higher numbers
    status = lab.wait(lab.submit(lab.scenario("run", {"a": "m"}, stop=0.4)))
    assert status["state"] == "failed" and "keeps crashing its worker" in status["error"]


def test_a_text_that_the_owner_forbids_is_refused_at_submission(lab):
    text = [
        var(name, ref, "parameter", None, "String", attrs='start="mph"')
        for name, ref in [("unit", 5), ("file", 6)]
    ]
    lab.fmu("m", [Y, *text])
    lab.up(more='defaults.paths = ["file"]')
    for command in "check", "submit":
        done = lab.convoy(command, lab.scenario("car", {"a": ("m", 'parameters = { unit = "km/h" }')}))
        assert done.returncode == 2 and "could name a file" in done.stderr
    assert not lab.convoy(
        "check", lab.scenario("car", {"a": ("m", 'parameters = { file = "a/b" }')})
    ).returncode


def test_a_pending_step_is_awaited_and_its_outcome_counts(lab):
    status = """int fmi2GetStatus(Model *m, int kind, int *status) {
        *status = kind ? 4 : ++N[9] % 3 ? 5 : R[3];
        if (!*status) R[2] += 1;
        return 0; }"""
    lab.fmu("m", [Y, AT], xml={"flags": 'canRunAsynchronuously="true"'}, step="return 5;", top=status)
    assert lab.run({"a": "m"})["a.y"] == list(range(11))
    failed = lab.wait(lab.submit(lab.scenario("bad", {"a": ("m", "parameters = { at = 3 }")})))
    assert "reported an error at step 1" in failed["error"]


def test_a_model_that_misses_its_stop_time_in_step_1_is_told_it_and_no_other_failure_is_hidden(lab):
    fails = "if (R[3] == 2) abort(); if (!N[0] || R[3] == 1) return 3; R[2] += 1 + R[1];"
    lab.fmu("m", [U, Y, AT], setup="N[0] = has_stop;", leave="R[2] = N[0];", step=fails)
    lab.fmu("other", [U, Y], setup="N[0] = has_stop;", step="R[2] = N[0];")
    wires = [("a.y", "b.u"), ("b.y", "a.u")]
    assert lab.run({"a": "m", "b": "other"}, wires)["a.y"] == list(range(1, 12))
    stop = '[stops.at_once]\nsignal = "a.y"\nmax = -1'
    assert lab.run({"a": "m"}, more=stop)["a.y"] == [0]
    status = lab.wait(lab.submit(lab.scenario("bad", {"a": ("m", "parameters = { at = 1 }")})))
    assert (status["saved_step"], status["notes"]) == (0, []) and "an error at step 1" in status["error"]
    status = lab.wait(lab.submit(lab.scenario("bad", {"a": ("m", "parameters = { at = 2 }")})))
    assert status["saved_step"] == 0 and "when rebuilt, at step 1" in status["error"]
    assert (
        "needs_stop = true" in lab.wait(lab.submit(lab.scenario("slow", {"a": ("m", "step = 0.2")})))["error"]
    )
    assert lab.run({"a": ("m", "step = 0.2\nneeds_stop = true")})["a.y"][-1] == 6


@pytest.mark.parametrize("fails", ["return 3;", "abort();"])
def test_a_unit_that_only_misses_its_stop_time_is_not_blamed_for_anothers_failure_in_step_1(lab, fails):
    lab.fmu("needy", [Y], setup="N[0] = has_stop;", step="if (!N[0]) return 3;")
    lab.fmu("bad", [Y, AT], step=f"if (R[3]) {fails}")
    lab.up()
    status = lab.wait(
        lab.submit(lab.scenario("run", {"a": "needy", "b": ("bad", "parameters = { at = 1 }")}))
    )
    assert status["saved_step"] == 0 and status["error"].startswith('Unit "b"')
    done = lab.convoy("reference", "run.toml", "--models", "models", "-o", "right.csv")
    # On a busy machine, lines of progress come first. Each begins with the time.
    assert next(line for line in done.stderr.splitlines() if not line[:1].isdigit()).startswith("run: b ")


@pytest.mark.parametrize(("needy", "other"), [("", "abort();"), ("return 3;", "")])
def test_one_passing_trouble_in_step_1_costs_no_unit_its_stop_time(lab, needy, other):
    once = f'if (R[3] && !unlink("{lab.write("once", "")}"))'
    step = "if (!N[0]) return 3;" + (once + needy) * bool(needy)
    lab.fmu("needy", [Y, AT], setup="N[0] = has_stop;", step=step)
    lab.fmu("other", [Y, AT], step=(once + other) * bool(other))
    lab.run({name: (model, "parameters = { at = 1 }") for name, model in (("a", "needy"), ("b", "other"))})
    assert not (lab.folder / "once").exists()


def test_a_busy_licence_stalls_the_run_of_a_model_that_does_not_start_on_its_defaults(lab):
    busy = lab.folder / "busy"
    lab.fmu("m", [U, Y, AT], enter=f'if (!R[3] || !access("{busy}", F_OK)) return 3;', step="R[2] += 1;")
    lab.up(hosts=2)
    scenario = lab.scenario("good", {"a": ("m", "parameters = { at = 1 }")})
    assert lab.columns(lab.submit(scenario))["a.y"][-1] == 10
    busy.touch()
    assert lab.wait(run := lab.submit(scenario), tells_of_a_failed_start)["state"] == "stalled"
    busy.unlink()
    assert lab.columns(run)["a.y"][-1] == 10


def test_a_busy_licence_stalls_the_very_first_run_of_such_a_model(lab):
    busy = lab.write("busy", "")
    lab.fmu("m", [U, Y, AT], enter=f'if (!R[3] || !access("{busy}", F_OK)) return 3;')
    lab.up()
    run = lab.submit(lab.scenario("good", {"a": ("m", "parameters = { at = 1 }")}))
    assert (
        lab.wait(run, lambda status: status["state"] == "stalled" and status["notes"])["state"] == "stalled"
    )
    busy.unlink()
    assert lab.wait(run)["state"] == "finished"


def test_a_model_that_could_ask_for_no_licence_and_never_starts_fails_its_run_at_once(lab):
    lab.fmu("m", [Y], enter="return 3;")
    lab.up()
    assert lab.wait(lab.submit(lab.scenario("run", {"a": "m"})))["state"] == "failed"


def test_a_model_that_misses_its_stop_time_in_step_1_only_with_a_parameter_runs(lab):
    lab.fmu("m", [Y, AT], setup="N[0] = has_stop;", step="if (R[3] && !N[0]) return 3;")
    assert lab.run({"a": ("m", "parameters = { at = 1 }")}) == lab.reference()


def test_a_stop_time_past_a_models_data_fails_the_run_and_is_not_taken_for_its_hosts_trouble(lab):
    lab.fmu("cycle", [U, Y], setup="if (!has_stop || stop > 1800) return 3;", step="R[2] += h;")
    lab.up()
    status = lab.wait(lab.submit(lab.scenario("long", {"a": "cycle"}, step=1, stop=2000)), seconds=60)
    assert status["state"] == "failed" and "while initialising" in status["error"]


@pytest.mark.heavy
def test_an_error_fails_its_run_on_the_only_host_though_that_drains(lab):
    lab.fmu("m", [U, Y, AT], step="if (R[3] && m->s.k == 500) return 3;")
    gate = lab.gate(100)
    lab.up()
    units = {"a": ("m", "parameters = { at = 1 }")}
    lab.wait(run := lab.submit(lab.scenario("run", units, stop=100, more=gate.unit("a.u"))), gate.reached)
    lab.convoy("host", "drain", "--config", lab.dir / "nodes/s-1/host.toml", "--timeout", 1)
    with Client(lab.dir / "profile.toml") as client:
        until(lambda: any(host.draining for host in client.hosts()))
    gate.release()
    status = lab.wait(run, lambda status: has_ended(status) or "No host of s" in str(status["notes"]))
    assert status["state"] == "failed"
