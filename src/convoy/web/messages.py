"""What a broker asks of its analyst, and the usual answers."""

import msgspec
from msgspec import Struct

from convoy.wire.http import Response


class Visit(Struct):
    """A browser's request."""

    path: str
    query: dict[str, str]
    gzip: bool


def json_response(document: object, status: int = 200) -> Response:
    return Response(status, msgspec.json.encode(document), "application/json")


def failure(status: int, text: str) -> Response:
    return json_response({"error": text}, status)
