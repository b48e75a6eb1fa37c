"""Each setting of a supplier's policy holds for units that are running, or are restored (bugs 2041, 2042)."""

import re
import select
import socket
import tomllib

import pytest
import tomli_w
from fmi.runner.conftest import _where_runners_work  # noqa: F401
from support.lab import GAIN, U, Y, var
from support.waiting import find, snapshots, until

from convoy.fmi.sandbox import namespaces

WORK = "for (volatile int i = 0; i < 150000; i++) {} R[2]++;"
TEXT_IN, TEXT_OUT = var("file", 5, "input", 0, "String"), var("file", 5, "output", kind="String")
SETS_TEXT = "int fmi2SetString(Model *m, unsigned *r, size_t n, char **x) { return 0; }"
needs_namespaces = pytest.mark.skipif(bool(namespaces.refusal()), reason="namespaces are refused here")


def change(lab, hosts="s-*", **settings):
    """Gives the settings that undo it. None leaves a key out."""
    for path in lab.dir.glob(f"nodes/{hosts}/host.toml"):
        document = tomllib.loads(path.read_text())
        before = document["defaults"]
        document["defaults"] = {key: value for key, value in (before | settings).items() if value is not None}
        path.with_suffix(".new").write_text(tomli_w.dumps(document))
        path.with_suffix(".new").replace(path)
    return {key: before.get(key) for key in settings}


def endless_run(lab, more=""):
    lab.up(more=f"recovery_target_s = 1\n{more}")
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}, step=1, stop=5_000_000))
    goes_on(lab, run)
    return run


def goes_on(lab, run):
    """A model that reaches out has one copy, and saves nothing before its last step."""
    reaches_out = re.search("shared_paths|forward|network", (lab.folder / "fleet.toml").read_text())
    counter = "computed_step" if reaches_out else "saved_step"
    step = lab.status(run)[counter] or 0
    status = lab.wait(run, lambda now: now["state"] == "running" and (now[counter] or 0) > step)
    assert status["state"] == "running"


def is_rebuilt(lab, run):
    assert lab.wait(run, lambda now: now["recoveries"], 60)["recoveries"]
    goes_on(lab, run)


@pytest.mark.parametrize(
    "setting",
    [{"customers": []}, {"parameters": []}, {"outputs": ["file"]}, {"text_bytes": 8}, {"seats": 0},
     {"instances": 0}, {"host_seats": 0}],
    ids=lambda setting: next(iter(setting)),
)  # fmt: skip
def test_a_run_that_is_forbidden_stalls_until_that_is_undone(lab, setting):
    lab.fmu("m", [Y, GAIN, TEXT_OUT], step=WORK)
    run = endless_run(lab)
    undo = change(lab, **setting)
    assert lab.wait(run, lambda now: now["state"] != "running", 60)["state"] in ("stalled", "queued")
    change(lab, **undo)
    is_rebuilt(lab, run)


def test_no_image_is_taken_or_kept_after_images_false(lab):
    lab.fmu("m", [Y, GAIN], step=WORK)
    run = endless_run(lab)
    until(lambda: snapshots(lab))
    change(lab, images=False)
    is_rebuilt(lab, run)
    until(lambda: not snapshots(lab))
    step = lab.status(run)["saved_step"]
    lab.wait(run, lambda now: snapshots(lab) or now["saved_step"] > 2 * step)
    assert not snapshots(lab)


@pytest.mark.parametrize(("before", "after"), [(["file"], []), ([], ["file"])])
def test_paths_hold_in_a_unit_that_has_an_image(lab, before, after):  # bug 3222
    gate = lab.folder / "gate"
    names = f"""usleep(100); /* so that the rows so far leave it */
        if (t == 9000) {{ while (access("{gate}", 0)) usleep(9999); strcpy(m->text, "/a"); }}"""
    lab.fmu("namer", [TEXT_OUT], step=names)
    lab.fmu("m", [TEXT_IN, Y], top=SETS_TEXT, step=WORK)
    policy = f'policy.namer = {{ shared_paths = ["{lab.folder}"], hang_timeout_s = 600, seats = 4 }}'
    lab.up(more=f"recovery_target_s = 1\ndefaults.paths = {before}\n{policy}")
    run = lab.submit(lab.scenario("run", {"a": "namer", "b": "m"}, [("a.file", "b.file")], step=1, stop=9009))
    until(lambda: snapshots(lab))
    lab.wait(run, lambda now: (now["saved_step"] or 0) > 8000)
    change(lab, paths=after)
    if before:
        stalls_for_reach(lab, run)
        gate.touch()
        awaits_a_new_copy(lab)
        assert lab.wait(run, lambda now: now["state"] == "stalled")["saved_step"] <= 9001
        change(lab, paths=before)
    lab.wait(run, lambda now: now["recoveries"], 60)
    gate.touch()
    assert lab.wait(run)["state"] == "finished"


