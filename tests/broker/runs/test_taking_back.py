"""What a run has taken back is never read again, by any broker."""

from msgspec import msgpack
from support import toys
from support.front import Cluster

from convoy.master.runlog import ExchangeRecord
from convoy.wire.messages.peers import ReadExchange


def test_the_exchange_of_a_wrong_row_0_is_not_given_to_replays_or_archives(monkeypatch):
    def start(group, start=toys.ToyGroup.start):
        group.toys[0].x += not starts
        starts.append(start(group))
        return starts[-1]

    def read(group):
        return group.read_row(), False

    cluster, scenario, starts = Cluster(), toys.ring(["ash"], 20), []
    monkeypatch.setattr(toys.ToyGroup, "read_row", toys.ToyGroup.start, raising=False)
    monkeypatch.setattr(toys.ToyGroup, "read", read)
    monkeypatch.setattr(toys.ToyGroup, "start", start)
    [status] = cluster.finish(cluster.submit([scenario]))
    cluster.run(2)
    assert status.state == "finished" and starts[0] != starts[-1]
    for machine in cluster.machines.values():
        data = machine.broker.held.reader.read_exchange(ReadExchange(status.id, 0))
        assert msgpack.decode(data, type=ExchangeRecord).beginnings[0].row == starts[-1]
