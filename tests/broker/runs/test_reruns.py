"""Whose rows a rerun is compared with, and when. See also `test_reruns_fleet`."""

from msgspec.structs import replace
from support import toys
from support.front import RIVAL, Cluster

from convoy.scenario.model.definition import Original

STEPS = 30


def as_rerun_of(run, scenario, last_step=STEPS):
    return replace(scenario, original=Original(run, "finished", last_step))


def ring(steps=STEPS, x0=1):
    scenario = toys.ring(["ash", "birch"], steps)
    units = {name: replace(unit, parameters={"x0": x0}) for name, unit in scenario.units.items()}
    return replace(scenario, units=units)


def test_other_rows_or_another_end_fail_it_but_tell_nothing_of_another_companys_run():
    cluster = Cluster()
    (first,) = cluster.finish(cluster.submit([ring()]))
    alike, other, longer = (
        cluster.finish(cluster.submit([as_rerun_of(first.id, each)]))[0]
        for each in (ring(), ring(x0=2), ring(STEPS + 1))
    )
    assert (alike.state, other.state, longer.state) == ("finished", "failed", "failed")
    assert "differs at step 0" in other.error and "it ends at step 31" in longer.error
    runs = cluster.submit([as_rerun_of(first.id, ring(x0=2))], who=RIVAL)
    cluster.run(20)
    (foreign,) = cluster.status(runs, who=RIVAL)
    assert foreign.state == "finished" and "not compared" in foreign.notes[-1]


def test_it_waits_for_any_one_replica_of_its_original():
    cluster = Cluster(brokers=12)

    def members(log):
        return {name for name in cluster.live() if log in cluster[name].runs()}

    firsts = [
        each.id for each in cluster.finish(cluster.submit([replace(ring(), name=f"r{n}") for n in range(30)]))
    ]
    first = next(run for run in firsts if members(run).isdisjoint(cluster["b1"].logs.members("directory")))
    keepers = sorted(members(first))
    for name in keepers:
        cluster[name].kill()
    cluster.run(10)
    runs = cluster.submit([as_rerun_of(first, ring(x0=2))])
    cluster.run(20)
    (waiting,) = cluster.status(runs)
    assert waiting.state == "running" and "being compared" in waiting.held_up
    cluster[keepers[0]].boot()
    assert cluster.finish(runs)[0].state == "failed"
