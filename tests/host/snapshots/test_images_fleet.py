"""A contained model recovers from one though it cannot save its state, and others replay."""

import os

import psutil
import pytest
from fmi.runner.conftest import _where_runners_work  # noqa: F401
from support.lab import GAIN, U, Y, var
from support.waiting import audit_entries, find, restored_steps, until

from convoy.fleet.fleet import Fleet
from convoy.fmi.runner import continuity

SETTINGS = "scouts = true\nrecovery_target_s = 1\ndefaults.seats = 4"
# Divisions that wait for each other cost about the same on any CPU. An empty loop varies sixfold.
WORK = "volatile double work = 1; for (int i = 0; i < 30000; i++) work = 1 + 1 / work;"
LOGS = f"""
    FILE *log = fopen("log", "a"); fprintf(log, "%g,", R[2]); R[2] += 1e-9 * ftell(log) + h * (1 - R[1]);
    fclose(log); {WORK}
"""
PURE = f"R[2] += h * (1 - R[1]); {WORK}"
PACE = var("pace", 4, "input", 0)
WATCHED = pytest.mark.skipif(not continuity.can_trap_cpuid(), reason="this CPU cannot trap cpuid")


@pytest.mark.parametrize("step", [pytest.param(PURE, marks=WATCHED), LOGS], ids=["pure", "contained"])
def test_only_a_pure_image_gives_new_rows_once_both_copies_are_lost(lab, step):  # bug 884
    lab.fmu("logger", [U, Y, PACE], xml={"saves": False}, step=step)
    gate = lab.gate(2000)
    lab.up(more=f"{SETTINGS}\npolicy.logger.seats = 16")
    units, wires = {"a": "logger", "b": "logger"}, [("a.y", "b.u"), ("b.y", "a.u")]
    run = lab.submit(lab.scenario("run", units, wires, 0.001, 6, more=gate.unit("a.pace")))
    lab.hold_past_a_snapshot(run)
    lab.fleet("kill", "s-1")
    lab.fleet("start", "s-1")
    gate.release()
    assert lab.columns(run) == lab.reference("--shared-path", lab.folder / "gate")
    first, second = lab.status(run)["recoveries"]
    for each in first, second:  # the new second copy may be the quicker, and then stands in
        assert each["stood_in"] or (each["from_step"] > 0) == each["is_pure"] == (step == PURE)
    assert restored_steps(lab.dir, run, "a") and "unfaithful" not in str(lab.status(run)["notes"])


def test_runners_that_no_run_waits_for_give_way_to_the_agent_and_to_replays(lab):
    lab.fmu("m", [U, Y, PACE], step=PURE)
    gate = lab.gate(100)
    lab.up(more=SETTINGS.replace("true", "false"))
    lab.wait(lab.submit(lab.scenario("run", {"a": "m"}, stop=100, more=gate.unit("a.pace"))), gate.reached)
    family = psutil.Process(Fleet(lab.dir).status("s-1")[0].pids[0]).children(recursive=True)
    assert [each.nice() for each in family if each.name() == "convoy-runner"] == [max(os.nice(0), 14)] * 2


def test_a_model_that_reaches_outside_in_a_late_step_starts_again_confined(lab):
    step = 'R[2] += h; if (R[3] > 1 && t > 50) R[2] += !fclose(fopen("/tmp/convoy-test-state", "w"));'
    lab.fmu("late", [U, Y, GAIN], step=step)
    lab.fmu("early", [U, Y], step='system("true");')
    lab.up(more=SETTINGS)
    rows = lab.run({"a": ("late", "parameters = { gain = 2 }")}, stop=100)
    assert rows == lab.reference() and rows["a.y"][-1] > 500
    node = lab.dir / "nodes/s-1"
    assert "without images, as it writes /tmp/convoy-test-state" in next(find(node, "*.jsonl")).read_text()
    said = lab.convoy("host", "check", "--config", node / "host.toml").stdout
    assert said.count("it has no images") == said.count("it has no images: it calls clone") == 1


def test_a_model_that_reaches_outside_after_a_restore_has_no_snapshot_blamed(lab):  # bug 2820
    opens = 'if (m->s.k == 7000) fclose(fopen("/tmp/convoy-test-state", "w"));'
    lab.fmu("m", [U, Y, PACE], step=PURE + opens)
    gate = lab.gate(2000)
    lab.up(more="exact_state = true\nrecovery_target_s = 1")
    run = lab.submit(lab.scenario("run", {"a": "m"}, [], 0.001, 7.1, more=gate.unit("a.pace")))
    lab.hold_past_a_snapshot(run)
    lab.fleet("kill", "s-1")
    lab.fleet("start", "s-1")
    gate.release()
    status = lab.wait(run)
    assert status["state"] == "finished" and "unfaithful" not in str(status["notes"])
    assert max(restored_steps(lab.dir, run, "a")) < 7000


