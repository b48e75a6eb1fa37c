"""A worker, which is a process or a driver's thread: one Stepper, and a socket to its agent.

It ends when the agent closes that.
"""

import os
import select
import signal
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import TextIO

import msgspec
from msgspec.structs import replace

from convoy.fmi._native import shift_addresses
from convoy.fmi.package import checksums
from convoy.fmi.run import progress
from convoy.fmi.run.group import Group
from convoy.fmi.run.scouts import thread_ids
from convoy.fmi.run.split_group import SplitGroup
from convoy.fmi.run.unit_process import UnitProcesses
from convoy.fmi.runner.calls import Uncontained, Unwatchable
from convoy.fmi.runner.channel import Died
from convoy.fmi.sandbox import confinement, full_disks, host_libraries, trouble
from convoy.host._native import relay
from convoy.host.base.worker_messages import (
    OUTPUT,
    TRANSIT,
    Broke,
    Create,
    FromWorker,
    Housed,
    Initialised,
    Opened,
    Reader,
    Saved,
    ToWorker,
    encode,
    frame,
)
from convoy.host.workers.stepper import Stepper
from convoy.scenario.resolve import dates
from convoy.scenario.semantics.initialisation import Care
from convoy.text import printable
from convoy.wire.messages.stepping import Attached, Kept, Outputs, Reading

_DECODER = msgspec.msgpack.Decoder(ToWorker)
_READ_BYTES = 64 << 10
_HOLD_S = 0.03  # real rows wait for the answer to a guess that is no older, as each packet is dear
_TROUBLE_PAUSE_S = 1.0  # so that its successors do not come as fast as they can be forked
_LIVE_NICENESS = 14  # so a copy that is catching up gets 7 times the CPU, and scouts a third


def _give_way(processes: UnitProcesses) -> None:
    """A niceness can only be raised, so every worker starts as if it had to catch up."""
    threads = (each for pid in processes.stepping_pids for each in thread_ids(pid))
    for thread in map(int, threads):  # on Linux, each has its own
        with suppress(ProcessLookupError):
            if os.getpriority(os.PRIO_PROCESS, thread) < _LIVE_NICENESS:  # the agent may be nice already
                os.setpriority(os.PRIO_PROCESS, thread, _LIVE_NICENESS)


def _stop_interrupting() -> None:
    """Or each guess would take the core from the agent in mid-pass, and each answer from the scout."""
    with suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def make_folder(folder: Path, progress_fd: int) -> int:
    """Gives the file for all that its models print. Raises OSError."""
    progress.sign_as_worker(progress_fd)
    with progress.noting_full_disk(progress_fd):
        folder.mkdir(parents=True)
        return os.open(folder / OUTPUT, trouble.LOG_FLAGS | os.O_CREAT, 0o600)


def run(
    agent: socket.socket,
    progress_fd: int,
    folder: Path,
    output: TextIO,
    processes: UnitProcesses,
    started: Callable[[], None],
    bell_fd: int = -1,
) -> int:
    """Gives an exit code. Trouble with its files is no fault of a model's."""
    try:
        try:
            _serve(agent, progress_fd, folder, processes, started, bell_fd)
        finally:
            processes.bury_scouts()
    except Died as died:
        return died.exit_code
    except Uncontained as reason:
        with suppress(ConnectionError):
            agent.sendall(frame(Opened(printable(str(reason)), isinstance(reason, Unwatchable))))
            while agent.recv(_READ_BYTES):
                pass
    except (checksums.Damaged, OSError) as error:
        with suppress(OSError):
            print(error, file=output, flush=True)
        time.sleep(_TROUBLE_PAUSE_S)
        if isinstance(error, OSError) and error.errno and error.errno in trouble.ERRORS:
            return trouble.exit_code_of(error.errno)
        return -signal.SIGKILL
    return 0


def _read(agent: socket.socket, wait: bool) -> bytes | None:
    try:
        return agent.recv(_READ_BYTES, 0 if wait else socket.MSG_DONTWAIT)
    except BlockingIOError:
        return None


