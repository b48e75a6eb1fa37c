"""What a broker asks of its analyst, and the usual answers."""

import math
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

from convoy.errors import ConvoyError, Refused
from convoy.wire.link.http import Response

Q = TypeVar("Q", bound=Struct)


class Visit(Struct):
    """A browser's request."""

    path: str
    query: dict[str, str]
    gzip: bool


def read_query(query: dict[str, str], shape: type[Q]) -> Q:
    try:
        return msgspec.convert(query, shape, strict=False)
    except msgspec.ValidationError as error:
        raise Refused(f"the address is not valid: {error}") from None


def signal_names(text: str) -> list[str]:
    try:
        return msgspec.json.decode(text, type=list[str])
    except msgspec.MsgspecError:
        raise Refused("signals must be a JSON list of names") from None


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


def refusal(error: ConvoyError) -> Response:
    return failure(400 if isinstance(error, Refused) else 503, str(error))


def failure(status: int, text: str) -> Response:
    return json_response({"error": text}, status)
