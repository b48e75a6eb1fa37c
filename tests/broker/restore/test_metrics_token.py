"""A restore may undo the replacement of a metrics token."""

from types import SimpleNamespace

import pytest
from sim.archive.world import ArchivingCluster
from support.front import OPERATOR, ring
from support.restores import back_up

from convoy.broker.directory import entries
from convoy.broker.monitoring import Monitor
from convoy.wire.messages import admin
from convoy.wire.trust.handshake import token_sha256

OLD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3573: it has no count of overrides")


@pytest.mark.parametrize("is_from_older_build", [False, pytest.param(True, marks=OLD)])
def test_an_accepted_loss_voids_the_metrics_token(is_from_older_build, monkeypatch):
    def issue(token):
        cluster.demand(admin.SetMetricsToken(token_sha256(token)), who=OPERATOR)
        cluster.run(1)

    def opens(token):
        return {Monitor(cluster[name].broker, SimpleNamespace())._is_token(token) for name in cluster.live()}

    if is_from_older_build:
        entry = entries.MetricsToken
        monkeypatch.setattr(entries, "MetricsToken", lambda sha256, _: entry(sha256))
    cluster = ArchivingCluster()
    issue("leaked")
    assert opens("leaked") == {True}
    backups = back_up(cluster)
    issue("lost")
    cluster.finish(cluster.submit([ring()]))
    cluster.restore(backups)
    cluster.until(lambda: cluster["b1"].logs.losses)
    cluster.accept_loss()
    cluster.run(5)
    assert opens("leaked") == {False}
    issue("new")
    assert opens("new") == {True}
