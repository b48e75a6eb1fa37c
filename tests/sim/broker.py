"""A broker machine in the simulator: the real `Logs`, in a shell like the one that drives a real disk."""

from collections.abc import Callable

from msgspec import msgpack, structs

from convoy.log.engine import TICK_S
from convoy.log.logs import Events, Logs
from convoy.log.messages import Envelope, Message
from sim.disk import FakeDisk
from sim.world import Network, Process

_decode = msgpack.Decoder(Envelope).decode


class SimBroker:
    """`listen(broker)` gives the listener for each start; `broker.logs` is set as soon as it returns."""

    def __init__(self, name, network: Network, witness: bool, listen: Callable[["SimBroker"], Events]):
        self.name = name
        self.network = network
        self.random = network.streams["starts", name]
        self.disk = FakeDisk(network.streams["disk", name], witness)
        self.process = Process(network.clock)
        self.process.alive = False
        self.logs: Logs
        self.writing = False
        self.sent_messages = 0
        self.turn_s = 0.0  # how long other input is handled before the log's events fire
        self.lets_out: Callable[[str, Message], bool] | None = None  # a script's say over single messages
        self._listen = listen
        self._woken = False

    def start(self, peers):
        self.process = Process(self.network.clock)
        self._woken = self.writing = False
        events, seed = self._listen(self), self.random.getrandbits(64)
        self.logs = Logs(self.name, self.disk.open(), self.disk, self._send, events, self._wake, seed)
        self._peers = peers
        self.logs.set_peers(peers)
        self.network.receivers[self.name] = lambda *packet: self.process.call(self._receive, *packet)
        self.process.after(self.random.random() * TICK_S, self._tick)

    def kill(self):
        self.process.alive = False

    def boot(self):
        self.start(self._peers)

    def _receive(self, source, packet):
        self.logs.receive(source, _decode(packet))

    def _send(self, target, envelope):
        if self.lets_out:
            messages = [message for message in envelope.messages if self.lets_out(target, message)]
            envelope = structs.replace(envelope, messages=messages)
        self.sent_messages += len(envelope.messages)
        self.network.send(self.name, target, msgpack.encode(envelope))

    def _tick(self):
        self.logs.set_full(self.disk.nearly_full)
        self.logs.tick(self.network.clock.now_s)
        self.process.after(TICK_S, self._tick)

    def _wake(self):
        if not self._woken:
            self._woken = True
            self.process.after(self.turn_s, self._flush)

    def _flush(self):
        self._woken = False
        self.logs.flush()
        if batch := self.logs.take_batch():
            self.writing = True
            self._disk_step(self._write, batch)

    def _disk_step(self, action, *arguments):
        self.process.after(self.disk.sync_s * self.disk.random.random(), action, *arguments)

    def _write(self, batch):
        if self.disk.full:
            self.logs.write_failed()
            self.process.after(1.0, self._write, batch)
        else:
            self.disk.write(batch)
            self._disk_step(self._sync, batch)

    def _sync(self, batch):
        self.disk.sync()
        self.process.after(self.disk.sync_s / 10, self._written, batch)

    def _written(self, batch):
        if not batch.is_provisional:
            self.disk.witness()
        self.writing = False
        self.logs.written()
