"""On a fleet: no run finishes with rows that its models would not give again."""

import time

import pytest
from support.lab import U, Y, var


def test_a_model_that_draws_a_seed_which_no_probe_sees_fails_its_run(lab):
    lab.fmu(
        "sensor",
        [Y, var("noise", 3, "parameter", 0)],
        top="#include <sys/random.h>",
        new="getrandom(&N[0], 4, 0);",
        step="R[2] = 20 + (m->s.k > 6) * R[3] * rand_r((unsigned *)&N[0]) / RAND_MAX;",
    )
    lab.up()
    status = lab.wait(lab.submit(lab.scenario("run", {"a": ("sensor", "parameters = { noise = 0.5 }")})))
    assert status["state"] == "failed" and status["saved_step"] <= 6  # no row with noise
    assert status["error"].startswith('Unit "a" (s/sensor) does not repeat itself')


@pytest.mark.parametrize("policy", ["", "policy.m.warnings = false"], ids=["default", "kept at home"])
def test_a_model_whose_warnings_vary_fails_its_run_unless_they_stay_at_home(lab, policy):  # bug 2285
    step = "R[2] += h; if (R[3] > 1 && m->s.k > 6) { getrandom(&N[0], 4, 0); return N[0] & 1; }"
    lab.fmu("m", [Y, var("gain", 3, "parameter", 1)], top="#include <sys/random.h>", step=step)
    lab.up(more=policy)
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters.gain = 2")}, step=1, stop=300))
    status = lab.wait(run)
    if policy:
        assert lab.columns(run)["a.y"] == list(range(301)) and not status["warnings"]
    else:
        assert status["state"] == "failed" and "add `warnings = false`" in status["error"]


@pytest.mark.parametrize(("is_loop", "task_steps"), [(True, 1), (True, 100), (False, 1)])
def test_an_open_model_that_reads_the_clock_saves_no_row_that_another_suppliers_outage_changed(
    lab, is_loop, task_steps
):  # bug 4400
    watchdog = f"""struct timespec w; clock_gettime(CLOCK_MONOTONIC, &w);
        if (m->s.k > 1 && w.tv_sec - m->hidden > 3) N[0] = 1;
        m->hidden = w.tv_sec; if (m->s.k % {task_steps} == 0) R[2] += h * ((N[0] ? 0.5 : 1) - R[1]);"""
    lab.fmu("ecu", [U, Y], supplier="a", top="#include <time.h>", step=watchdog)
    pace = "" if is_loop else "usleep(10000);"  # as long as a round trip
    lab.fmu("plant", [U, Y], supplier="b", step=f"R[2] += h * (R[1] - R[2]); {pace}")
    lab.up(round_trip_ms=10, more="defaults.images = false")
    wires = [("x.y", "y.u")] * is_loop + [("y.y", "x.u")]
    run = lab.submit(lab.scenario("run", {"x": "a/ecu", "y": "b/plant"}, wires, step=0.01, stop=10))
    lab.wait(run, lambda status: (status["saved_step"] or 0) > 0)
    lab.fleet("cut", "b")
    assert lab.wait(run, lambda status: status["state"] == "stalled")["saved_step"] < 1000
    time.sleep(3)  # the pause that trips the watchdog
    lab.fleet("heal", "b")
    status = lab.wait(run)
    if status["state"] == "failed":
        assert status["error"].startswith('Unit "x" (a/ecu) does not repeat itself')
    else:
        assert status["saved_step"] == 1000 and "taken back" in str(status["notes"])
    lab.convoy("results", run, "--partial", "-o", "saved.csv")
    right = {name: values[: status["saved_step"] + 1] for name, values in lab.reference().items()}
    assert lab.read("saved.csv") == right


def test_a_model_that_queues_for_its_only_licence_does_not_wait_for_its_own_first_copy(lab):
    licence = lab.write("licence", "")
    queue = f'if (R[3] > 1) flock(open("{licence}", O_RDONLY), LOCK_EX);'
    top = "#include <fcntl.h>\n#include <sys/file.h>"
    lab.fmu("m", [Y, var("gain", 3, "parameter", 1)], top=top, enter=queue, step="R[2] += h;")
    lab.up(more=f'defaults.shared_paths = ["{lab.folder}"]\ndefaults.hang_timeout_s = 3600')
    assert lab.run({"a": ("m", "parameters = { gain = 2 }")})["a.y"][-1] == pytest.approx(1)


@pytest.mark.heavy
def test_a_host_that_dies_late_costs_no_replay_from_step_0(lab):
    starts = lab.folder / "starts"  # a byte for each instance that takes the run's first step
    step = f"""struct timespec w, u; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &w);
        do clock_gettime(CLOCK_THREAD_CPUTIME_ID, &u);
        while (R[3] == 2 && (u.tv_sec - w.tv_sec) * 1e9 + u.tv_nsec - w.tv_nsec < 1e6);
        R[2] += h * (1 - R[2]);
        if (R[3] == 2 && R[2] == h) {{ FILE *f = fopen("{starts}", "a"); fputc('.', f); fclose(f); }}"""
    lab.fmu("plant", [Y, var("gain", 3, "parameter", 1)], top="#include <time.h>", step=step)
    lab.up(hosts=2, more="exact_state = true\ndefaults.seats = 4")
    run = lab.submit(lab.scenario("run", {"x": ("plant", "parameters = { gain = 2 }")}, step=0.01, stop=240))
    before = lab.wait(run, lambda status: (status.get("repeated_step") or 0) >= 12_000)
    assert starts.read_text() == ".."
    lab.fleet("kill", before["units"]["x"]["host"])
    status = lab.wait(run)
    assert (status["state"], len(status["recoveries"]), starts.read_text()) == ("finished", 1, "..")


@pytest.mark.parametrize(
    "top, now",
    [
        ("#include <time.h>", "time(0)"),
        ("#include <sys/time.h>", "({ struct timeval t; gettimeofday(&t, 0); t.tv_sec; })"),
        ("#include <dlfcn.h>", '((long (*)(long *))dlsym(dlopen("libc.so.6", RTLD_NOW), "time"))(0)'),
    ],
    ids=["time", "gettimeofday", "another-library"],
)
def test_an_open_models_seed_from_the_clock_fails_even_a_run_that_takes_less_than_a_second(lab, top, now):
    seed = f"srand(R[3] ? R[3] : {now});"
    lab.fmu("m", [Y, var("seed", 3, "parameter", 1)], top=top, leave=seed, step="R[2] = rand();")
    lab.up(more="defaults.images = false")
    for _ in range(4):
        status = lab.wait(lab.submit(lab.scenario("run", {"a": ("m", "parameters.seed = 0")})))
        assert status["state"] == "failed" and "does not repeat itself" in status["error"]
    assert lab.run({"a": ("m", "parameters.seed = 5")})
