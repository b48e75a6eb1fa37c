"""A scenario that can never start fails, and one that only looks like it stalls."""

import fcntl
from contextlib import ExitStack

import pytest
from support.lab import GAIN, U, Y, tells_of_a_failed_start, var
from support.waiting import has_ended

CLAIMS = "#include <fcntl.h>\n#include <sys/file.h>"
LOOP = [("a.y", "b.u"), ("b.y", "a.u")]


def claim(lab, pattern, value):
    """Fails unless it gets a lock on the file of that name."""
    return f"""char path[400]; sprintf(path, "{lab.folder}/{pattern}", {value});
        if (flock(open(path, O_CREAT | O_RDWR, 0600), LOCK_EX | LOCK_NB)) return 3;"""


def outcome(lab, scenario):
    run = lab.submit(scenario)
    return lab.wait(run, lambda status: has_ended(status) or tells_of_a_failed_start(status))["state"]


def test_a_stop_time_past_the_data_fails_the_run_whatever_its_step(lab):
    lab.fmu("m", [Y], setup="if (!has_stop || stop > 1800) return 3;")
    lab.up()
    for step in 1, 3600:
        assert outcome(lab, lab.scenario("run", {"a": "m"}, step=step, stop=36_000)) == "failed"


@pytest.mark.parametrize("bad", "ab")
def test_a_bad_parameter_fails_a_loop_of_two_units_that_each_need_a_channel_of_their_own(lab, bad):
    leave = "if (R[3] < 0) return 3;" + claim(lab, "channel-%g", "R[4]")
    lab.fmu("m", [U, Y, GAIN, var("channel", 4, "parameter", 1)], top=CLAIMS, leave=leave)
    lab.up(more="defaults.seats = 2")
    for gain, state in (2, "finished"), (-1, "failed"):
        units = {
            name: ("m", f"parameters = {{ channel = {channel}, gain = {gain if name == bad else 1} }}")
            for channel, name in enumerate("ab", 1)
        }
        assert outcome(lab, lab.scenario("run", units, LOOP)) == state


def test_one_licence_for_two_units_only_stalls_their_run(lab):
    short = lab.write("short", "")
    lab.fmu("m", [U, Y], top=CLAIMS, leave=f'if (!access("{short}", F_OK)) {{ {claim(lab, "lock%d", 0)} }}')
    lab.up(more="defaults.seats = 2")
    run = lab.submit(lab.scenario("run", {"a": "m", "b": "m"}, LOOP))
    assert lab.wait(run, tells_of_a_failed_start)["state"] == "stalled"
    short.unlink()
    assert lab.wait(run)["state"] == "finished"


OPEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 201: one refused word looks like a name that is in use"
)
CALL = 'access("/", F_OK);'


@pytest.mark.parametrize(
    ("call", "refused"),
    [
        ("", '!strcmp(m->name, "front_left_wheel")'),
        (CALL, "strlen(m->name) > 8"),
        (CALL, "strchr(m->name, '_')"),
        pytest.param(CALL, '!strcmp(m->name, "front_left_wheel")', marks=OPEN),
    ],
)
def test_a_name_that_the_model_refuses_fails_the_run(lab, call, refused):
    lab.fmu("m", [Y], enter=f"{call} if ({refused}) return 3;")
    lab.up()
    assert outcome(lab, lab.scenario("run", {"front_left_wheel": "m"})) == "failed"


@OPEN
def test_so_does_a_short_one(lab):
    lab.fmu("m", [Y], enter=f'{CALL} if (!strcmp(m->name, "a")) return 3;')
    lab.up()
    assert outcome(lab, lab.scenario("run", {"a": "m"})) == "failed"


@pytest.mark.parametrize(
    "refused",
    [
        "strlen(m->name) > 8",
        "strchr(m->name, '_')",
        pytest.param('!strcmp(m->name, "front_left_wheel")', marks=OPEN),
    ],
)
def test_so_it_does_though_the_model_has_a_shared_path(lab, refused):
    lab.fmu("m", [Y], enter=f'access("{lab.folder}", F_OK); if ({refused}) return 3;')
    lab.up()
    assert outcome(lab, lab.scenario("run", {"front_left_wheel": "m"})) == "failed"


