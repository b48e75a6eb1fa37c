"""The process that resolves batches for a broker, one after another, with a cap on its memory."""

import contextlib
import gc
import os
import resource
import signal
import socket

import msgspec
import zstandard

from convoy.broker.submit.resolving import Order, Stopped, pieces
from convoy.wire.formats.packed_batch import MAX_BATCH_BYTES
from convoy.wire.jobs.child import LENGTH, frame

_WORKING_BYTES = 1 << 30  # several times what one scenario takes at the limits
_MODEL_GROWTH = 16  # from an encoded interface to its objects
_NICENESS = 5
_OBJECTS_A_COLLECTION = 200_000  # at Python's 700, the plans that `families` holds back double the time


def _cap_bytes(order: Order) -> int:
    unpacked_bytes = 0
    with contextlib.suppress(zstandard.ZstdError):  # it is refused as it is unpacked
        unpacked_bytes = min(max(zstandard.frame_content_size(order.scenarios), 0), MAX_BATCH_BYTES)
    models_bytes = sum(map(len, order.models.values()))
    unpacked_bytes += len(msgspec.msgpack.encode(order.parents))
    return _WORKING_BYTES + 2 * (len(order.scenarios) + unpacked_bytes) + _MODEL_GROWTH * models_bytes


def _answer(order: Order, line: socket.socket) -> None:
    cap_bytes, (usual, most) = _cap_bytes(order), resource.getrlimit(resource.RLIMIT_DATA)
    if usual != resource.RLIM_INFINITY:
        cap_bytes = min(cap_bytes, usual)
    resource.setrlimit(resource.RLIMIT_DATA, (cap_bytes, most))
    try:
        for piece in pieces(order):
            line.sendall(frame(piece))
    except MemoryError:
        resource.setrlimit(resource.RLIMIT_DATA, (usual, most))
        reason = f"a scenario of the batch is too large to resolve in {cap_bytes >> 20:,} MiB of memory"
        line.sendall(frame(Stopped(reason)))
    resource.setrlimit(resource.RLIMIT_DATA, (usual, most))


def _serve() -> None:
    """Returns when the broker hangs up."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # a Ctrl-C is meant for the broker
    os.nice(_NICENESS)
    gc.set_threshold(_OBJECTS_A_COLLECTION)
    line = socket.socket(fileno=0)
    file = line.makefile("rb")
    with contextlib.suppress(ConnectionError, msgspec.DecodeError):  # the broker was killed meanwhile
        while len(head := file.read(LENGTH.size)) == LENGTH.size:
            _answer(msgspec.msgpack.decode(file.read(*LENGTH.unpack(head)), type=Order), line)


if __name__ == "__main__":
    _serve()
