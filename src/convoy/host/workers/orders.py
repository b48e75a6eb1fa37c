"""What an agent asks of its fork server, and that of a driver."""

import socket

import msgspec


class Order(msgspec.Struct, array_like=True):
    """To start a worker, with its socket and its progress file; or to kill it, if there is no folder.

    A contained one also gets the bell of its host's mailboxes.
    """

    number: int
    folder: str = ""
    is_contained: bool = False  # all its models are, so a driver serves it


class Ending(msgspec.Struct, array_like=True, frozen=True):
    """Of a worker. Its models and their programs have ended too."""

    number: int
    exit_code: int | None  # see WorkerEvents.ended


def receive(line: socket.socket) -> tuple[Order, list[int]] | None:
    """None once the sender has gone."""
    data, fds, _, _ = socket.recv_fds(line, 8192, 3)
    return (msgspec.msgpack.decode(data, type=Order), fds) if data else None
