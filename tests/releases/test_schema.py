"""The protocol grows only by addition, and an addition that changes a meaning needs a capability."""

from typing import Annotated, Literal

import pytest
from msgspec import Meta, Struct, defstruct
from releases import schema

from convoy import capabilities
from convoy.capabilities import needing, needs


def test_nothing_that_was_released_has_changed():
    found = schema.breaches(set(schema.FILE.read_text().splitlines()), schema.current())
    assert not found, "\n".join(
        [*found, "If 0.8.0 is not yet released, run: python tests/releases/schema.py"]
    )


class Old(Struct, tag=True):
    pass


class Other(Struct, tag=True):
    pass


class New(Struct, tag=True):
    pass


class Marked(Struct, tag=True):
    capability = "more"


A, B, C = ("a", int), ("b", Literal["x"], "x"), ("c", Old | Other | None, None)


@pytest.mark.parametrize(
    ("fields", "breach"),
    [
        ([A, B, C, ("d", int, 0)], None),
        ([A, B, C, ("d", Annotated[int, needing("more")], 0)], None),
        ([A, B, ("c", Old | Other | Marked | None, None)], None),
        ([A, B, C, ("d", Annotated[int, needing("unlisted")], 0)], "list the capability"),
        ([A, B, ("c", Old | Other | New | None, None)], "give it a capability"),
        ([A, B, C, ("d", int)], "give it a default"),
        ([A, ("d", int, 0), B, C], "changed or gone"),
        ([A, B], "changed or gone"),
        ([("a", float), B, C], "changed or gone"),
        ([("a", Annotated[int, Meta(le=9)]), B, C], "changed or gone"),
        ([A, ("b", Literal["x", "y"], "x"), C], "changed or gone"),
        ([("a", int, 1), B, C], "changed or gone"),
    ],
)
def test_the_guard_allows_additions_and_nothing_else(fields, breach):
    def lines(some):
        message = defstruct("Message", some, module="wire", array_like=True, kw_only=True)
        return schema.Schema().add(message).lines

    found = schema.breaches(lines([A, B, C]), {*lines(fields), "capability more"})
    assert found[0].startswith(breach) if breach else not found


class Inner(Struct):
    gain: Annotated[float, needing("gains")] = 1.0
    inner: "Inner | None" = None


class Outer(Struct):
    by_name: dict[str, tuple[Inner, ...]] = {}
    choice: Old | Marked | None = None


def test_a_value_needs_the_capabilities_of_the_marked_fields_that_it_uses(monkeypatch):
    monkeypatch.setattr(capabilities, "CAPABILITIES", frozenset({"gains", "more"}))
    assert needs(Outer({"a": (Inner(inner=Inner()),)}, Old())) == ()
    assert needs(Outer({"a": (Inner(), Inner(inner=Inner(2.0)))})) == ("gains",)
    assert needs([Outer(choice=Marked()), Inner(0.0)]) == ("gains", "more")
