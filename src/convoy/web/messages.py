"""What a broker and its analyst say to each other over their socket pair."""

import struct

import msgspec
from msgspec import Struct

from convoy.wire.http import Response
from convoy.wire.requests import (
    AnyReply,
    GetBatches,
    GetBrokers,
    GetHosts,
    GetJob,
    GetModels,
    GetRows,
    GetRunIds,
    GetStatus,
)

LENGTH = struct.Struct("<Q")

Reading = GetBatches | GetBrokers | GetHosts | GetJob | GetModels | GetRows | GetRunIds | GetStatus


class Errand(Struct, tag=True):
    """A browser's request. The analyst never learns whose."""

    number: int
    path: str
    query: dict[str, str]
    gzip: bool


class Ask(Struct, tag=True):
    """What an errand needs of the cluster. The broker asks it in the name of the errand's user."""

    errand: int
    request: Reading


class Told(Struct, tag=True):
    reply: AnyReply


class Answer(Struct, tag=True):
    errand: int
    response: Response


def frame(message: Struct) -> bytearray:
    data = bytearray(LENGTH.size)
    msgspec.msgpack.Encoder().encode_into(message, data, LENGTH.size)
    LENGTH.pack_into(data, 0, len(data) - LENGTH.size)
    return data


def json_response(document: object, status: int = 200) -> Response:
    return Response(status, msgspec.json.encode(document), "application/json")


def failure(status: int, text: str) -> Response:
    return json_response({"error": text}, status)
