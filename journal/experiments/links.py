# Runs at commit 572dd92, where it is bench/links.py.
"""Links: the CPU that a message costs, how long a step waits behind bulk, and how fast hosts connect.

python bench/links.py
"""

import asyncio
import multiprocessing
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "support"))
from convoy.fleet.layout import Line
from convoy.wire.link import channel
from convoy.wire.link.dialer import dial
from convoy.wire.link.route import Route
from net import Keys, Note, Recorder, broker, relay

SECONDS = 2.0
UNANSWERED = -1


class Echo(Recorder):
    def received(self, link, note):
        if note.number != UNANSWERED:
            link.send(note)


class Counter(Echo):
    count = 0

    def received(self, link, note):
        self.count += 1
        link.send(note)


class Stopwatch(Recorder):
    def received(self, link, note):
        self.messages.append(time.monotonic_ns() - note.number)


def serve(folder, addresses):
    async def main():
        async with broker(Keys(folder), Echo()) as server:
            addresses.put(server.address)
            await asyncio.Event().wait()

    uvloop.run(main())


async def throughput(address, host, size_bytes, in_flight):
    counter = Counter()
    link = await dial(None, address, host, counter, Note)
    for number in range(in_flight):
        link.send(Note(number, bytes(size_bytes)))
    cpu_s = time.process_time()
    await asyncio.sleep(SECONDS)
    link.close()
    each_us = (time.process_time() - cpu_s) / counter.count * 1e6
    print(f"{size_bytes:,} B, {in_flight} in flight: {counter.count / SECONDS:,.0f} round trips/s, ", end="")
    print(f"{each_us:.1f} µs of CPU to receive and send one")


async def behind_bulk(title, address, host, route, lane):
    stopwatch = Stopwatch()
    link = await dial(None, address, host, stopwatch, Note, route)
    for _ in range(200):
        while link.backlog_bytes < 4_000_000:
            getattr(link, lane)(Note(UNANSWERED, bytes(1_000_000)))
        link.send(Note(time.monotonic_ns()))
        await asyncio.sleep(0.01)
    link.close()
    median, worst = np.percentile(np.array(stopwatch.messages[50:]) / 1e6 - 60, [50, 99])
    print(f"a step behind bulk, {title}: +{median:.0f} ms in the median, +{worst:.0f} ms at the 99th")
    await asyncio.sleep(1)


async def measure(folder, address):
    host = Keys(folder).issue("host", "one-1")
    for size_bytes, in_flight in (200, 1), (200, 64), (100_000, 4):
        await throughput(address, host, size_bytes, in_flight)

    started_s = time.monotonic()
    links = await asyncio.gather(*(dial(None, address, host, Recorder(), Note) for _ in range(200)))
    print(f"200 hosts dial one broker at once: {time.monotonic() - started_s:.2f} s")
    for link in links:
        link.close()

    with relay(folder / "fleet", [address], {"one": Line(60, 200)}) as fleet:
        route = Route(fleet.layout.proxy_for("one-1"))
        await behind_bulk("as built", address, host, route, "send_bulk")
        await behind_bulk("in one lane", address, host, route, "send")
        channel._UNSENT_LIMIT_BYTES = 0  # the kernel's default
        await behind_bulk("without TCP_NOTSENT_LOWAT", address, host, route, "send_bulk")


def main():
    with tempfile.TemporaryDirectory() as name:
        addresses = multiprocessing.Queue()
        server = multiprocessing.Process(target=serve, args=(Path(name), addresses), daemon=True)
        server.start()
        uvloop.run(measure(Path(name), addresses.get()))
        server.terminate()


if __name__ == "__main__":
    main()
