"""Following a batch in which more runs wait than each poll asks for."""

import itertools
from types import SimpleNamespace

from support.client import status_of

from convoy.client.api import following
from convoy.client.link.own_host import OwnHost
from convoy.wire.messages.requests import Statuses


class Batch(following.Following):
    """3,000 queued runs, on a clock by which a status takes 0.1 ms."""

    def __init__(self):
        self.runs = {f"b-{n}": status_of(id=f"b-{n}", state="queued") for n in range(3000)}
        self.now_s, self.sizes, self.own_host = 0.0, [], OwnHost(None)

    def sleep(self, seconds):
        self.now_s += seconds

    def statuses(self, ids, **_):
        runs = [self.runs[id] for id in (self.runs if ids == ["b"] else ids)]
        self.sizes.append(len(runs))
        self.sleep(len(runs) / 10_000)
        return Statuses(runs)


def test_watch_sees_runs_end_behind_the_queue_but_seldom_asks_for_all(monkeypatch):  # bug 3162
    batch = Batch()
    monkeypatch.setattr(following, "time", SimpleNamespace(monotonic=lambda: batch.now_s, sleep=batch.sleep))
    next(updates := batch.watch("b"))
    for number in 2999, 2000:
        batch.runs[f"b-{number}"] = status_of(id=f"b-{number}")
        *_, runs = itertools.islice(updates, 10)
        assert runs[number].state == "finished"
    assert sum(size < 2000 for size in batch.sizes) >= 15
