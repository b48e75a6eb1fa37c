"""Reading a TOML file that a person wrote into a msgspec Struct, with messages that name the place."""

import functools
import os
import re
import tomllib
import types
import typing
from collections.abc import Callable
from contextvars import ContextVar
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Struct

from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.text import printable, quoted, suggestion

T = TypeVar("T")

finder: ContextVar[Callable[[Path, str], Path] | None] = ContextVar("finder", default=None)
"""Stands in for `beside` where the files are someone else's, and must name none of this machine's."""

_TYPE_WORDS = {
    "str": "text in quotes",
    "Path": "a path in quotes",
    "int": "a whole number",
    "float": "a number",
    "bool": "true or false",
    "array": "a list",
    "object": "a table",
}


def read(path: Path, schema: type[T]) -> T:
    """The file as a `schema`. Unknown keys are refused. A `Path` field is taken relative to the file."""
    return convert(parse(path), schema, path)


def read_bytes(path: Path, limit_bytes: int) -> bytes:
    """The contents of a file that a person named, unless it is larger than the limit."""
    try:
        with path.open("rb") as file:
            data = file.read(limit_bytes + 1)
    except OSError as error:
        raise Refused(f"{printable(str(path))}: cannot be read: {error.strerror}") from None
    except ValueError:
        raise Refused(f"{quoted(str(path))} is not a file name") from None
    if len(data) > limit_bytes:
        raise Refused(f"{path}: is larger than the limit of {limit_bytes >> 20} MiB")
    return data


def parse(path: Path) -> dict[str, Any]:
    """The file's keys and values, unchecked."""
    data = read_bytes(path, limits.TOML_BYTES)
    try:
        return tomllib.loads(data.decode("utf-8-sig"))
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise Refused(f"{path}: line {line}: is not UTF-8 text; save the file as UTF-8") from None
    except ValueError as error:
        raise Refused(f"{path}: is not valid TOML: {error}") from None
    except RecursionError:
        raise Refused(f"{path}: is nested too deeply") from None


def beside(path: Path, name: str) -> Path:
    """What a name in the file at `path` stands for. A `~` that names no user's home is plain text."""
    find = finder.get()
    return find(path, name) if find else path.parent / os.path.expanduser(name)


def convert(document: dict[str, Any], schema: type[T], path: Path) -> T:
    """What `parse` gave for `path`, as a `schema`."""

    def beside_file(wanted: type, value: object) -> Path:
        if isinstance(value, Path):  # it was written in another file
            return value
        if wanted is not Path or not isinstance(value, str):
            raise TypeError("Expected `Path`, got something else")
        return beside(path, value)

    def check_value(value: object, wanted: Any, place: str) -> None:
        try:
            msgspec.convert(value, wanted, dec_hook=beside_file)
        except msgspec.ValidationError as error:
            raise Refused(f"{place}: {_reworded(str(error), value, wanted)}") from None

    try:
        result = msgspec.convert(document, schema, dec_hook=beside_file)
    except msgspec.ValidationError as error:
        # msgspec's own message leaves out the keys of tables, so find the place again.
        _walk(document, schema, str(path), ": ", check_value)
        raise Refused(f"{path}: {error}") from None
    _walk(document, schema, str(path), ": ", lambda value, wanted, place: None)
    return result


def _walk(value: object, wanted: Any, place: str, joint: str, visit: Callable[[Any, Any, str], None]) -> None:
    """Refuses unknown and missing keys, and visits every value, the innermost first."""
    for option in _options(wanted) if isinstance(value, dict | list) else ():
        origin, arguments = typing.get_origin(option), typing.get_args(option)
        if isinstance(value, dict) and isinstance(option, type) and issubclass(option, Struct):
            fields = _fields(option)
            for key in value:
                if key not in fields:
                    raise Refused(f"{place}: unknown key {quoted(key)}{suggestion(key, fields)}")
            for key, field in fields.items():
                if key in value:
                    _walk(value[key], field.type, f"{place}{joint}{key}", ".", visit)
                elif field.required:
                    raise Refused(f"{place}: the key {quoted(key)} is missing")
        elif isinstance(value, dict) and origin is dict:
            for key, item in value.items():
                _walk(item, arguments[1], f"{place}{joint}{printable(key)}", ".", visit)
        elif isinstance(value, list) and (origin is list or arguments[1:] == (...,)):
            for number, item in enumerate(value, 1):
                label = place.removesuffix("s") if isinstance(item, dict) else f"{place}: item"
                _walk(item, arguments[0], f"{label} {number}", ": ", visit)
    visit(value, wanted, place)


@functools.cache
def _fields(struct: type[Struct]) -> dict[str, msgspec.structs.FieldInfo]:
    return {field.encode_name: field for field in msgspec.structs.fields(struct)}


def _options(wanted: Any) -> list[Any]:
    """The members of a union, without their constraints."""
    origin = typing.get_origin(wanted)
    if origin is Annotated:
        return _options(typing.get_args(wanted)[0])
    if origin in (typing.Union, types.UnionType):
        return [option for member in typing.get_args(wanted) for option in _options(member)]
    return [wanted]


def _reworded(message: str, value: object, wanted: Any) -> str:
    """One of msgspec's messages in the words of TOML."""
    choices = [
        str(c) for o in _options(wanted) if typing.get_origin(o) is Literal for c in typing.get_args(o)
    ]
    if choices and isinstance(value, str):
        return f"unknown choice {quoted(value)}{suggestion(value, choices)}"
    if found := re.fullmatch(r"Expected `(.+?)`(?:, got .*|( .*))", message):
        kinds = " or ".join(_TYPE_WORDS.get(kind, kind) for kind in found[1].split(" | ") if kind != "null")
        return f"must be {kinds}{found[2] or ''}, not {quoted(value)}"
    return message
