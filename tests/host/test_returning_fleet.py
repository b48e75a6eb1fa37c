"""A host that comes back, dials again or is shut out misleads nobody."""

import hashlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

from support.lab import U, Y
from support.trust import wait_for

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


def await_host(lab):
    wait_for(
        lambda: any(each["connected"] for each in json.loads(lab.convoy("hosts", "--json").stdout)["hosts"])
    )


def test_a_host_that_missed_a_replacement_does_not_make_the_old_build_current(lab):
    build(lab, 7)
    lab.up(hosts=2)
    lab.fleet("kill", "s-2")
    new = build(lab, 1)
    wait_for(lambda: new in lab.convoy("models", "--json").stdout)
    assert lab.run({"a": "m"})["a.y"][1] == 0.1
    hold = lab.write("hold-1", "")
    lab.fleet("kill", "s-1")
    lab.fleet("start", "s-2")
    await_host(lab)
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
        await_host(lab)
        done = lab.convoy("submit", lab.scenario("later", {"a": "m"}))
        hold.unlink()
    assert not done.returncode, done.stderr


def test_a_host_keeps_beating_when_it_dials_beside_a_slow_disk(lab, monkeypatch):
    lab.compile(SHIM, "shim.so", f'-DHANGS="{lab.folder}/hangs"', "-ldl")
    build(lab, 1)
    monkeypatch.setenv("LD_PRELOAD", str(lab.folder / "build/shim.so"))
    lab.up(brokers=3)
    run = lab.submit(lab.scenario("long", {"a": "m"}, stop=100_000))
    status = lab.wait(run, lambda status: status["saved_step"])
    lab.write("hangs", "")
    lab.fleet("kill", other := "broker-1" if status["master"] != "broker-1" else "broker-2")
    lab.fleet("start", other)
    step = lab.wait(run, lambda status: status["saved_step"])["saved_step"]
    lab.wait(run, lambda status: (status["saved_step"] or 0) > step + 4000, seconds=60)


def test_a_revoked_host_ends_its_units(lab):
    build(lab, 1)
    lab.up()
    lab.wait(lab.submit(lab.scenario("long", {"a": "m"}, stop=100_000)), lambda status: status["saved_step"])
    assert not lab.convoy("revoke", "s", "s-1", "--profile", lab.dir / "operator.toml").returncode
    done = lab.convoy("host", "drain", "--timeout", 30, "--config", lab.dir / "nodes/s-1/host.toml")
    assert not done.returncode, done.stdout + done.stderr