@pytest.mark.parametrize(("unit", "names"), [("a", "adh"), ("wheel", ["wheel"])])
def test_a_name_that_another_instance_has_taken_only_stalls_the_run(lab, unit, names):
    lab.fmu("m", [Y], top=CLAIMS, leave=claim(lab, "name-%s", "m->name"))
    lab.up(more="defaults.seats = 1")
    with ExitStack() as stack:
        for name in names:
            fcntl.flock(stack.enter_context((lab.folder / f"name-{name}").open("w")), fcntl.LOCK_EX)
        run = lab.submit(lab.scenario("run", {unit: "m"}))
        assert lab.wait(run, tells_of_a_failed_start)["state"] == "stalled"
    assert lab.wait(run)["state"] == "finished"


@pytest.mark.xfail(strict=True, reason="bug 245: its own report looks like another instance's licence")
def test_a_model_that_will_not_overwrite_its_report_finishes(lab):
    report = f'if (R[3] == 2 && open("{lab.folder}/report", O_CREAT | O_EXCL, 0600) < 0) return 3;'
    lab.fmu("m", [Y, GAIN], top=CLAIMS, leave=report)
    lab.up()
    assert outcome(lab, lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")})) == "finished"


def test_a_bad_input_fails_a_loop_of_two_units_that_each_need_a_channel_of_their_own(lab):
    leave = "if (R[1] < -1) return 3;" + claim(lab, "channel-%g", "R[4]")
    channel = var("channel", 4, "parameter", 1)
    lab.fmu("m", [U, Y, GAIN, channel], top=CLAIMS, get="R[2] = R[3];", leave=leave)
    lab.up(more="defaults.seats = 2")
    units = {"a": "m", "b": ("m", "parameters = { channel = 2, gain = -2 }")}
    assert outcome(lab, lab.scenario("run", units, LOOP)) == "failed"


@pytest.mark.xfail(reason="bug 438: crashes before a replay begins count as the host's trouble")
def test_a_model_whose_thread_aborts_fails_its_run_though_that_came_late_once(lab):
    """It is a race: a later copy may get as far as the first."""
    top = """#include <pthread.h>
        #include <sys/stat.h>
        static void *verify(void *ms) { usleep((long)ms * 1000); abort(); }"""
    delay_ms = f'(mkdir("{lab.folder}/once", 0700) ? 8 : 900)'
    enter = f"pthread_t t; if (R[3] == 2) pthread_create(&t, 0, verify, (void *)(long){delay_ms});"
    lab.fmu("threaded", [U, Y, GAIN], link=["-pthread"], top=top, enter=enter)
    lab.fmu("far", [U, Y], supplier="t")
    lab.up(round_trip_ms=60)
    units = {"a": ("threaded", "parameters = { gain = 2 }"), "b": "t/far"}
    run = lab.submit(lab.scenario("loop", units, [("a.y", "b.u"), ("b.y", "a.u")], stop=100))
    status = lab.wait(run, lambda status: has_ended(status) or "no progress" in str(status["notes"]))
    assert status["state"] == "failed"


def test_a_thread_that_aborts_while_its_licence_is_away_only_stalls_the_run(lab):
    """Until the licence is back, its copies end just as those of the last test do."""
    licence = lab.write("licence", "")
    top = f"""#include <pthread.h>
        static void *verify(void *_) {{ do usleep(8000); while (!access("{licence}", F_OK)); abort(); }}"""
    enter = "pthread_t t; if (R[3] == 2) pthread_create(&t, 0, verify, 0);"
    lab.fmu("threaded", [U, Y, GAIN], link=["-pthread"], top=top, enter=enter)
    lab.fmu("far", [U, Y], supplier="t")
    lab.up(round_trip_ms=60)
    units = {"a": ("threaded", "parameters = { gain = 2 }"), "b": "t/far"}
    run = lab.submit(lab.scenario("loop", units, LOOP, stop=10_000))
    lab.wait(run, lambda status: (status["computed_step"] or 0) > 0)
    licence.unlink()
    stalled = lab.wait(run, lambda status: status["state"] == "stalled")
    lab.write("licence", "")
    further = stalled["computed_step"] + 1
    assert lab.wait(run, lambda status: (status["computed_step"] or 0) > further)["error"] is None
