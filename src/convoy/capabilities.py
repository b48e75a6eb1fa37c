"""What this release can do beyond the protocol of 0.8.0, which grows only by addition.

Parties skip the fields and messages that they do not know. Where that would change a meaning, the addition
needs a capability: list one here, and mark the field with `Annotated[..., needing(NAME)]`, or give the class
a `capability`. No party that lacks it is then given such a value. See journal/upgrades.md.
"""

from collections.abc import Collection, Iterator
from functools import cache
from typing import Annotated, Any

from msgspec import Meta, Struct, inspect, structs

from convoy.errors import Refused
from convoy.text import listed

VERSION = "0.8.0"
CAPABILITIES: frozenset[str] = frozenset()  # none may ever be taken out

_Word = Annotated[str, Meta(pattern=r"\A[\w.+-]{0,32}\Z")]
Needs = tuple[_Word, ...]


class Software(Struct, frozen=True, array_like=True):
    """What a party announces as it connects."""

    version: _Word = ""
    capabilities: frozenset[_Word] = frozenset()


OURS = Software(VERSION, CAPABILITIES)


def needing(capability: str) -> Meta:
    """Marks a field: any value but its default needs the capability."""
    return Meta(extra={"capability": capability})


def needs(value: object) -> Needs:
    """The capabilities that it takes to read a value rightly."""
    return tuple(sorted(set(_needs(value)))) if CAPABILITIES else ()


def require(needed: Collection[str], what: str, reader: str = "this program") -> None:
    """Raises Refused unless this release has them all."""
    if not CAPABILITIES.issuperset(needed):
        raise Refused(f"{what} needs {lack(needed, OURS, reader)}; upgrade it")


def lack(needed: Collection[str], software: Software, whose: str) -> str:
    return f"{named(set(needed) - software.capabilities)}, which {whose} (Convoy {software.version}) lacks"


def named(capabilities: Collection[str]) -> str:
    return f"the capabilit{'y' if len(capabilities) == 1 else 'ies'} {listed(sorted(capabilities))}"


def _needs(value: object) -> Iterator[str]:
    if isinstance(value, Struct):
        yield from filter(None, [getattr(value, "capability", None)])
        for name, default, capability in _marked_fields(type(value)):
            if capability and getattr(value, name) != default:
                yield capability
            yield from _needs(getattr(value, name))
    elif isinstance(value, dict | list | tuple | set | frozenset):
        for each in value.values() if isinstance(value, dict) else value:
            yield from _needs(each)


@cache
def _marked_fields(kind: type[Struct]) -> list[tuple[str, object, str | None]]:
    """Those that have a mark, or may hold one, so that the bulk of a plan is never looked at."""
    described = inspect.type_info(kind)
    assert isinstance(described, inspect.StructType)
    return [
        (
            each.name,
            each.default_factory() if callable(each.default_factory) else each.default,
            _mark(each.type),
        )
        for each in described.fields
        if _leads_to_a_mark(each.type, set())
    ]


def _mark(described: object) -> Any:
    if isinstance(described, inspect.StructType):
        return getattr(described.cls, "capability", None)
    return (described.extra or {}).get("capability") if isinstance(described, inspect.Metadata) else None


def _leads_to_a_mark(described: object, seen: set[int]) -> bool:
    if not isinstance(described, inspect.Type | inspect.Field | tuple) or id(described) in seen:
        return False
    seen.add(id(described))
    parts = described if isinstance(described, tuple) else structs.astuple(described)
    return bool(_mark(described)) or any(_leads_to_a_mark(part, seen) for part in parts)
