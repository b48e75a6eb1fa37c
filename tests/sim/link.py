"""A connection as hosts and brokers see it: in order, stalled by a cut, and closed by each end on its own."""

from sim.world import Network, Process

_RETRANSMIT_S = 0.2


class End:
    """`received(data)` and `closed()` are called in its process. After `closed`, nothing more comes."""

    def __init__(self, network: Network, name, process: Process, patience_s, received, closed):
        self.name = name
        self.open = True
        self.other: End
        self._network, self._clock, self._process = network, network.clock, process
        self._patience_s, self._silent_s = patience_s, 0.0
        self._received, self._closed = received, closed
        self._arrival_s = self._bulk_arrival_s = 0.0
        self._stalled = []

    def send(self, data, delay_s, bulk=False):
        """Ordinary messages may overtake bulk ones, but not the other way round."""
        if not self.open:
            return
        now_s = self._clock.now_s
        if bulk:
            due_s = max(now_s + 3 * delay_s, self._arrival_s, self._bulk_arrival_s)
            self._bulk_arrival_s = due_s = due_s + 1e-6
        else:
            self._arrival_s = due_s = max(now_s + delay_s, self._arrival_s) + 1e-6
        self._clock.after(due_s - now_s, self.other._arrive, data)

    def close(self, delay_s=0.0):
        if self.open:
            self.send(None, delay_s)
            self.open = False
            self._process.call(self._closed)

    def age(self, elapsed_s):
        self._silent_s += elapsed_s
        if self._silent_s > self._patience_s:
            self.close()

    def _is_cut(self):
        return (self.other.name, self.name) in self._network.cuts

    def _arrive(self, data):
        if self._stalled or self._is_cut():
            self._stalled.append(data)
            if len(self._stalled) == 1:
                self._retransmit()
        else:
            self._process.call(self._take, data)

    def _retransmit(self):
        if not self._is_cut():
            stalled, self._stalled = self._stalled, []
            for data in stalled:
                self._process.call(self._take, data)
        elif self.open and self._process.alive:
            self._clock.after(_RETRANSMIT_S, self._retransmit)

    def _take(self, data):
        if data is None:
            self.close()
        elif self.open:
            self._silent_s = 0.0
            self._received(data)
