"""A deletion rewrites a batch's files in the one archive that is up, and one is damaged there (bug 3422)."""

import pytest
from sim.archive.world import ArchivingCluster
from support.archives import archived, damage, trouble
from support.front import ring

from convoy.wire.messages import requests as rq


def after_the_damage():
    cluster = ArchivingCluster(archives=2)
    runs, (damaged, sound) = archived(cluster, [ring(5), ring(6)]), cluster.stores
    (old,) = (key for key in sound.objects if "/status-" in key)
    sound.fault = "down"
    cluster.demand(rq.Delete(runs[0]))
    cluster.until(lambda: old not in damaged.objects)
    damage(damaged, "status")
    sound.fault = None
    cluster.run(120)
    return cluster, old in sound.objects


def test_the_other_archive_keeps_the_last_sound_copy():
    assert after_the_damage()[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3422: it is not rebuilt from the old file")
def test_the_damaged_file_is_mended():
    assert "damaged in every archive" not in trouble(after_the_damage()[0])
