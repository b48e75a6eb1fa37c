"""A worker process: one Stepper, and a socket to its agent. It ends when the agent closes that."""

import os
import socket
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from convoy.fmi.group import Group
from convoy.fmi.scouts import thread_ids
from convoy.host.pipe import Create, Reader, ToWorker, frame
from convoy.host.stepper import Stepper

_DECODER = msgspec.msgpack.Decoder(ToWorker)
_READ_BYTES = 64 << 10
_LIVE_NICENESS = 14  # so a copy that is catching up gets 7 times the CPU, and scouts a third


def _give_way() -> None:
    """A niceness can only be raised, so every worker starts as if it had to catch up."""
    for thread in map(int, thread_ids()):  # on Linux, each has its own
        with suppress(ProcessLookupError):
            if os.getpriority(os.PRIO_PROCESS, thread) < _LIVE_NICENESS:  # the agent may be nice already
                os.setpriority(os.PRIO_PROCESS, thread, _LIVE_NICENESS)


def run(agent: socket.socket, progress_fd: int, folder: Path) -> None:
    reader: Reader[ToWorker] = Reader(_DECODER)
    frames: list[bytes] = []
    stepper: Stepper | None = None

    def create(message: Create) -> Stepper:
        return Stepper(
            message,
            lambda: Group(message.spec, message.models, folder, progress_fd),
            lambda reply: frames.append(frame(reply)),
            time.process_time,
            _give_way,
        )

    with suppress(ConnectionError):
        while True:
            with suppress(BlockingIOError):
                data = agent.recv(_READ_BYTES, 0 if stepper is None or stepper.idle else socket.MSG_DONTWAIT)
                if not data:
                    break
                for message in reader.feed(data):
                    if stepper:
                        stepper.receive(message)
                    elif isinstance(message, Create):
                        stepper = create(message)
                if len(data) == _READ_BYTES and stepper and not stepper.idle:
                    continue  # read the rest first, so that one answer serves it all
            if stepper:
                stepper.work()
            if frames:
                agent.sendall(b"".join(frames))
                frames.clear()
    if stepper:
        stepper.close()
