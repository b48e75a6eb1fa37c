"""Brokers on a real fleet whose stores cannot be read for a while, or are damaged."""

import pytest
from support import front
from support.brokers import Cluster, until

from convoy.broker.upkeep.held_logs import all_logs_are_held

# While the file SWITCH exists, reads of a broker's store fail.
FAILING_READS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (!access(SWITCH, F_OK) && readlink(link, path, 4095) > 0 && strstr(path, "/logs.sqlite"))
        return errno = EIO, -1;
    return syscall(SYS_pread64, fd, to, size, at);
}
ssize_t pread(int fd, void *to, size_t size, off_t at) { return pread64(fd, to, size, at); }
"""

# So do its writes, and its looks at the data folder.
FAILING_CALLS = r"""
#include <fcntl.h>
#include <sys/stat.h>
ssize_t pwrite64(int fd, const void *from, size_t size, off64_t at) {
    return access(SWITCH, F_OK) ? syscall(SYS_pwrite64, fd, from, size, at) : (errno = EIO, -1);
}
int stat64(const char *path, struct stat64 *to) {
    if (!access(SWITCH, F_OK) && strstr(path, "broker-1/data")) return errno = EIO, -1;
    return fstatat64(AT_FDCWD, path, to, 0);
}
"""


def test_a_broker_outlasts_a_disk_that_fails_every_call_and_does_not_call_it_full(lab, monkeypatch):
    switch = lab.folder / "switch"
    lab.compile(f'#define SWITCH "{switch}"\n{FAILING_READS}{FAILING_CALLS}', "calls.so")
    monkeypatch.setenv("LD_PRELOAD", str(lab.folder / "build" / "calls.so"))
    cluster = Cluster(lab, 1)
    _, (run,) = cluster.finish(stop=100)
    cluster.submit(stop=1e6)
    switch.touch()
    assert until(
        lambda: cluster.log("broker-1").count("passes for dead") > 2 or not cluster.is_running("broker-1"), 90
    )
    switch.unlink()
    assert cluster.is_running("broker-1") and "[Errno 5]" in cluster.log("broker-1")
    assert until(lambda: cluster.rows(run) == 1001, 90)
    assert "disk is full" not in cluster.log("broker-1")


@pytest.mark.parametrize("count", [1, 3])
def test_brokers_outlast_read_errors_by_themselves_and_discard_nothing(lab, monkeypatch, count):
    switch = lab.folder / "switch"
    lab.compile(f'#define SWITCH "{switch}"\n{FAILING_READS}', "reads.so")
    monkeypatch.setenv("LD_PRELOAD", str(lab.folder / "build" / "reads.so"))
    cluster = Cluster(lab, count)
    names = list(cluster.brokers())
    run = lab.wait(lab.submit(lab.scenario("done", {"a": "lag"}, stop=100)))["id"]
    before = lab.columns(run)
    going = lab.submit(lab.scenario("going", {"a": "lag"}, stop=1e6))

    switch.touch()
    assert until(lambda: all(cluster.log(name).count("cannot be read") >= 2 for name in names), 90)
    switch.unlink()
    assert until(lambda: set(cluster.broker_states().values()) == {"up"}, 90)
    assert lab.columns(run) == before
    step = until(lambda: lab.status(going)["saved_step"], 90)
    assert until(lambda: (lab.status(going)["saved_step"] or 0) > step, 90)
    assert not list(lab.dir.glob("nodes/*/data/damaged*"))
    assert not [name for name in names if "Traceback" in cluster.log(name)]


@pytest.mark.own_mounts
def test_a_damaged_store_makes_room_for_its_refill(lab):
    cluster = Cluster(lab, step="R[2] = sin(1e6 * R[2] + t);")
    try:
        cluster.give_small_disk("broker-3", 32)
        store = cluster.data("broker-3") / "logs.sqlite"
        cluster.finish(2, stop=3000)
        cluster.stop("broker-3")
        with store.open("r+b") as file:
            file.write(b"damage")
            file.seek(0, 2)
            file.write(bytes((29 << 20) - file.tell()))
        cluster.fleet.start("broker-3")
        assert until(lambda: "for room" in cluster.log("broker-3"), 90)
        assert until(lambda: cluster.broker_states()["broker-3"] == "up", 90)
    finally:
        cluster.drop_small_disks()


def test_a_damaged_store_is_needed_while_no_broker_vouches_for_some_log():
    def are_held():
        broker = cluster["b1"].broker.cluster
        answer = broker.tasks.spawn(all_logs_are_held(broker))
        cluster.until(lambda: answer.done)
        return answer.value

    cluster = front.Cluster(brokers=2, replicas=1)
    cluster.finish(cluster.submit([front.ring(2)] * 4))
    assert cluster["b2"].runs() and are_held()
    cluster["b2"].kill()
    assert not are_held()