def test_a_report_that_is_written_at_the_end_reaches_its_shared_path(lab):  # bug 1262
    report = lab.folder / "report"
    lab.fmu("m", [Y], end=f'fclose(fopen("{report}", "w"));')
    lab.run({"a": "m"})
    until(report.exists, 30)


def test_a_host_that_starts_again_with_no_room_for_runners_does_without(lab):  # bug 1643
    lab.fmu("m", [Y], step="R[2] += h;")
    lab.up()
    lab.fleet("kill", "s-1")
    lab.prefix = ["prlimit", f"--as={64 << 30}"]
    lab.fleet("start", "s-1")
    assert lab.run({"a": "m"}) == lab.reference()


LATE_LOT = {"top": "#include <sys/random.h>", "step": "if (R[3] > 1 && t > 49.5) getrandom(&R[2], 4, 0);"}


def test_a_late_lot_is_found_though_a_hosts_file_says_compute_once(lab):  # bug 1644
    lab.fmu("m", [Y, GAIN], **LATE_LOT)
    lab.up(more="defaults.compute_once = true\npolicy.m.compute_once = true")
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}, stop=60))
    assert "does not repeat itself" in lab.wait(run)["error"]
    logged = "".join(log.read_text() for log in find(lab.dir, "log.txt"))
    checked = lab.convoy("host", "check", "--config", lab.dir / "nodes/s-1/host.toml").stdout
    assert [said.count("compute_once is ignored") for said in (logged, checked)] == [1, 1]


def test_the_reference_names_a_unit_that_draws_a_lot_late(lab):  # bug 1644
    lab.fmu("m", [Y, GAIN], **LATE_LOT)
    units = {"a": ("m", "parameters = { gain = 2 }")}
    rows = lab.run(units, step=1, stop=50)
    lab.scenario("run", units, step=1, stop=60)
    done = lab.convoy("reference", "run.toml", "-o", "right.csv")
    assert done.returncode
    assert "a failed at step 51: it does not repeat itself" in " ".join((done.stdout + done.stderr).split())
    assert lab.reference("--to", "50")["a.y"] == rows["a.y"][:51]
    assert len(lab.reference("--once")["a.y"]) == 61


STACK = "volatile double all[2000], *a = all + 500;"
HEAP = "volatile double *a = malloc(1000); free((void *)a);"
DEEP_STACK = "volatile double all[20000], *a = all; for (int i = 0; i < 20000; i++) all[i] = {};"


@pytest.mark.parametrize(
    ("unset", "leaves", "reads"),
    [(STACK, "step", "step"), (STACK, "new", "leave"), (HEAP, "step", "step")],
    ids=["stack", "stack at the start", "heap"],
)
def test_no_row_differs_by_what_a_neighbour_left(lab, unset, leaves, reads):  # bug 1931
    fills = unset + "for (int i = 9; i < 120; i++) a[i] = {};"
    lab.fmu("unset", [U, Y, GAIN], **{reads: unset + "if (R[3] > 1) R[2] = a[64] == 7.5;"})
    lab.fmu("near", [U, Y], **{leaves: fills.format(7.5)})
    lab.fmu("far", [U, Y], supplier="z", **{leaves: fills.format(0)})
    units = {"a": ("unset", "parameters = { gain = 2 }"), "b": "near", "c": "z/far"}
    rows = lab.run(units, [("a.y", "b.u"), ("b.y", "a.u")])
    assert rows == lab.reference() and not any(rows["a.y"])


def test_a_block_costs_no_page_that_its_model_leaves_alone(lab):  # bugs 2980 and 2981
    start = """void *volatile first = malloc(20 << 20); free(first);
        char *block = malloc(16 << 20); unsigned char pages[2048];
        R[2] = mincore((void *)((long)block + (4 << 20) & -4096), 8 << 20, pages) ? 2048 : 0;
        for (int page = 0; page < 2048; page++) R[2] += pages[page] & 1;"""
    lab.fmu("m", [Y], top="#include <sys/mman.h>", leave=start)
    lab.scenario("run", {"a": "m"})
    assert lab.reference()["a.y"][-1] == 0


def test_a_neighbour_with_a_deep_stack_changes_no_row(lab):  # bug 1931
    lab.fmu("deep", [U, Y], step=DEEP_STACK.format(7.5))
    lab.fmu("unset", [U, Y, GAIN], step=STACK + "if (R[3] > 1) R[2] = a[64] == 7.5;")
    units = {"a": "deep", "b": ("unset", "parameters = { gain = 2 }")}
    assert not any(lab.run(units, [("a.y", "b.u"), ("b.y", "a.u")])["b.y"])