def test_a_run_that_has_used_a_path_stalls_while_that_is_withdrawn(lab):
    lab.fmu("namer", [TEXT_OUT], step=f'strcpy(m->text, "/a"); {WORK}')
    lab.fmu("m", [TEXT_IN, Y], top=SETS_TEXT, step=WORK)
    lab.up(more='recovery_target_s = 1\ndefaults.paths = ["file"]\npolicy.namer.images = false')
    run = lab.submit(
        lab.scenario("run", {"a": "namer", "b": "m"}, [("a.file", "b.file")], step=1, stop=10**6)
    )
    until(lambda: snapshots(lab))
    goes_on(lab, run)
    undo = change(lab, paths=None)
    assert lab.wait(run, lambda now: now["state"] != "running", 60)["state"] == "stalled"
    change(lab, **undo)
    is_rebuilt(lab, run)
    before = set(snapshots(lab))
    until(lambda: set(snapshots(lab)) - before)  # its build is not blamed for the image that was refused


def stalls_for_reach(lab, run):
    status = lab.wait(run, lambda now: now["state"] == "stalled" and "shared_paths" in str(now), 60)
    assert status["state"] == "stalled"


def awaits_a_new_copy(lab):
    def copies():
        logs = find(lab.dir / "nodes/s-1", "*.jsonl")
        return {copy for log in logs for copy in re.findall('"copy":"(.*?)"', log.read_text())}

    before = copies()
    until(lambda: copies() - before)


@needs_namespaces
@pytest.mark.parametrize("key", ["shared_paths", "forward", "network"])
@pytest.mark.parametrize("began_with_it", [True, False])
def test_a_running_unit_loses_what_it_could_reach(lab, key, began_with_it):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        port, mark = server.getsockname()[1], lab.folder / "mark"
        calls = f"""struct sockaddr_in to = {{AF_INET, htons({port}), htonl(INADDR_LOOPBACK)}};
            int fd = socket(AF_INET, SOCK_DGRAM, 0); sendto(fd, "", 1, 0, &to, sizeof to); close(fd);"""
        deed, value = {
            "shared_paths": (f'close(creat("{mark}", 0600));', [str(lab.folder)]),
            "forward": (calls, [f"localhost:{port}"]),
            "network": (calls, "host"),
        }[key]

        def was_reached():
            found = mark.exists()
            mark.unlink(missing_ok=True)
            while select.select([server], [], [], 0)[0]:
                found = server.recv(1)
            return found

        deed = deed if began_with_it else f"if (R[3] > 1) {{ {deed} }}"  # not in a late probe
        lab.fmu("m", [Y, GAIN], top="#include <arpa/inet.h>", step=f"if (R[3] > 1) usleep(9999); {deed}")
        if not began_with_it:  # so the rebuilt copy takes steps: bug 3066
            run = endless_run(lab, 'defaults.network = "own"\ndefaults.shared_paths = []')
            undo = change(lab, **{key: value})
            until(was_reached)
            is_rebuilt(lab, run)
            count = len(lab.status(run)["recoveries"])
            change(lab, **undo)
            lab.wait(run, lambda now: len(now["recoveries"]) > count)
            goes_on(lab, run)
            was_reached()
            goes_on(lab, run)
            assert not was_reached()
            return
        run = endless_run(lab, f"defaults.{key} = {value!r}")
        was_reached()  # by its probe
        until(was_reached)
        undo = change(lab, **{key: None} | {"network": "own"})  # which replaces nothing: bug 2802
        stalls_for_reach(lab, run)
        awaits_a_new_copy(lab)
        was_reached()
        awaits_a_new_copy(lab)
        assert not was_reached()
        change(lab, **undo)
        is_rebuilt(lab, run)
        until(was_reached)


@needs_namespaces
@pytest.mark.parametrize("has_new_master", [False, True])  # bug 3065
def test_a_run_goes_on_while_it_has_all_that_it_began_with(lab, has_new_master):  # bug 2804
    logs, other = (str(lab.write(f"{name}/sub/x", "").parents[1]) for name in ("logs", "other"))
    marks = f'close(creat("{other}/x", 0600)) ? unlink("{logs}/wide") : close(creat("{logs}/wide", 0600));'
    lab.fmu("m", [Y, GAIN], step=f"if (R[3] > 1) {{ usleep(9999); {marks} }}")
    run = endless_run(lab, f'defaults.network = "own"\ndefaults.shared_paths = {[logs, logs + "/sub"]}')
    wide = lab.folder / "logs/wide"
    change(lab, shared_paths=[logs, other])
    until(wide.exists)
    if has_new_master:
        lab.fleet("kill", "broker-1")
        lab.fleet("start", "broker-1", "--wait")
        goes_on(lab, run)
    change(lab, shared_paths=[logs], network=None)
    until(lambda: not wide.exists())
    goes_on(lab, run)


