"""Work that a broker hands to a process of its own, so that its event loop does none of it.

This is what the two say over their socket pair, and the child's end of that. The child holds no credentials
and opens no connection. It reads the cluster through its broker, a little at a time.
"""

import itertools
import os
import queue
import signal
import socket
import struct
import threading
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NoReturn, TypeVar

import msgspec
from msgspec import Raw, Struct

from convoy.errors import Refused, Unavailable
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq

R = TypeVar("R", bound=rq.Reply)

LENGTH = struct.Struct("<Q")
# The broker reads and sends a page of rows without a pause, and a slow run's records are small but many.
_PAGE_BYTES = 256 << 10
_PAGE_RECORDS = 128
_FIRST_PAGE_BYTES = 16 << 10

Reading = (
    rq.GetBatches | rq.GetBrokers | rq.GetHosts | rq.GetJob | rq.GetModels | rq.GetRows | rq.GetRunIds
    | rq.GetStatus | rq.GetTable | rq.GetVerdicts
)  # fmt: skip


class Errand(Struct, tag=True):
    """The child never learns whose it is."""

    number: int
    task: Raw


class Ask(Struct, tag=True):
    """What an errand needs of the cluster. The broker asks it in the name of the errand's user."""

    errand: int
    request: Reading


class Told(Struct, tag=True):
    """The broker's reply to a request that the process made."""

    reply: admin.AnyReply


class Answer(Struct, tag=True):
    """The outcome of an errand."""

    errand: int
    value: Raw


def raw(value: object) -> Raw:
    return Raw(msgspec.msgpack.encode(value))


def frame(message: Struct) -> bytearray:
    data = bytearray(LENGTH.size)
    msgspec.msgpack.Encoder().encode_into(message, data, LENGTH.size)
    LENGTH.pack_into(data, 0, len(data) - LENGTH.size)
    return data


class _Line:
    """The socket to the broker, shared by the errands' threads."""

    def __init__(self, end: socket.socket) -> None:
        self._end = end
        self._sending = threading.Lock()
        self._ids = itertools.count(1)
        self._replies: dict[int, queue.SimpleQueue[rq.Reply]] = {}

    def send(self, message: Ask | Answer) -> None:
        data = frame(message)
        with self._sending:
            self._end.sendall(data)

    def ask(self, errand: int, request: Any) -> rq.Reply:
        request = msgspec.structs.replace(request, id=next(self._ids))
        self._replies[request.id] = replies = queue.SimpleQueue[rq.Reply]()
        self.send(Ask(errand, request))
        return replies.get()

    def listen(self, begin: Callable[[Errand], object]) -> None:
        """Returns when the broker hangs up."""
        decode, file = msgspec.msgpack.Decoder(Errand | Told).decode, self._end.makefile("rb")
        while len(head := file.read(LENGTH.size)) == LENGTH.size:
            message = decode(file.read(*LENGTH.unpack(head)))
            if isinstance(message, Errand):
                begin(message)
            else:
                self._replies.pop(message.reply.id).put(message.reply)


class Session:
    """One errand's way to the cluster. It stands where a client's links to the brokers would."""

    timeout_s = 0.0  # whoever wants the errand done asks again

    def __init__(self, line: _Line, errand: int) -> None:
        self._line = line
        self._errand = errand
        self._page_bytes = _FIRST_PAGE_BYTES

    def ask(self, request: Any, expected: type[R], is_suspect: object = None) -> R:
        if isinstance(request, rq.GetRows):
            request = msgspec.structs.replace(request, limit_bytes=self._page_bytes)
        reply = self._line.ask(self._errand, request)
        if isinstance(reply, rq.Failure):
            raise (Refused if reply.refused else Unavailable)(reply.text)
        if isinstance(reply, rq.Rows) and reply.blocks:
            record_bytes = sum(map(len, reply.blocks)) // len(reply.blocks)
            self._page_bytes = min(record_bytes * _PAGE_RECORDS, _PAGE_BYTES)
        assert isinstance(reply, expected)
        return reply


def serve(
    work: Callable[[Session, Raw], object],
    threads: int,
    niceness: int,
    tidy: Callable[[], object] = lambda: None,
) -> NoReturn:
    """Be the child: answer each errand with what `work` makes of its task, or with None after a bug."""

    def run(errand: Errand) -> None:
        try:
            value = raw(work(Session(line, errand.number), errand.task))
        except Exception:
            traceback.print_exc()
            value = raw(None)
        line.send(Answer(errand.number, value))

    signal.signal(signal.SIGINT, signal.SIG_IGN)  # a Ctrl-C is meant for the broker
    os.nice(niceness)
    line, pool = _Line(socket.socket(fileno=0)), ThreadPoolExecutor(threads)
    try:
        line.listen(lambda errand: pool.submit(run, errand))
    except (ConnectionError, msgspec.DecodeError):
        pass  # the broker was killed in the middle of a message
    except Exception:
        traceback.print_exc()
    finally:
        tidy()
        os._exit(0)  # its threads may be waiting for replies that will never come
