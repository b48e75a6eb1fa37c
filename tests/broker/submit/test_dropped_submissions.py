"""A broker that opens its store again drops its coroutines, while the event loop goes on."""

import asyncio
import gc
import sys

from support.front import Cluster, ring


def test_a_submission_that_is_dropped_halfway_leaves_no_error(monkeypatch):
    errors = []
    monkeypatch.setattr(sys, "unraisablehook", lambda failure: errors.append(repr(failure.exc_value)))

    async def main():
        cluster = Cluster()
        broker = cluster["b1"].broker
        in_hand = broker._dispatcher._submissions._in_hand
        cluster.begin(cluster.submission([ring(2)]), "b1")
        while not any(counts.total() for counts in in_hand.values()):
            cluster.run(0.0005)
        return cluster

    cluster = asyncio.run(main())
    del cluster
    gc.collect()
    assert not [error for error in errors if "athrow" in error]
