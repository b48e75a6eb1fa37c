"""Steps of the tests in which a simulated cluster gives two of its five brokers up."""

from support.front import OPERATOR, ring
from support.restores import with_known_hosts

from convoy.wire.messages import admin

STEPS = 200
LOST = ["b4", "b5"]


def with_a_run_on_the_lost(seed=0, steps=STEPS, after_s=4, **options):
    """Gives the cluster, a run that has b4 and b5 among its members, and its third member."""
    cluster, _ = with_known_hosts(seed, brokers=5, **options)
    while True:  # replicas are drawn by lot
        runs = cluster.submit([ring(steps)] * 4)
        for run in runs:
            if {*LOST} < {*(members := cluster["b4"].logs.members(run))}:
                cluster.run(after_s)
                return cluster, run, min(members)


def lose(cluster, how="dead"):
    for name in LOST:
        cluster[name].kill(empty_disk=how == "emptied")
    for name in LOST if how == "emptied" else ():
        cluster[name].boot()
    if how == "cut off":
        cluster.network.cut(LOST, ["b1", "b2", "b3"])
        for name in LOST:
            cluster[name].boot()
    cluster.run(8)


def give_up(cluster):
    said = cluster.demand(admin.GiveUp(LOST, True), "b1", OPERATOR).text
    cluster.until(lambda: {*LOST} <= cluster["b1"].broker.cluster.directory.removed)
    for name in LOST:
        cluster[name].kill()
    return said


def successor_of(cluster, run):
    (old,) = cluster.finish([run])
    assert old.state == "failed" and "as an operator accepted" in old.error
    return old.error.rpartition(" ")[2]
