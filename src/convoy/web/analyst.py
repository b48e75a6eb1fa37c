"""The process that does a broker's dashboard work, so that the broker's event loop does none of it.

It holds no credentials and opens no connection. It reads the cluster through its broker, a little at a time.
"""

import gzip
import itertools
import os
import queue
import signal
import socket
import threading
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import msgspec

from convoy.client.api import Client
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.web.api import Api
from convoy.web.messages import LENGTH, Answer, Ask, Errand, Told, failure, frame
from convoy.wire.requests import Failure, GetRows, Reply

R = TypeVar("R", bound=Reply)

PAGE_BYTES = 256 << 10  # of rows; the broker reads and sends one page in one turn
_THREADS = 16
_GZIP_FROM_BYTES = 1000
_NICENESS = 5


class Line:
    """The socket to the broker, shared by the errands' threads."""

    def __init__(self, end: socket.socket) -> None:
        self._end = end
        self._sending = threading.Lock()
        self._ids = itertools.count(1)
        self._replies: dict[int, queue.SimpleQueue[Reply]] = {}

    def send(self, message: Ask | Answer) -> None:
        data = frame(message)
        with self._sending:
            self._end.sendall(data)

    def ask(self, errand: int, request: Any) -> Reply:
        request = msgspec.structs.replace(request, id=next(self._ids))
        self._replies[request.id] = replies = queue.SimpleQueue[Reply]()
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


class _Session:
    """Stands where a client's links to the brokers would."""

    timeout_s = 0.0  # the browser asks again by itself

    def __init__(self, line: Line, errand: int) -> None:
        self._line = line
        self._errand = errand

    def ask(self, request: Any, expected: type[R], doubtful: object = None) -> R:
        if isinstance(request, GetRows):
            request = GetRows(request.run, request.first_step, PAGE_BYTES)
        reply = self._line.ask(self._errand, request)
        if isinstance(reply, Failure):
            raise (Refused if reply.refused else Unavailable)(reply.text)
        assert isinstance(reply, expected)
        return reply


class _ErrandClient(Client):
    def __init__(self, line: Line, errand: int) -> None:
        self.session = _Session(line, errand)  # type: ignore[assignment]


def _run(api: Api, line: Line, errand: Errand) -> None:
    try:
        response = api.answer(_ErrandClient(line, errand.number), errand.path, errand.query)
    except ConvoyError as error:
        response = failure(400 if isinstance(error, Refused) else 503, str(error))
    except Exception:
        traceback.print_exc()
        response = failure(500, "an internal error; the broker's log has the details")
    if errand.gzip and len(response.body) >= _GZIP_FROM_BYTES:
        response.body = gzip.compress(response.body, compresslevel=1)
        response.headers["Content-Encoding"] = "gzip"
    line.send(Answer(errand.number, response))


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # a Ctrl-C is meant for the broker
    os.nice(_NICENESS)
    line, pool = Line(socket.socket(fileno=0)), ThreadPoolExecutor(_THREADS)
    api = Api()
    try:
        line.listen(lambda errand: pool.submit(_run, api, line, errand))
    except (ConnectionError, msgspec.DecodeError):
        pass  # the broker was killed in the middle of a message
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(0)  # its threads may be waiting for replies that will never come


if __name__ == "__main__":
    main()
