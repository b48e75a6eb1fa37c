"""Counts what brokers do for a tiny run, in a simulated cluster with the real `PeerLinks`.

PYTHONPATH=tests python -m support.counted BROKERS HOSTS
"""

import sys
from collections import Counter
from functools import cache
from unittest.mock import patch

from msgspec import msgpack
from msgspec.structs import replace
from support import front, toys

from convoy.broker.admission import admitter
from convoy.broker.broker import TICK_S
from convoy.broker.links import PeerLinks
from convoy.capabilities import OURS
from convoy.wire.trust.identity import Identity

_decode = msgpack.Decoder(PeerLinks.message_type).decode


class Link:
    software = OURS

    def __init__(self, machine, peer):
        self.machine, self.peer = machine, Identity("broker", "convoy", peer)

    def send(self, message):
        data = msgpack.encode(message)
        self.machine.cluster.counts.update(messages=1, bytes=len(data))
        self.machine.network.send(self.machine.name, self.peer.name, data)

    send_along = send_bulk = send

    def spare_keepalives(self):
        pass


class Machine(front.Machine):
    def boot(self):
        super().boot()
        self._peer_links = PeerLinks()
        self._peer_links.broker = self.broker
        self._links = {name: Link(self, name) for name in self.cluster.founders if name != self.name}
        for link in self._links.values():
            self._peer_links.connected(link)

    def to_peer(self, peer, message, bulk=False):
        self._peer_links.send(peer, message, bulk)

    _send = to_peer

    def _receive(self, source, packet):
        self._peer_links.received(self._links[source], _decode(packet))

    def _write(self, batch):
        self.cluster.counts["commits"] += 1
        super()._write(batch)

    def _tick_broker(self):
        self.broker.tick(self.cluster.now_s, self.cluster.unix_s)
        self.process.after(TICK_S, self._tick_broker)


@cache
def _is_of_brokers(file):
    return any(f"/convoy/{package}/" in file for package in ("broker", "log", "master"))


class Cluster(front.Cluster):
    def __init__(self, brokers, hosts, seed=0):
        self.counts = Counter()
        super().__init__(seed, brokers, hosts=hosts // len(front.SUPPLIERS), sites="abc" * (brokers // 3))

    def start_machine(self, name):
        self.machines[name] = Machine(self, name, self.witness)
        self[name].boot()

    def count(self, seconds, with_lines=True):
        """Messages and bytes between brokers, commits, ended runs, and lines of the brokers' code run."""

        def trace_call(frame, event, argument):
            return trace_line if _is_of_brokers(frame.f_code.co_filename) else None

        def trace_line(frame, event, argument):
            nonlocal lines
            lines += 1

        lines, earlier_trace = 0, sys.gettrace()
        self.counts = Counter(runs=-self._ended())
        sys.settrace(trace_call if with_lines else earlier_trace)
        try:
            self.run(seconds)
        finally:
            sys.settrace(earlier_trace)
        self.counts.update(lines=lines, runs=self._ended())
        return self.counts.copy()

    def _ended(self):
        return sum(machine.broker.held.released for machine in self.machines.values())


def cost_of_a_run(brokers, hosts, queue_runs=4, seconds=2, seed=0, with_lines=True):
    """The counts, heartbeats included, while each broker finishes about 2.5 times `queue_runs` a second."""
    with (
        patch.multiple(admitter, QUEUE_RUNS=queue_runs, _LEAST_QUEUE=1, _MOST_QUEUE=1),
        patch.multiple("convoy.broker.submit.submission", _LEAST_AT_ONCE=2, _MOST_AT_ONCE=2),
    ):
        cluster, tiny = Cluster(brokers, hosts, seed), toys.ring(front.SUPPLIERS, 3)
        cluster.run(3)
        cluster.submit([replace(tiny, name=f"case {n}") for n in range(25 * brokers * queue_runs)])
        cluster.run(2)
        counts = cluster.count(seconds, with_lines)
    return {what: count / counts["runs"] for what, count in counts.items() if what != "runs"}


if __name__ == "__main__":
    print({what: round(count, 1) for what, count in cost_of_a_run(*map(int, sys.argv[1:])).items()})
