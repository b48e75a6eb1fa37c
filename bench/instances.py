"""What it costs to confine an instance, and to forward its calls.

python -m bench instances [--count N]

Each instance is a fork that confines itself as a worker does, listens at port 5000 and asks itself for its
own number, while all the earlier ones still live. No model is loaded. A forwarded call is 8 bytes each way.
"""

import os
import socket
import struct
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median

import psutil

from bench.support import arguments, machine, scratch_folder
from convoy.fmi.package.model import Access, Binary, Model
from convoy.fmi.sandbox import confinement

REPORT = struct.Struct("dd")
SOLVER = "127.0.0.1", 5000
CALLS = 200


def forked(work: Callable[..., None], *given: object) -> psutil.Process:
    if not (pid := os.fork()):
        try:
            work(*given)
        finally:
            os._exit(1)
    return psutil.Process(pid)


def echo(listener: socket.socket) -> None:
    while True:
        with listener.accept()[0] as peer:
            while data := peer.recv(8):
                peer.send(data)


def round_trip_s(server: tuple[str, int]) -> float:
    with socket.create_connection(server) as line:
        began_s = time.perf_counter()
        for _ in range(CALLS):
            assert line.send(bytes(8)) == len(line.recv(8))
    return (time.perf_counter() - began_s) / CALLS


def instance(folder: Path, access: Access, report: int) -> None:
    names = "m", str(folder), "", "2.0", "m", ""
    model = Model(*names, Binary(""), (), (), (), {}, access=access, own_process="it binds")
    os.chdir(folder)
    began_s = time.perf_counter()
    confinement.confine(folder, model)
    taken_s = time.perf_counter() - began_s
    with socket.create_server(SOLVER) as solver, socket.create_connection(SOLVER) as line:
        line.send(folder.name.encode())
        assert solver.accept()[0].recv(99) == folder.name.encode()
        os.write(report, REPORT.pack(taken_s, sum(map(round_trip_s, access.forward))))
        time.sleep(600)


def measure(folder: Path, access: Access, count: int) -> None:
    living, reports = [], []
    try:
        for number in range(count):
            (own := folder / str(number)).mkdir(parents=True)
            ours, theirs = os.pipe()
            living.append(forked(instance, own, access, theirs))
            os.close(theirs)
            reports.append(REPORT.unpack(os.read(ours, REPORT.size)))
            os.close(ours)
    finally:
        for each in living:
            each.kill()
        psutil.wait_procs(living)
    taken_s, calls_s = zip(*reports, strict=True)
    print(
        f"{count} instances on one port, {folder.name}: {median(taken_s) * 1e3:.1f} ms to confine each, "
        f"{max(taken_s) * 1e3:.1f} at worst"
        + f"; {median(calls_s) * 1e6:.0f} µs a call"
        * bool(access.forward)
    )


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--count", type=int, default=300)
    count = parser.parse_args().count
    print(machine())
    with scratch_folder() as folder, socket.create_server(("127.0.0.1", 0)) as listener:
        server = forked(echo, listener)
        try:
            measure(folder / "plain", Access(), count)
            measure(folder / "forwarding", Access(forward=(listener.getsockname(),)), count)
            print(f"not forwarded: {round_trip_s(listener.getsockname()) * 1e6:.0f} µs a call")
        finally:
            server.kill()