@needs_namespaces
def test_a_run_finishes_among_hosts_that_share_different_paths(lab):
    lab.fmu("m", [Y], step='R[2] += !system("true");')
    lab.up(hosts=2)
    for host in ("s-1", "s-2"):
        lab.fleet("kill", host)
        change(lab, host, shared_paths=[str(lab.write(f"{host}/x", "").parent)])
        lab.fleet("start", host, "--wait")
    assert lab.run({"a": "m"}, step=1, stop=3)["a.y"] == [0, 1, 2, 3]


WAITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2454: it might yet use that path")


@needs_namespaces
@pytest.mark.parametrize("reads_it", [True, pytest.param(False, marks=WAITS)])
def test_a_unit_ends_with_the_same_rows_if_the_only_host_with_its_path_dies(lab, reads_it):
    """Up to that death, the two models make the same calls and give the same rows on either host."""
    table, go = lab.write("tables/table", ""), lab.write("both/x", "").with_name("go")
    held = f'while (t == 5 && access("{go}", F_OK)) usleep(9999);'
    adds = f'R[2] += t < 7 || R[3] == 2 || !access("{table}", F_OK);'
    lab.fmu("m", [U, Y, GAIN], step=f"if (R[3] > 1) {{ {held} {adds} }}")
    lab.fmu("far", [U, Y], supplier="t")
    lab.up(hosts=2, more="defaults.hang_timeout_s = 600")
    for host, folders in ("s-2", [go.parent]), ("s-1", [go.parent, table.parent]):
        lab.fleet("kill", host)
        change(lab, host, shared_paths=list(map(str, folders)))
    lab.fleet("start", "s-1", "--wait")
    units = {"a": ("m", f"parameters.gain = {2 + reads_it}"), "b": "t/far"}
    run = lab.submit(lab.scenario("run", units, [("a.y", "b.u"), ("b.y", "a.u")], step=1, stop=10))
    lab.wait(run, lambda now: now["computed_step"] == 5)
    lab.fleet("kill", "s-1")
    go.touch()
    lab.fleet("start", "s-2", "--wait")
    status = lab.wait(run, lambda now: "shared_paths" in str(now["notes"]))
    if reads_it:
        lab.fleet("start", "s-1")
        status = lab.wait(run)
    assert status["state"] == "finished"
    assert lab.columns(run)["a.y"][-1] == 10


@needs_namespaces
@pytest.mark.parametrize("has_new_master", [False, True])  # bug 2454
def test_a_run_stalls_while_a_shared_path_that_it_needs_is_withdrawn(lab, has_new_master):
    table, go = lab.write("table", ""), lab.folder / "go"
    needs = f'while (t == 200 && access("{go}", F_OK)) if (usleep(9999), access("{table}", W_OK)) return 3;'
    lab.fmu(
        "m", [Y, GAIN], step=f"if (R[3] > 1) {{ usleep(9999); {needs} }}"
    )  # in a step that has no row yet
    lab.up(more=f'defaults.hang_timeout_s = 600\ndefaults.shared_paths = ["{lab.folder}"]')
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}, step=1, stop=300))
    lab.wait(run, lambda now: now["computed_step"] not in (None, -1))
    undo = change(lab, shared_paths=None)
    if has_new_master:
        lab.wait(run, lambda now: now["state"] == "stalled")
        lab.fleet("kill", "broker-1")
        lab.fleet("start", "broker-1", "--wait")
    stalls_for_reach(lab, run)
    go.touch()
    change(lab, **undo)
    assert lab.wait(run)["state"] == "finished"


def test_a_lower_hang_timeout_holds_for_a_step_under_way(lab):
    lab.fmu("m", [Y, GAIN], step="if (R[3] > 1 && t == 5) pause(); else usleep(R[3] > 1 ? 30000 : 0);")
    lab.up(more="defaults.hang_timeout_s = 3600")
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}, step=1, stop=9))
    lab.wait(run, lambda now: now["saved_step"] is not None)
    change(lab, hang_timeout_s=1)
    assert lab.wait(run)["state"] == "failed"
