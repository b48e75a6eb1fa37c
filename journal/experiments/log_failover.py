# Runs at commit 572dd92, where it is bench/log_failover.py.
"""From a broker's death until its logs save again: three processes with real disks, and the log alone.

python bench/log_failover.py FOLDER [LOGS]
"""

import asyncio
import multiprocessing
import os
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from statistics import median

import psutil
from convoy.broker.storage.disk_driver import DiskDriver
from convoy.log.messages import Envelope
from convoy.wire.formats.records import Kind
from msgspec import msgpack

NAMES = "abc"
APPEND_S = 0.5
DATA = os.urandom(10_000)


class Broker:
    """Appends to every log that it leads, and reports its first save in each epoch."""

    def __init__(self, name, folder, reports):
        self.name, self.folder, self.reports = name, folder, reports
        self.writers, self.first_index = {}, {}
        self.driver = DiskDriver(name, folder / name, None, self.send, self)
        self.logs = self.driver.logs

    def became_master(self, log, epoch):
        self.first_index[log] = self.logs.append(log, Kind.ROWS, 0, DATA)

    def deposed(self, log):
        self.first_index.pop(log, None)

    def saved(self, log, index):
        if index >= self.first_index.get(log, index + 1):
            del self.first_index[log]
            self.reports.put((log, self.name, time.monotonic()))

    def send(self, peer, envelope):
        if writer := self.writers.get(peer):
            frame = msgpack.encode(envelope)
            writer.write(len(frame).to_bytes(4) + frame)

    async def listen(self, reader, _):
        peer, decoder = (await reader.readexactly(1)).decode(), msgpack.Decoder(Envelope)
        try:
            while size_bytes := int.from_bytes(await reader.readexactly(4)):
                self.logs.receive(peer, decoder.decode(await reader.readexactly(size_bytes)))
        except (asyncio.IncompleteReadError, ConnectionError):
            del self.writers[peer]
            self.logs.peer_closed(peer)

    async def run(self, count):
        await asyncio.start_unix_server(self.listen, self.folder / f"{self.name}.socket", limit=1 << 24)
        await asyncio.sleep(1)
        for peer in NAMES.replace(self.name, ""):
            _, self.writers[peer] = await asyncio.open_unix_connection(self.folder / f"{peer}.socket")
            self.writers[peer].write(self.name.encode())
        self.logs.set_peers(NAMES)
        running = asyncio.create_task(self.driver.run())
        await asyncio.sleep(1)
        for number in range(count):
            self.logs.create(f"run-{number}", (NAMES * 2)[number % 3 :][:3])
        while not running.done():
            for part in range(25):
                for number in range(part, count, 25):
                    self.logs.append(f"run-{number}", Kind.ROWS, 0, DATA)
                await asyncio.sleep(APPEND_S / 25)


def serve(name, folder, reports, count):
    asyncio.run(Broker(name, folder, reports).run(count))


def measure(folder, count, blow):
    reports = multiprocessing.SimpleQueue()
    brokers = [multiprocessing.Process(target=serve, args=(name, folder, reports, count)) for name in NAMES]
    for broker in brokers:
        broker.start()
    try:
        masters = {}
        while len(masters) < count:
            log, masters[log], _ = reports.get()
        watched = psutil.Process(brokers[1].pid)
        watched.cpu_percent()
        time.sleep(4)
        cpu_percent = watched.cpu_percent()
        os.kill(brokers[0].pid, blow)
        died_s, orphans, heirs, took_s = time.monotonic(), Counter(masters.values())["a"], Counter(), []
        while len(took_s) < orphans:
            log, name, at_s = reports.get()
            if masters.pop(log, None) == "a":
                took_s.append(at_s - died_s)
                heirs[name] += 1
    finally:
        for broker in brokers:
            broker.kill()
            broker.join()
    print(
        f"{count} logs, {blow.name}: median {median(took_s):.2f} s, worst {max(took_s):.2f} s, "
        f"new masters {dict(heirs)}; {cpu_percent:.0f}% of a core for each broker before"
    )


if __name__ == "__main__":
    for blow in (signal.SIGKILL, signal.SIGSTOP) * 3:
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
            measure(Path(folder), int(sys.argv[2]) if sys.argv[2:] else 400, blow)