def test_a_groups_sixteenth_unit_has_a_whole_stack(lab):  # bug 1931
    step = "volatile char a[7500 << 10]; for (int i = sizeof a - 1; i >= 0; i -= 1024) a[i] = 1; R[2] = 1;"
    lab.fmu("deep", [U, Y], step=step)
    lab.fmu("plain", [U, Y])
    wires = [(f"u{n:02}.y", f"u{(n + 1) % 16:02}.u") for n in range(16)]
    assert lab.run({f"u{n:02}": "plain" for n in range(15)} | {"u15": "deep"}, wires)["u15.y"][-1] == 1


ADDRESSES = {
    "stack": "int x; R[2] = (long)&x;",
    "globals": "static int x; R[2] = (long)&x;",
    "heap": "R[2] = (long)m;",
    "bit": "R[2] = (long)m >> 12 & 1;",
}
OF_A_WHOLE_PROCESS = {
    "libcs_heap": "R[2] = (long)m + !getpid();",
    "mapping": "R[2] = (long)mmap(0, 8 << 20, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);",
}


@pytest.mark.parametrize("habits", [ADDRESSES, ADDRESSES | OF_A_WHOLE_PROCESS], ids=["one runner", "several"])
def test_late_rows_that_follow_a_contained_units_addresses_are_the_references(lab, habits):  # bug 4225
    for name, habit in habits.items():
        step = f"if (R[3] > 1 && t > 49.5) {{ {habit} }}"
        lab.fmu(name, [U, Y, GAIN], top="#include <sys/mman.h>", step=step)
    lab.up(hosts=2)
    names = list(habits)
    wires = [(f"{one}.y", f"{other}.u") for one, other in zip(names, names[1:] + names[:1], strict=True)]
    units = {name: (name, "parameters = { gain = 2 }") for name in names}
    rows = lab.run(units, wires, step=1, stop=60)
    assert all(rows[f"{name}.y"][-1] > 1 << 32 for name in names if name != "bit")
    assert rows == lab.reference() == lab.run(units, wires, step=1, stop=60)


def test_an_open_unit_whose_rows_follow_only_the_page_of_its_heap_fails_every_run(lab):  # bug 4225
    lab.fmu("m", [Y, GAIN], step="if (R[3] > 1 && t > 50) R[2] = ((long)m >> 12) % 8;")
    lab.up(more="defaults.images = false")
    files = [lab.scenario(f"run{n}", {"a": ("m", "parameters = { gain = 2 }")}, stop=60) for n in range(4)]
    for run in [*map(lab.submit, files)]:
        assert "does not repeat itself" in (lab.wait(run)["error"] or "")


def test_an_open_unit_whose_late_rows_follow_addresses_fails_its_run_on_one_host(lab):  # bug 1644
    for kind in "auto", "static":
        step = f'{kind} int x; if (t == 0) system("true"); if (R[3] > 1 && t > 50) R[2] = (long)&x;'
        lab.fmu(kind, [Y, GAIN], step=step)
    lab.up()
    for kind in "auto", "static":
        run = lab.submit(lab.scenario(kind, {"a": (kind, "parameters = { gain = 2 }")}, stop=60))
        assert "does not repeat itself" in (lab.wait(run)["error"] or "")


def costs_of_both_copies(lab):
    """In seconds of CPU, the lesser first. Each host has had one of unit `a`."""

    def ended(host):
        entries = audit_entries(lab.dir / "nodes" / host, "ended")
        return [each["cpu_s"] for each in entries if each["units"] == ["a"]]

    (one,), (other,) = until(lambda: ended("s-1")), until(lambda: ended("s-2"))
    return sorted([one, other])


def test_a_pure_unit_is_computed_on_two_hosts_and_one_that_draws_a_lot_late_fails_its_run(lab):
    step = """R[2] += h; for (volatile int i = 0; i < 300000; i++) {}
        if (R[3] > 1 && t > 30) getrandom(&R[2], 4, 0);"""
    lab.fmu("m", [Y, GAIN], top="#include <sys/random.h>", step=step)
    lab.up(hosts=2)
    assert lab.run({"a": "m"}, step=0.01, stop=32) == lab.reference()
    lesser_s, greater_s = costs_of_both_copies(lab)
    assert lesser_s > greater_s / 10
    late = lab.scenario("late", {"a": ("m", "parameters = { gain = 2 }")}, step=0.01, stop=30.1)
    assert "does not repeat itself" in lab.wait(lab.submit(late))["error"]
