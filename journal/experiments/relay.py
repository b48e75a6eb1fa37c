# Runs at commit 572dd92, where it is bench/relay.py.
"""The fleet's relay: how true its delay and rate are, and how much it can carry.

python bench/relay.py
"""

import multiprocessing
import resource
import select
import socket
import sys
import tempfile
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
import psutil

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "support"))
from convoy.fleet import processes
from convoy.fleet.layout import Line
from net import ask_relay, relay

SECONDS = 3.0
LOAD_PROCESSES = 4


@contextmanager
def connections(lines, count):
    """The relay's process, and pairs of sockets joined through it, spread over the lines."""
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=4096))
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        fleet = stack.enter_context(relay(folder, [address], lines, 42 // len(lines)))
        hosts = [node.name for node in fleet.layout.nodes[1:]]
        nears = [stack.enter_context(ask_relay(fleet, hosts[n % len(hosts)], address)) for n in range(count)]
        for number, near in enumerate(nears):
            assert near.recv(100).startswith(b"HTTP/1.1 200")
            near.settimeout(None)
            near.sendall(number.to_bytes(4))
        fars = [stack.enter_context(listener.accept()[0]) for _ in nears]
        for far in fars:
            far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        fars.sort(key=lambda far: far.recv(4))
        yield (
            psutil.Process(processes.find([folder / "relay"])[0][0].pid),
            list(zip(nears, fars, strict=True)),
        )


def bounce(pairs, size_bytes, totals):
    """Keeps `size_bytes` going round each pair, and reports the reads and bytes that arrived."""
    poll, ends = select.epoll(), {end.fileno(): end for pair in pairs for end in pair}
    for fd in ends:
        poll.register(fd, select.EPOLLIN)
    for near, _ in pairs:
        near.sendall(bytes(size_bytes))
    reads = arrived_bytes = 0
    stop_s = time.monotonic() + SECONDS
    while time.monotonic() < stop_s:
        for fd, _ in poll.poll(0.1):
            data = ends[fd].recv(size_bytes)
            ends[fd].sendall(data)
            reads += 1
            arrived_bytes += len(data)
    totals.put((reads, arrived_bytes))


def load(title, lines, count, size_bytes):
    with connections(lines, count) as (process, pairs):
        totals, cpu_s = multiprocessing.Queue(), sum(process.cpu_times()[:2])
        shares = [(pairs[n::LOAD_PROCESSES], size_bytes, totals) for n in range(LOAD_PROCESSES)]
        workers = [multiprocessing.get_context("fork").Process(target=bounce, args=each) for each in shares]
        for worker in workers:
            worker.start()
        reads, arrived_bytes = np.sum([totals.get() for _ in workers], axis=0) / SECONDS
        cores = (sum(process.cpu_times()[:2]) - cpu_s) / SECONDS
        memory_mb = process.memory_info().rss / 1e6
        print(f"{title}: {reads:,.0f} packets/s, {arrived_bytes / 1e6:,.1f} MB/s, ", end="")
        print(f"{cores:.1f} cores, {memory_mb:.0f} MB")
        for worker in workers:
            worker.join()


def delay(round_trip_ms, others):
    with connections({"one": Line(round_trip_ms, 200)}, 1 + others) as (_, [(near, far), *pairs]):
        totals = multiprocessing.Queue()
        worker = multiprocessing.get_context("fork").Process(target=bounce, args=(pairs, 200, totals))
        worker.start()
        extras_ms = []
        for _ in range(int(SECONDS * 1000 / round_trip_ms)):
            started_s = time.perf_counter()
            near.sendall(bytes(200))
            far.sendall(far.recv(200))
            near.recv(200)
            extras_ms.append((time.perf_counter() - started_s) * 1000 - round_trip_ms)
        worker.join()
    least, median, most = np.percentile(extras_ms, [0, 50, 100])
    print(f"{round_trip_ms} ms beside {others} others: {median:+.2f} ms ({least:+.2f} to {most:+.2f})")


def main():
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    delay(60, 0)
    delay(20, 0)
    delay(20, 100)
    suppliers = {f"s{number}": Line(20) for number in range(14)}
    load("14 suppliers, 3,000 connections, 200 B", suppliers, 3000, 200)
    load("14 suppliers, 3,000 connections, 16 kB", suppliers, 3000, 16_000)
    load("1 supplier, 3,000 connections, 200 B", {"one": Line(20)}, 3000, 200)
    load("200 Mbit/s (50 MB/s both ways), 200 connections", {"one": Line(20, 200)}, 200, 16_000)


if __name__ == "__main__":
    main()
