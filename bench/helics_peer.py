"""HELICS as the master of the `ring` or `chain` example, across the same wide-area delay.

Each unit is a value federate in its own process. It dials out to one broker through a relay that adds half
the round trip each way, if there is any, all on 127.0.0.1. Step k uses the upstream neighbour's step k-1
output. Final values must match a local loop bit for bit. The clock runs from the moment all units are in
executing mode until the last one finishes, so it leaves out start-up but includes filling a chain's
pipeline. HELICS records nothing here, and its units are a line of Python, not FMUs.
"""

import asyncio
import multiprocessing
import socket
import time
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Barrier
from typing import NamedTuple

import helics as h

from convoy.examples.layout import STEP_S, Example

HOST = "127.0.0.1"
# zmq_ss is about 20% faster on a long chain, but in HELICS 3.6.1 it sometimes fails the check.
CORE = "tcp_ss"
OPTIONS = f"--local_interface={HOST} --loglevel=error --disable_timer"
FLAGS = "uninterruptible,restrictive_time_policy"
UNCONNECTED_INPUT = 1.0  # as in models/lag.c


class Lag(NamedTuple):
    name: str
    start: float
    upstream: str | None


class Timing(NamedTuple):
    seconds: float
    final_values: dict[str, float]  # by unit
    cpu_s: float  # of the federates and their broker


def advance(x: float, u: float) -> float:
    """The step of models/lag.c."""
    return x + STEP_S * (u - x) / 100.0


def plain_loop(lags: list[Lag], steps: int) -> dict[str, float]:
    xs = {lag.name: lag.start for lag in lags}
    for _ in range(steps):
        xs = {
            name: advance(xs[name], xs[source] if source else UNCONNECTED_INPUT) for name, _, source in lags
        }
    return xs


async def pipe(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float) -> None:
    """Delays bytes without limiting throughput."""
    held: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def receive() -> None:
        try:
            while data := await reader.read(1 << 16):
                held.put_nowait((time.monotonic() + delay_s, data))
        finally:
            held.put_nowait((0.0, b""))

    async def send() -> None:
        while (item := await held.get())[1]:
            if (wait_s := item[0] - time.monotonic()) > 0:
                await asyncio.sleep(wait_s)
            writer.write(item[1])
        writer.close()

    writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    await asyncio.gather(receive(), send(), return_exceptions=True)


def relay(listener: socket.socket, broker_port: int, delay_s: float) -> None:
    async def connect(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        broker_reader, broker_writer = await asyncio.open_connection(HOST, broker_port)
        await asyncio.gather(pipe(reader, broker_writer, delay_s), pipe(broker_reader, writer, delay_s))

    async def serve() -> None:
        await (await asyncio.start_server(connect, sock=listener)).serve_forever()

    asyncio.run(serve())


def federate(lag: Lag, steps: int, port: int, ready: Barrier, reports: Queue) -> None:
    """Runs one unit, and reports its name, final value, start time, end time and CPU."""
    info = h.helicsCreateFederateInfo()
    h.helicsFederateInfoLoadFromString(info, f"--coretype={CORE} --period={STEP_S} --flags={FLAGS}")
    h.helicsFederateInfoSetCoreInitString(info, f"{OPTIONS} --client --broker_address={HOST}:{port}")
    unit = h.helicsCreateValueFederate(lag.name, info)
    output = h.helicsFederateRegisterGlobalPublication(unit, f"{lag.name}.x", h.HELICS_DATA_TYPE_DOUBLE, "")
    source = h.helicsFederateRegisterSubscription(unit, f"{lag.upstream}.x", "") if lag.upstream else None
    x = lag.start
    h.helicsFederateEnterExecutingMode(unit)
    ready.wait()
    start_s, used_s = time.monotonic(), time.process_time()
    for k in range(1, steps + 1):
        h.helicsPublicationPublishDouble(output, x)
        h.helicsFederateRequestTime(unit, k * STEP_S)
        x = advance(x, UNCONNECTED_INPUT if source is None else h.helicsInputGetDouble(source))
    reports.put((lag.name, x, start_s, time.monotonic(), time.process_time() - used_s))
    h.helicsFederateDisconnect(unit)


def run(example: Example) -> Timing:
    """Runs the first scenario of a `ring` or `chain` example, and checks its final values."""
    scenario, steps = example.scenarios[0], example.steps
    (round_trip_ms,) = {supplier.round_trip_ms for supplier in example.suppliers.values()}
    upstream = {c.target.removesuffix(".u"): c.source.removesuffix(".x") for c in scenario.connections}
    lags = [Lag(name, unit.parameters["x0"], upstream.get(name)) for name, unit in scenario.units.items()]

    context = multiprocessing.get_context("spawn")
    listener = socket.create_server((HOST, 0))
    with socket.create_server((HOST, 0)) as probe:
        broker_port = probe.getsockname()[1]
    broker = h.helicsCreateBroker(
        CORE, f"broker{broker_port}", f"{OPTIONS} -f {len(lags)} --port={broker_port}"
    )
    if not h.helicsBrokerIsConnected(broker):
        raise SystemExit("the HELICS broker did not start")
    ready, reports, port = context.Barrier(len(lags) + 1), context.Queue(), listener.getsockname()[1]
    processes = [context.Process(target=relay, args=(listener, broker_port, round_trip_ms / 2000))]
    if not round_trip_ms:
        processes, port = [], broker_port
    processes += [context.Process(target=federate, args=(lag, steps, port, ready, reports)) for lag in lags]
    try:
        for process in processes:
            process.start()
        patience_s = 60 + steps * (5 + 4 * round_trip_ms) / 1000
        ready.wait(patience_s)
        used_s = time.process_time()
        reported = [reports.get(timeout=patience_s) for _ in lags]
        names, values, starts, ends, cpus_s = zip(*reported, strict=True)
        cpu_s = sum(cpus_s) + time.process_time() - used_s
        h.helicsBrokerWaitForDisconnect(broker, 10_000)
    finally:
        for process in processes:
            if process.is_alive():
                process.kill()
                process.join()
        listener.close()
        h.helicsBrokerDisconnect(broker)
    final_values = dict(zip(names, values, strict=True))
    if final_values != plain_loop(lags, steps):
        raise SystemExit("HELICS's final values differ from the local loop")
    return Timing(max(ends) - min(starts), final_values, cpu_s)