def _await(agent: socket.socket, stepper: Stepper | None) -> bytes | None:
    """Waits until there is something to do, and gives what the agent has sent."""
    idle = stepper is None or stepper.idle
    if stepper and idle and (scout := stepper.awaited_scout):
        ready = select.poll()  # `select` takes no descriptor above 1,023
        ready.register(agent, select.POLLIN)
        ready.register(scout[0], select.POLLIN)
        ready.poll(1000 * max(scout[1] - time.monotonic(), 0.0))
        return _read(agent, wait=False)
    return _read(agent, wait=idle)


def _group(message: Create, folder: Path, progress_fd: int, processes: UnitProcesses) -> Group | SplitGroup:
    models, care = message.models, (message.start.beginning or message.start).care or Care()
    processes.is_bare, processes.line = message.is_bare, message.start.line
    if not all(model.is_contained for model in models):  # or rows that follow addresses would seem to repeat
        shift_addresses(message.start.line)
    date_days = min(model.access.date_days for model in models)
    if care.date and not dates.is_believable(care.date, date_days, time.time()):
        care = replace(care, date=None)  # so a model that reads a clock gets this host's
    host_libraries.Watch(models).check_before_confinement()
    with progress.noting_full_disk(progress_fd):
        if len(models) > 1 and any(m.own_process or m.is_contained != models[0].is_contained for m in models):
            processes.settle(folder, models)
            if not all(model.own_process or model.is_contained for model in models):
                trouble.watch()
            return SplitGroup(message.spec, models, folder, progress_fd, care, processes)
        if models[0].is_contained:
            return processes.contained(message.spec, models, folder, progress_fd, care)
        work_dir = confinement.confine(folder, models[0], [folder.parent.with_name(TRANSIT)])
    trouble.watch_instance(folder, models[0])
    processes.watch_calls(message.spec.units[0].name, models[0], os.getpid())
    group = Group(message.spec, models, work_dir, progress_fd, care)
    processes.under_wine += {group.pid} - {os.getpid()}
    return group


def _serve(
    agent: socket.socket,
    progress_fd: int,
    folder: Path,
    processes: UnitProcesses,
    started: Callable[[], None],
    bell_fd: int,
) -> None:
    reader: Reader[ToWorker] = Reader(_DECODER)
    outbox = bytearray()
    stepper: Stepper | None = None
    stop_interrupting = cache(_stop_interrupting)

    def create(message: Create) -> Stepper:
        def answer(reply: FromWorker) -> None:
            if isinstance(reply, Initialised | Outputs | Reading | Saved | Kept | Broke):
                full_disks.check()
            if isinstance(reply, Initialised | Attached):  # a restore makes new runners
                outbox.extend(frame(Housed(processes.housing())))
            outbox.extend(frame(reply))

        return Stepper(
            message,
            lambda: _group(message, folder, progress_fd, processes),
            answer,
            processes.cpu_s,
            lambda: _give_way(processes),
            processes.savers_cpu_s,
            processes.missed_server,
            bell_fd,
        )

    def send() -> None:
        if outbox:
            agent.sendall(outbox)
            outbox.clear()

    with suppress(ConnectionError):
        while True:
            if stepper and reader.is_empty and (routine := stepper.routine):
                stop_interrupting()
                if not routine.windows.guess:
                    send()
                data = relay(routine, agent.fileno(), outbox, _HOLD_S, _DECODER.decode, encode)
                send()
                data = data or _read(agent, wait=False)
            else:
                send()
                data = _await(agent, stepper)
            if data == b"":
                break
            for message in reader.feed(data) if data else ():
                if stepper:
                    stepper.receive(message)
                elif isinstance(message, Create):
                    stepper = create(message)
                    started()
            if stepper and (stepper.idle or not data or len(data) < _READ_BYTES):
                stepper.work()  # or it reads the rest first, so that one answer serves it all
    if stepper:
        stepper.close()
