"""A host that comes back, dials again or is shut out misleads nobody."""

import hashlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.lab import U, Y
from support.waiting import until

# Opening a file in a host's credentials folder waits for as long as the file `hangs` exists.
SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    while (strstr(path, "/nodes/s-") && strstr(path, "/credentials/") && !access(HANGS, F_OK)) usleep(20000);
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


def build(lab, gain):
    """It cannot start while there is a file of its gain's name."""
    hold = f'while (!access("{lab.folder}/hold-{gain}", F_OK)) usleep(10000);'
    lab.fmu("m", [U, Y], step=f"R[2] += {gain} * h; usleep(1000);", new=hold)
    return hashlib.sha256((lab.folder / "models/s/m.fmu").read_bytes()).hexdigest()


def connected_hosts(lab):
    hosts = json.loads(lab.convoy("hosts", "--json").stdout)["hosts"]
    return {each["name"] for each in hosts if each["connected"]}


@pytest.mark.parametrize(("fault", "cure"), [("kill", "start"), ("pause", "resume")])
def test_a_host_that_missed_a_replacement_does_not_make_the_old_build_current(lab, fault, cure):
    build(lab, 7)
    lab.up(hosts=2)
    lab.fleet(fault, "s-2")
    new = build(lab, 1)
    until(lambda: json.loads(lab.convoy("models", "--json").stdout)["models"][0]["sha256"] == new)
    assert lab.run({"a": "m"})["a.y"][1] == 0.1
    hold = lab.write("hold-1", "")
    lab.fleet("kill", "s-1")
    lab.fleet(cure, "s-2")
    until(lambda: connected_hosts(lab) == {"s-2"})
    run = lab.submit(lab.scenario("later", {"a": "m"}))
    hold.unlink()
    assert lab.columns(run)["a.y"][1] == 0.1


def test_a_run_is_accepted_while_its_only_host_probes_the_model_again(lab):
    build(lab, 1)
    lab.up()
    lab.run({"a": "m"})
    lab.fleet("kill", "s-1")
    shutil.rmtree(lab.dir / "nodes/s-1/data")
    hold = lab.write("hold-1", "")
    with ThreadPoolExecutor() as pool:
        pool.submit(lab.fleet, "start", "s-1")  # it returns only once the host is ready
        until(lambda: connected_hosts(lab))
        done = lab.convoy("submit", lab.scenario("later", {"a": "m"}))
        hold.unlink()
    assert not done.returncode, done.stderr


def test_so_is_a_rerun_while_the_host_probes_its_replaced_build_again(lab):
    build(lab, 7)
    lab.up()
    first = lab.submit(lab.scenario("run", {"a": "m"}))
    lab.wait(first)
    new = build(lab, 1)
    until(lambda: json.loads(lab.convoy("models", "--json").stdout)["models"][0]["sha256"] == new)
    lab.fleet("kill", "s-1")
    hold = lab.write("hold-7", "")
    for record in lab.dir.glob("nodes/s-1/data/models/*/prepared-*"):  # as an upgrade outdates them
        record.unlink()
    with ThreadPoolExecutor() as pool:
        pool.submit(lab.fleet, "start", "s-1")
        until(lambda: connected_hosts(lab))
        lab.run({"a": "m"})
        done = lab.convoy("rerun", first, "--json")
        hold.unlink()
    assert not done.returncode, done.stderr
    assert lab.wait(json.loads(done.stdout)["runs"][0]["id"])["state"] == "finished"


def test_a_host_keeps_beating_when_it_dials_beside_a_slow_disk(lab, monkeypatch):
    lab.compile(SHIM, "shim.so", f'-DHANGS="{lab.folder}/hangs"', "-ldl")
    build(lab, 1)
    monkeypatch.setenv("LD_PRELOAD", str(lab.folder / "build/shim.so"))
    lab.up(brokers=3)
    run = lab.submit(lab.scenario("long", {"a": "m"}, stop=100_000))
    status = lab.wait(run, lambda status: (status["computed_step"] or 0) > 0)
    lab.write("hangs", "")
    lab.fleet("kill", other := "broker-1" if status["master"] != "broker-1" else "broker-2")
    lab.fleet("start", other)
    step = lab.wait(run, lambda status: (status["computed_step"] or 0) > 0)["computed_step"]
    lab.wait(run, lambda status: (status["computed_step"] or 0) > step + 4000, seconds=60)


def test_a_revoked_host_ends_its_units(lab):
    build(lab, 1)
    lab.up()
    lab.wait(
        lab.submit(lab.scenario("long", {"a": "m"}, stop=100_000)),
        lambda status: (status["computed_step"] or 0) > 0,
    )
    assert not lab.convoy("revoke", "s", "s-1", "--profile", lab.dir / "operator.toml").returncode
    done = lab.convoy("host", "drain", "--timeout", 30, "--config", lab.dir / "nodes/s-1/host.toml")
    assert not done.returncode, done.stdout + done.stderr


def test_nor_does_a_host_that_missed_a_rollback_and_still_has_both_builds(lab):
    def put(gain):
        (lab.folder / f"gain-{gain}").rename(lab.folder / "models/s/m.fmu")
        until(lambda: models()["models"][0]["sha256"] == builds[gain])

    def models():
        return json.loads(lab.convoy("models", "--json").stdout)

    builds = {}
    for gain in 7, 1:
        builds[gain] = build(lab, gain)
        shutil.copy(lab.folder / "models/s/m.fmu", lab.folder / f"gain-{gain}")
    lab.up(hosts=2, more="defaults.seats = 1")
    put(7)
    until(lambda: models()["hosts"]["s/m"] == 2)
    lab.fleet("kill", "s-2")
    put(1)
    long = lab.submit(lab.scenario("long", {"a": "m"}, stop=100_000))  # its seat holds up s-2's probe
    lab.wait(long, lambda status: (status["computed_step"] or 0) > 0)
    lab.fleet("start", "s-2")
    lab.fleet("kill", "s-1")
    until(lambda: connected_hosts(lab) == {"s-2"})
    assert models()["models"][0]["sha256"] == builds[1]
