"""A deletion rewrites a batch's files in the one archive that is up, and one is damaged there (bug 3422)."""

import pytest
from sim.archive.story import has_traces, is_whole
from sim.archive.world import ArchivingCluster
from support import toys
from support.archives import archived, damage, trouble
from support.front import ring

from convoy.wire.messages import requests as rq


@pytest.mark.parametrize(("part", "deletes_another"), [("status", False), ("rows", False), ("rows", True)])
def test_the_damaged_file_is_rebuilt_from_the_other_archives_old_one(part, deletes_another):
    cluster = ArchivingCluster(archives=2)
    runs, (damaged, sound) = archived(cluster, [ring(5)] * 4), cluster.stores
    (old,) = (key for key in sound.objects if f"/{part}-" in key)
    sound.fault, gone = "down", [runs.pop(2)]
    cluster.demand(rq.Delete(gone[0]))
    cluster.until(lambda: old not in damaged.objects)
    damage(damaged, part)
    if deletes_another:
        gone.append(runs.pop(1))
        cluster.demand(rq.Delete(gone[1]))
        cluster.run(15)
    sound.fault = None
    cluster.run(120)
    assert not trouble(cluster)
    assert all(cluster.rows(run) == toys.lockstep(ring(5)) for run in runs)
    for store in cluster.stores:
        assert all(is_whole(store, run) for run in runs) and not any(has_traces(store, run) for run in gone)
