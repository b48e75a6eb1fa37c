"""What a broker asks of its analyst, and the usual answers."""

import math
from typing import Any

import msgspec
from msgspec import Struct

from convoy.wire.link.http import Response


class Visit(Struct):
    """A browser's request."""

    path: str
    query: dict[str, str]
    gzip: bool


def json_response(document: object, status: int = 200) -> Response:
    return Response(status, msgspec.json.encode(document), "application/json")


def exact(document: object) -> Any:
    """The document, with text for the numbers that a browser's JSON would lose or round."""

    def spelt(value: Any) -> Any:
        if isinstance(value, float):
            return value if math.isfinite(value) else str(value).replace("inf", "Infinity")
        if isinstance(value, int):
            return value if abs(value) < 1 << 53 else str(value)
        if isinstance(value, dict):
            return {key: spelt(each) for key, each in value.items()}
        return list(map(spelt, value)) if isinstance(value, list | tuple) else value

    return spelt(msgspec.to_builtins(document))


def failure(status: int, text: str) -> Response:
    return json_response({"error": text}, status)
